// Walking by keyboard. The keys move a ghost, at once and at a citizen's pace, and the citizen is sent after it.
//
// The ghost is the player's intent and no part of the world. The citizen is only ever sent to a tile that the ghost has
// set out for, so however late an action is, the walk ends where the keys were let go (journal/walking.md).

import { distance, walkPosition, type Land, type Tile } from "../client/index.ts";
import { TILES_A_TICK, type Errand } from "./errands.ts";
import type { Game } from "./game.ts";

/** The ghost waits for a citizen who is this far behind. */
const LEASH_TILES = 8;

/** The tile ahead, or one beside that, so that a held key slides past a boulder and along a shore. */
function stepFrom({ x, y }: Tile, way: Tile, land: Land): Tile | undefined {
  const aside =
    way.x && way.y
      ? [{ x: way.x, y: 0 }, { x: 0, y: way.y }]
      : [1, -1].map((side) => ({ x: way.x || side, y: way.y || side })); // prettier-ignore
  return [way, ...aside].map((step) => ({ x: x + step.x, y: y + step.y })).find((to) => land.isOpen(to.x, to.y));
}

export class Steering {
  /** Where the held keys point. */
  #way: Tile | null = null;
  /** A press that is over before the ghost's next step still gets that step. */
  #tapped: Tile | null = null;
  #step: { from: Tile; to: Tile; startedMs: number; errand: Errand | null } | null = null;
  #isStriding = false;

  constructor(readonly game: Game) {}

  /** Walks this way until told another, or null. */
  steer(way: Tile | null): void {
    if (way && (!this.#way || this.#tapped)) this.#tapped = way;
    this.#way = way;
    if (!this.#isStriding) this.#stride(performance.now());
  }

  /** Where the player has asked to walk to: by keys, or by a click on open ground. Null once the citizen is bound elsewhere. */
  ghostAt(nowMs: number): Tile | null {
    const [step, { me, errands, land }] = [this.#step, this.game];
    const errand = errands.current;
    if (errand && errand !== step?.errand)
      return errand.target === undefined && land.isOpen(errand.goal.x, errand.goal.y) ? errand.goal : null;
    if (!me || !step || (!errand && distance(me.walk.to, step.to) > 0)) return null;
    const { from, to, startedMs } = step;
    const share = Math.min(1, Math.max(0, nowMs - startedMs) / this.#stepMs);
    return { x: from.x + (to.x - from.x) * share, y: from.y + (to.y - from.y) * share };
  }

  get #stepMs(): number {
    return this.game.record.tick_ms / TILES_A_TICK;
  }

  #stride(dueMs: number): void {
    const way = this.#way ?? this.#tapped;
    [this.#tapped, this.#isStriding] = [null, Boolean(way)];
    if (!way) return;
    // A timer that was held up makes no steps up.
    const startedMs = Math.max(dueMs, performance.now() - this.#stepMs / 2);
    setTimeout(() => this.#stride(startedMs + this.#stepMs), startedMs + this.#stepMs - performance.now());

    const { me, now, land, errands, health } = this.game;
    if (!me || health !== "live") return;
    const here = walkPosition(me.walk, now + 1);
    const from = errands.current && errands.current === this.#step?.errand ? this.#step.to : here;
    const to = stepFrom(from, way, land);
    if (!to || distance(here, to) > LEASH_TILES) return;
    errands.walkTo(to);
    this.#step = { from, to, startedMs, errand: errands.current };
  }
}
