// Watching without a citizen: `#watch/X/Y` for an area, and `#watch/citizen/ID`.
//
// Both follow an area, which takes a spectator's place at the gateway and no player's. A citizen is found by a proved
// lookup, and then kept in sight by following the area that it has walked into.

import { AREA_TILES, distance, type Area, type Tile } from "../client/index.ts";
import { areaOf } from "../client/rules/land.ts";
import type { Game } from "./game.ts";
import type { Named } from "./hearing.ts";

const LINK = /^#watch\/(\d{1,8}|citizen)\/(\d{1,8})$/;
/** Each change of area costs whole scenes, so one who walks along a border must not cause one at every step. */
const STRAY_TILES = 6;
/** A citizen who is out of sight is looked up at once, and then ever more rarely. */
const [LOOKUP_TICKS_MIN, LOOKUP_TICKS_MAX] = [4, 32];

export const isWatchLink = (): boolean => LINK.test(location.hash);
export const watchLink = (of: Area | number): string =>
  typeof of === "number" ? `#watch/citizen/${of}` : `#watch/${of.x}/${of.y}`;

const middleOf = ({ x, y }: Area): Tile => ({ x: (x + 0.5) * AREA_TILES, y: (y + 0.5) * AREA_TILES });

export class Spectating {
  /** Whom the link names, and the name and handle that were last proved. */
  citizen: { id: number; who?: Named } | undefined;
  /** The centre of the surroundings that are followed. */
  area: Area | undefined;
  /** What the camera looks at, while no citizen is in sight to follow. */
  spot: Tile | undefined;
  /** Why the link shows something else than it names. */
  trouble: string | undefined;
  #lookupTick = 0;
  #lookupTicks = LOOKUP_TICKS_MIN;

  constructor(readonly game: Game) {
    game.on("tick", () => this.#keepInSight());
  }

  /** Takes the page's address. */
  async followLink(): Promise<void> {
    const [, first, second] = LINK.exec(location.hash) ?? [];
    if (!first) return;
    const { land } = this.game;
    [this.citizen, this.trouble] = [first === "citizen" ? { id: Number(second) } : undefined, undefined];
    if (this.citizen) {
      this.#lookupTicks = LOOKUP_TICKS_MIN;
      await this.#lookUp();
    } else if (Math.max(Number(first), Number(second)) < land.areasPerSide) {
      this.#lookAt(middleOf({ x: Number(first), y: Number(second) }));
    } else this.trouble = `That area is off the map, whose x and y are below ${land.areasPerSide}.`;
    if (!this.area) this.#lookAt(middleOf(land.middle));
    this.game.changed();
  }

  /** After a click on the map. */
  turnTo(what: Tile | number): void {
    if (typeof what === "number") return void (location.hash = watchLink(what));
    const last = this.game.land.areasPerSide * AREA_TILES - 1;
    const onMap = (at: number) => Math.min(last, Math.max(0, at));
    [this.citizen, this.trouble] = [undefined, undefined];
    this.#lookAt({ x: onMap(what.x), y: onMap(what.y) });
    history.replaceState(null, "", watchLink(areaOf(this.spot!)));
    this.game.changed();
  }

  #lookAt(spot: Tile): void {
    this.spot = spot;
    if (this.area && distance(spot, middleOf(this.area)) <= AREA_TILES / 2 + STRAY_TILES) return;
    this.area = areaOf(spot);
    void this.game.checker.call("watch", this.area);
  }

  #keepInSight(): void {
    const { citizen, game } = this;
    if (!citizen || !game.tick?.things) return;
    const seen = game.things.get(citizen.id);
    if (seen?.type !== "citizen") return void (game.now >= this.#lookupTick && this.#lookUp());
    [citizen.who, this.trouble, this.#lookupTicks] = [seen, undefined, LOOKUP_TICKS_MIN];
    this.#lookAt(game.land.position(seen, game.now));
  }

  async #lookUp(): Promise<void> {
    const { citizen, game } = this;
    this.#lookupTick = Infinity;
    const found = await game.checker.call("entity", citizen!.id, game.now).catch((error: Error) => error);
    if (this.citizen !== citizen) return;
    this.#lookupTick = game.now + this.#lookupTicks;
    this.#lookupTicks = Math.min(LOOKUP_TICKS_MAX, 2 * this.#lookupTicks);
    if (found instanceof Error) this.trouble = found.message;
    else if (found.value?.type !== "citizen") this.trouble = `No citizen has the id ${citizen!.id}.`;
    else {
      const { name, handle } = found.value;
      [citizen!.who, this.trouble] = [{ id: citizen!.id, name, handle }, undefined];
      this.#lookAt(found.value.walk.to);
    }
    game.changed();
  }
}
