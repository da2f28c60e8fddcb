// The canvas. It is given all that a frame shows, and draws nothing if that is the same as in the frame before.

import type { Tile } from "../../client/index.ts";
import type { Patch } from "./chunks.ts";
import type { Stamp } from "./sprites.ts";

/** An image at its place on the canvas, in the device's pixels. It turns about the middle of its lower edge. */
interface Placed {
  image: ImageBitmap;
  left: number;
  top: number;
  width: number;
  height: number;
  turn: number;
  alpha: number;
}

const isSame = (one: Placed, other?: Placed) =>
  (["image", "left", "top", "turn", "alpha"] as const).every((field) => one[field] === other?.[field]);

export class Screen {
  readonly canvas = document.createElement("canvas");
  readonly #context = this.canvas.getContext("2d", { alpha: false })!;
  #drawn: Placed[] = [];

  constructor() {
    this.canvas.addEventListener("contextrestored", () => (this.#drawn = []));
  }

  resize(width: number, height: number): void {
    if (width === this.canvas.width && height === this.canvas.height) return;
    Object.assign(this.canvas, { width, height });
    this.#drawn = [];
  }

  /** `origin` is the pixel at the middle of tile (0, 0). */
  draw(origin: Tile, tilePixels: number, ground: Patch[], stamps: Stamp[]): void {
    const pixelX = (x: number) => origin.x + Math.round(x * tilePixels);
    const pixelY = (y: number) => origin.y + Math.round(y * tilePixels);
    const all: Placed[] = ground.map(({ image, x, y, tiles }) => {
      const side = tiles * tilePixels;
      return { image, left: pixelX(x - 0.5), top: pixelY(y - 0.5), width: side, height: side, turn: 0, alpha: 1 };
    });
    for (const { sprite, x, y, turn = 0, alpha = 1 } of stamps.sort((one, other) => one.depth - other.depth)) {
      const { image, footX, footY, width, height } = sprite;
      all.push({ image, left: pixelX(x) - footX, top: pixelY(y) - footY, width, height, turn, alpha });
    }
    const [right, bottom] = [this.canvas.width, this.canvas.height];
    const placed = all.filter((it) => it.left < right && it.top < bottom && it.left > -it.width && it.top > -it.height);
    if (placed.length === this.#drawn.length && placed.every((item, at) => isSame(item, this.#drawn[at]))) return;
    this.#drawn = placed;

    const context = this.#context;
    for (const { image, left, top, width, height, turn, alpha } of placed) {
      if (turn === 0 && alpha === 1) {
        context.drawImage(image, left, top, width, height);
        continue;
      }
      context.save();
      context.globalAlpha = alpha;
      context.translate(left + width / 2, top + height);
      context.rotate(turn);
      context.drawImage(image, -width / 2, -height);
      context.restore();
    }
  }
}
