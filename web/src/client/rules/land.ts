// The ground, and where everything on it is at a given tick (docs/reference/rules.md, "The world").

import type { Area, FoundingRecord } from "../protocol/layouts.ts";
import type { Creature, Region, Tile, Walk } from "./layouts.ts";
import { AREA_TILES } from "./tables.ts";
import type { Thing } from "./things.ts";

export type Terrain = "grass" | "road" | "water" | "boulder";

const REGION_MAP: Region[][] = [
  ["greenwood", "highlands", "highlands"],
  ["greenwood", "meadow", "fen"],
  ["hollow", "ashlands", "fen"],
];

const LEG_TILES_MAX = 24;
/** A way is sought this far around the walker: as far as it can ever see. */
const SEARCH_TILES = 2 * AREA_TILES;
// prettier-ignore
const STEPS = [[1, 0], [-1, 0], [0, 1], [0, -1], [1, 1], [1, -1], [-1, 1], [-1, -1]] as const;

export const distance = (one: Tile, other: Tile) => Math.max(Math.abs(one.x - other.x), Math.abs(one.y - other.y));

export const areaOf = ({ x, y }: Tile): Area => ({ x: Math.floor(x / AREA_TILES), y: Math.floor(y / AREA_TILES) });

const clamp = (value: number, low: number, high: number) => Math.min(Math.max(value, low), high);

const towards = (from: Tile, goal: Tile, steps: number): Tile => ({
  x: clamp(goal.x, from.x - steps, from.x + steps),
  y: clamp(goal.y, from.y - steps, from.y + steps),
});

/** A fraction of a tick gives a point between tiles, for drawing. */
export function walkPosition({ to, from_dx, from_dy, started }: Walk, now: number): Tile {
  return towards({ x: to.x + from_dx, y: to.y + from_dy }, to, 2 * Math.max(0, now - started));
}

function stir(h: number): number {
  h = Math.imul(h ^ (h >>> 16), 0x7feb352d);
  h = Math.imul(h ^ (h >>> 15), 0x846ca68b);
  return (h ^ (h >>> 16)) >>> 0;
}

const hash = (seed: number, a: number, b: number) => stir(stir(seed ^ Math.imul(a, 0x9e3779b1)) ^ b);

export class Land {
  readonly areasPerSide: number;
  readonly #seed: number;

  constructor(world: Pick<FoundingRecord["world"], "seed" | "areas_per_side">) {
    const seed = BigInt(world.seed);
    this.#seed = Number((seed ^ (seed >> 32n)) & 0xffffffffn);
    this.areasPerSide = world.areas_per_side;
  }

  /** Where newcomers arrive. */
  get middle(): Area {
    return { x: this.areasPerSide >> 1, y: this.areasPerSide >> 1 };
  }

  region({ x, y }: Area): Region {
    const block = (at: number) => Math.floor((3 * at + (this.areasPerSide % 2)) / this.areasPerSide);
    return REGION_MAP[block(y)]?.[block(x)] ?? "fen";
  }

  terrain(x: number, y: number): Terrain {
    if (x < 0 || y < 0 || Math.max(x, y) >= AREA_TILES * this.areasPerSide) return "water";
    if (x % 32 === 16 || y % 32 === 16) return "road";
    const pond = hash(~this.#seed, x >> 4, y >> 4);
    const dx = (x & 15) - (((pond >>> 1) & 7) + 4);
    const dy = (y & 15) - (((pond >>> 4) & 7) + 4);
    if ((pond & 1) === 0 && dx * dx + dy * dy <= ((pond >>> 7) & 7) + 5) return "water";
    return (hash(this.#seed, x, y) & 31) === 0 ? "boulder" : "grass";
  }

  isOpen(x: number, y: number): boolean {
    const terrain = this.terrain(x, y);
    return terrain === "grass" || terrain === "road";
  }

  /** Where one `move` from here ends. */
  walkEnd(from: Tile, goal: Tile): Tile {
    let end = from;
    for (let steps = 1; steps <= LEG_TILES_MAX; steps++) {
      const next = towards(from, goal, steps);
      if (!this.isOpen(next.x, next.y)) break;
      end = next;
    }
    return end;
  }

  creaturePosition({ den }: Creature, id: number, now: number): Tile {
    const time = (now + id) >>> 0;
    const chance = hash(this.#seed, id, time >>> 4);
    const dx = ((chance & 255) % 3) - 1;
    const dy = (((chance >>> 8) & 255) % 3) - 1;
    const steps = Math.min(2, Math.min(time & 15, 15 - (time & 15)) >> 1);
    let { x, y } = den;
    for (let step = 0; step < steps && this.isOpen(x + dx, y + dy); step++) [x, y] = [x + dx, y + dy];
    return { x, y };
  }

  position(thing: Thing, now: number): Tile {
    if (thing.type === "citizen") return walkPosition(thing.walk, now);
    return thing.type === "creature" ? this.creaturePosition(thing, thing.id, now) : thing.tile;
  }

  /**
   * The target of the next `move` on a shortest way to the goal, or to the nearest tile that can be reached.
   * Null on arrival. Ask again from wherever that move really ends.
   */
  nextLeg(from: Tile, goal: Tile): Tile | null {
    const isStraight = (to: Tile) => distance(this.walkEnd(from, to), to) === 0;
    if (distance(from, goal) === 0) return null;
    return isStraight(goal) ? goal : (this.#wayBack(from, goal).find(isStraight) ?? null);
  }

  /** A breadth-first search. The way is given from its end, and without the tile it starts on. */
  #wayBack(from: Tile, goal: Tile): Tile[] {
    type Step = Tile & { before?: Step };
    const gap = ({ x, y }: Tile) => (x - goal.x) ** 2 + (y - goal.y) ** 2;
    const queue: Step[] = [from];
    const seen = new Set([from.x * 65_536 + from.y]);
    let nearest: Step = from;
    for (const step of queue) {
      if (gap(step) < gap(nearest)) nearest = step;
      if (gap(step) === 0 || distance(step, from) >= SEARCH_TILES) break;
      for (const [dx, dy] of STEPS) {
        const [x, y] = [step.x + dx, step.y + dy];
        if (seen.has(x * 65_536 + y) || !this.isOpen(x, y)) continue;
        seen.add(x * 65_536 + y);
        queue.push({ x, y, before: step });
      }
    }
    const way: Tile[] = [];
    for (let step = nearest; step.before; step = step.before) way.push({ x: step.x, y: step.y });
    return way;
  }
}
