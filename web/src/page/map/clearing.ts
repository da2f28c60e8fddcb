import type { Tile } from "../../client/index.ts";

const STEPS = 24;
/** A mark reaches this share of its size below the point on which it stands, with its outline and shadow. */
const DEPTH = 0.25;

/** What lies over the map, in the page's pixels. Reading it may cost a layout, so it is not for every frame. */
export const findCovers = (): DOMRect[] =>
  [...document.querySelectorAll(".bar, .card, .alert, .dock, .chat, .notices li")].map((it) =>
    it.getBoundingClientRect(),
  );

/** The first point on the way from `tip` to `middle` at which a mark of this size, standing on that point, is not covered. */
export function firstClear(tip: Tile, middle: Tile, size: number, covers: DOMRect[]): Tile {
  for (let step = 0; step <= STEPS; step++) {
    const [x, y] = [tip.x + ((middle.x - tip.x) * step) / STEPS, tip.y + ((middle.y - tip.y) * step) / STEPS];
    const hides = ({ left, right, top, bottom }: DOMRect) =>
      x + size / 2 > left && x - size / 2 < right && y + DEPTH * size > top && y - (1 - DEPTH) * size < bottom;
    if (!covers.some(hides)) return { x, y };
  }
  return tip;
}

/** Whether a spot is on the arrow that has this point, or on the tile at which that seems to point. Both are in tiles. */
export const isAtArrow = (point: Tile, spot: Tile): boolean =>
  Math.abs(spot.x - point.x) < 0.5 && Math.abs(spot.y - point.y - 0.25) < 1;
