// Hollowmere, the game, as one user of the client for any game.

import { passes } from "./arguments.ts";
import type { Hex } from "./borsh.ts";
import * as client from "./client.ts";
import type { ActOptions, ClientOptions } from "./client.ts";
import type { Game } from "./game.ts";
import type { Gateways } from "./gateways.ts";
import { liveKey } from "./protocol/accounts.ts";
import type { Founding } from "./protocol/founding.ts";
import type { Follow } from "./protocol/layouts.ts";
import { asSeen } from "./rules/career.ts";
import { distance, Land, walkPosition } from "./rules/land.ts";
import { EntityRecord, Outcome, Page, Verb, type Citizen, type Tile } from "./rules/layouts.ts";
import { societyOf } from "./rules/social.ts";
import { thingsIn, type Thing } from "./rules/things.ts";
import { Social } from "./social/social.ts";
import * as world from "./world.ts";

export interface Stock {
  verb: Verb;
  outcome: Outcome;
  entity: EntityRecord;
  citizen: Citizen;
  thing: Thing;
  page: Page;
}

export type Tick = client.Tick<Stock>;
export type Fate = client.Fate<Stock>;
export type Applied = world.Applied<Stock>;

const HOLLOWMERE: Game<Stock> = {
  name: "hollowmere",
  verb: Verb,
  outcome: Outcome,
  entity: EntityRecord,
  page: Page,
  join: (name) => ({ type: "join", name }),
  asCitizen: (entity) => (entity.type === "citizen" ? entity : null),
  thingsIn,
};

export class World extends world.GameWorld<Stock, Client> {
  /** Looks up handles, friends, mute lists and letters. */
  readonly social: Social<Citizen> = new Social(societyOf(this));

  constructor(founding: Founding, urls: string[]) {
    super(HOLLOWMERE, founding, urls);
  }

  /**
   * Fetches the founding record from the first address that has it, and learns of other witnesses there.
   * Give the world's `id` unless you trust that address: without it, any record is taken.
   */
  static open(addresses: string | string[], id?: Hex, options?: world.OpenOptions): Promise<World> {
    return World.find((founding) => new World(founding, []), addresses, id, options);
  }

  protected follow(follow: Follow, options?: ClientOptions): Client {
    return new Client(this.founding, this.gateways, follow, options);
  }
}

export class Client extends client.GameClient<Stock> {
  readonly land: Land;

  constructor(founding: Founding, gateways: Gateways, follow: Follow, options?: ClientOptions) {
    super(HOLLOWMERE, founding, gateways, follow, options);
    this.land = new Land(founding.record.world);
  }

  /**
   * As `act`, but `claim` and `equip` apply only to the quest or the piece that `me` shows. A world whose rules are too
   * old for that gets the plain verb, one action later.
   */
  async actAsSeen(verb: Verb, options?: ActOptions): Promise<Fate> {
    const exact = asSeen(verb, this.me);
    const fate = exact && (await this.act(exact, options));
    const isUnknown = fate?.outcome?.type === "failed" && fate.outcome.failure === "malformed";
    return fate && !isUnknown ? fate : this.act(verb, options);
  }

  /** Where the citizen is in the newest tick. */
  get position(): Tile {
    return walkPosition(this.me.walk, this.tick!.tick);
  }

  /** The closest thing in sight that passes the test, and its tile. */
  nearest(test: (thing: Thing, now: number) => unknown): (Thing & { at: Tile }) | undefined {
    const here = this.position;
    const { things, tick } = this.tick!;
    return (things ?? [])
      .filter((thing) => passes(test(thing, tick)))
      .map((thing) => ({ ...thing, at: this.land.position(thing, tick) }))
      .sort((one, other) => distance(here, one.at) - distance(here, other.at))[0];
  }

  /** Walks around obstacles until the goal is `within` tiles. False if there is no way to get that close. A revoked key rejects. */
  async walkTo(goal: Tile, within = 0): Promise<boolean> {
    while (distance(this.position, goal) > within) {
      const to = this.land.nextLeg(this.position, goal);
      if (!to) return false;
      if ((await this.act({ type: "move", to })).type !== "applied") {
        if (!liveKey(this.me, this.key!.public)) throw new Error("This key was revoked, and can no longer act.");
        // A move that expired, as in a halt, says nothing of the way.
        continue;
      }
      await this.next(() => distance(this.position, goal) <= within || !distance(this.position, this.me.walk.to));
    }
    return true;
  }
}
