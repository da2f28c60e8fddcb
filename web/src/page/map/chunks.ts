// The ground and the scenery that follow from the seed alone, painted square by square as they come into view.

import { CanvasSource, Container, Sprite, Texture } from "pixi.js";
import { AREA_TILES, type Land, type Tile } from "../../client/index.ts";
import { CHUNK, paintGround, type Ground } from "../art/ground.ts";
import { scatter, TILE } from "../art/pen.ts";
import { boulder, waystone } from "../art/scenery.ts";
import type { Camera } from "./camera.ts";
import { SHARPNESS, textureOf } from "./textures.ts";

const PAINT_MS_A_FRAME = 6;
const MIDDLE = AREA_TILES / 2;

export const isWaystone = ({ x, y }: Tile) => x % AREA_TILES === MIDDLE && y % AREA_TILES === MIDDLE;

interface Chunk extends Tile {
  ground: Sprite;
  scenery: Sprite[];
}

export class Chunks {
  readonly ground = new Container();
  readonly #chunks = new Map<string, Chunk>();

  constructor(
    readonly land: Land,
    /** Scenery goes among the figures, to be sorted with them. */
    readonly standing: Container,
  ) {}

  update(camera: Camera): void {
    const kept = camera.bounds(1.5 * CHUNK);
    for (const [key, { x, y, ground, scenery }] of this.#chunks) {
      if (x + CHUNK > kept.left && x < kept.right && y + CHUNK > kept.top && y < kept.bottom) continue;
      ground.destroy({ texture: true, textureSource: true });
      for (const sprite of scenery) sprite.destroy();
      this.#chunks.delete(key);
    }

    const { left, top, right, bottom } = camera.bounds(CHUNK / 2);
    const missing: Tile[] = [];
    for (let y = CHUNK * Math.floor(top / CHUNK); y < bottom; y += CHUNK) {
      for (let x = CHUNK * Math.floor(left / CHUNK); x < right; x += CHUNK) {
        if (!this.#chunks.has(`${x} ${y}`)) missing.push({ x, y });
      }
    }
    const away = ({ x, y }: Tile) => Math.hypot(x + CHUNK / 2 - camera.x, y + CHUNK / 2 - camera.y);
    // A few missing squares are still out of view. Many mean a journey, and then one long frame beats a patchwork.
    const deadline = performance.now() + (missing.length > 10 ? 200 : PAINT_MS_A_FRAME);
    for (const corner of missing.sort((one, other) => away(one) - away(other))) {
      this.#chunks.set(`${corner.x} ${corner.y}`, this.#make(corner));
      if (performance.now() > deadline) break;
    }
  }

  #groundAt = (x: number, y: number): Ground => {
    const terrain = this.land.terrain(x, y);
    if (terrain === "water") return "water";
    const isSquare = Math.hypot((x % AREA_TILES) - MIDDLE, (y % AREA_TILES) - MIDDLE) < 2.5;
    return terrain === "road" || isSquare ? "paving" : "grass";
  };

  #make({ x: left, y: top }: Tile): Chunk {
    const resolution = SHARPNESS > 1.5 ? 1.5 : 1;
    const source = new CanvasSource({ resource: paintGround(this.#groundAt, left, top, resolution), resolution });
    const ground = this.ground.addChild(new Sprite(new Texture({ source })));
    ground.position.set((left - 0.5) * TILE, (top - 0.5) * TILE);
    // A hair too large, so that no seam shows at any zoom.
    ground.scale.set(1.002);

    const scenery: Sprite[] = [];
    for (let y = top; y < top + CHUNK; y++) {
      for (let x = left; x < left + CHUNK; x++) {
        const terrain = this.land.terrain(x, y);
        const variety = Math.floor(2 * scatter(x, y, 3));
        let texture: Texture;
        if (terrain === "boulder") texture = textureOf(`boulder ${variety}`, () => boulder(variety));
        else if (terrain === "road" && isWaystone({ x, y })) texture = textureOf("waystone", () => waystone);
        else continue;
        // Just behind its row, or the waystone would hide whoever stands on its tile.
        const sprite = new Sprite({ texture, x: x * TILE, y: y * TILE + 8, zIndex: y * TILE - 1 });
        if (terrain === "boulder") sprite.scale.set(0.8 + 0.25 * scatter(x, y, 4));
        scenery.push(this.standing.addChild(sprite));
      }
    }
    return { x: left, y: top, ground, scenery };
  }
}
