// The client library for any game: `import … from "hollowmere/engine"`. docs/reference/game-clients.md shows how to use it.

import type { Hex } from "./borsh.ts";
import { GameClient, type ClientOptions } from "./client.ts";
import type { Game, Types } from "./game.ts";
import type { Follow } from "./protocol/layouts.ts";
import { GameWorld, type OpenOptions } from "./world.ts";

export * as b from "./borsh.ts";
export * from "./common.ts";
export { GameClient as Client, type Fate, type Tick } from "./client.ts";
export { defineGame } from "./game.ts";
export type { EngineOutcome, EngineVerb, Entity, Game, Layouts, Thing, Types, TypesFor, TypesOf } from "./game.ts";
export type { Member } from "./social/social.ts";
export type { Applied } from "./world.ts";

export class World<T extends Types> extends GameWorld<T, GameClient<T>> {
  /**
   * Fetches the founding record from the first address that has it, and learns of other witnesses there.
   * Give the world's `id` unless you trust that address: without it, any record is taken.
   */
  static open<T extends Types>(game: Game<T>, addresses: string | string[], id?: Hex, options?: OpenOptions) {
    return GameWorld.find((founding) => new World(game, founding, []), addresses, id, options);
  }

  protected follow(follow: Follow, options?: ClientOptions): GameClient<T> {
    return new GameClient(this.game, this.founding, this.gateways, follow, options);
  }
}
