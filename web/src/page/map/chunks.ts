// The ground and the scenery that follow from the seed alone, painted square by square as they come into view.

import { AREA_TILES, type Land, type Tile } from "../../client/index.ts";
import { CHUNK, paintGround, type Ground } from "../art/ground.ts";
import { scatter, TILE } from "../art/pen.ts";
import { regionAt } from "../art/regions.ts";
import { boulder, waystone } from "../art/scenery.ts";
import type { Camera } from "./camera.ts";
import { toBitmap, type Sprites, type Stamp } from "./sprites.ts";

const PAINT_MS_A_FRAME = 6;
const MIDDLE = AREA_TILES / 2;

export const isWaystone = ({ x, y }: Tile) => x % AREA_TILES === MIDDLE && y % AREA_TILES === MIDDLE;

/** A square of ground, by its first tile. */
export interface Patch extends Tile {
  tiles: number;
  image: ImageBitmap;
  /** To be sorted among the figures. */
  scenery: Stamp[];
}

export class Chunks {
  readonly #patches = new Map<string, Patch>();

  constructor(readonly land: Land) {}

  /** Returns all that is painted in and around the view. */
  update(camera: Camera, sprites: Sprites): Patch[] {
    const kept = camera.bounds(CHUNK);
    for (const [key, { x, y, image }] of this.#patches) {
      if (x + CHUNK > kept.left && x < kept.right && y + CHUNK > kept.top && y < kept.bottom) continue;
      image.close();
      this.#patches.delete(key);
    }

    const { left, top, right, bottom } = camera.bounds(CHUNK / 2);
    const missing: Tile[] = [];
    for (let y = CHUNK * Math.floor(top / CHUNK); y < bottom; y += CHUNK) {
      for (let x = CHUNK * Math.floor(left / CHUNK); x < right; x += CHUNK) {
        if (this.#patches.get(`${x} ${y}`)?.image.width !== CHUNK * sprites.tilePixels) missing.push({ x, y });
      }
    }
    const away = ({ x, y }: Tile) => Math.hypot(x + CHUNK / 2 - camera.x, y + CHUNK / 2 - camera.y);
    // A few missing squares are still out of view. Many mean a journey or a zoom, and then one long frame beats a
    // patchwork.
    const deadline = performance.now() + (missing.length > 10 ? 200 : PAINT_MS_A_FRAME);
    for (const corner of missing.sort((one, other) => away(one) - away(other))) {
      this.#patches.set(`${corner.x} ${corner.y}`, this.#make(corner, sprites));
      if (performance.now() > deadline) break;
    }
    return [...this.#patches.values()];
  }

  #groundAt = (x: number, y: number): Ground => {
    const terrain = this.land.terrain(x, y);
    if (terrain === "water") return "water";
    const isSquare = Math.hypot((x % AREA_TILES) - MIDDLE, (y % AREA_TILES) - MIDDLE) < 2.5;
    return terrain === "road" || isSquare ? "paving" : "grass";
  };

  #regionAt = (x: number, y: number) => regionAt(this.land, x, y);

  #make({ x: left, y: top }: Tile, sprites: Sprites): Patch {
    const image = toBitmap(paintGround(this.#groundAt, this.#regionAt, left, top, sprites.tilePixels / TILE));
    const scenery: Stamp[] = [];
    for (let y = top; y < top + CHUNK; y++) {
      for (let x = left; x < left + CHUNK; x++) {
        const terrain = this.land.terrain(x, y);
        const variety = Math.floor(6 * scatter(x, y, 3));
        // Just behind its row, or the waystone would hide whoever stands on its tile.
        const place = { x, y, depth: y - 0.3 };
        if (terrain === "boulder") {
          const region = this.#regionAt(x, y);
          scenery.push({
            sprite: sprites.get(`boulder ${variety} ${region}`, () => boulder(variety, region)),
            ...place,
          });
        } else if (terrain === "road" && isWaystone({ x, y })) {
          scenery.push({ sprite: sprites.get("waystone", () => waystone), ...place });
        }
      }
    }
    return { x: left, y: top, tiles: CHUNK, image, scenery };
  }
}
