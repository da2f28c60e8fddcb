// Pictures painted once at exactly the size that the screen needs. Drawing one is then a copy of whole pixels, which
// is fast even without a GPU (journal/drawing-the-map.md).

import { paint, TILE, type Picture } from "../art/pen.ts";

/** Enough for every look in a crowd. At the largest zoom that is about 200 MB. */
const SPRITES_MAX = 2_000;

export interface Sprite {
  image: ImageBitmap;
  /** Its size and the place of its feet, in its pixels. */
  width: number;
  height: number;
  footX: number;
  footY: number;
  /** How tall the thing is, in tiles. */
  stature: number;
}

/** A sprite in one frame. Its place is in tiles. */
export interface Stamp {
  sprite: Sprite;
  x: number;
  y: number;
  /** Stamps are drawn by rising depth. */
  depth: number;
  turn?: number;
  alpha?: number;
}

export function toBitmap(canvas: HTMLCanvasElement, isMirrored = false): ImageBitmap {
  const copy = new OffscreenCanvas(canvas.width, canvas.height);
  const context = copy.getContext("2d", { willReadFrequently: true })!;
  if (isMirrored) context.setTransform(-1, 0, 0, 1, canvas.width, 0);
  context.drawImage(canvas, 0, 0);
  return copy.transferToImageBitmap();
}

export class Sprites {
  readonly #painted = new Map<string, Sprite>();

  /** `tilePixels` counts the device's pixels. */
  constructor(readonly tilePixels: number) {}

  /** Paints a picture the first time that its name is asked for. */
  get(name: string, picture: () => Picture, facing = 1): Sprite {
    const key = `${name} ${facing}`;
    let sprite = this.#painted.get(key);
    if (!sprite) {
      const [made, scale] = [picture(), this.tilePixels / TILE];
      const image = toBitmap(paint(made, scale), facing < 0);
      // Things stand a little below the middle of their tile.
      const footY = Math.round((made.height - 8) * scale);
      const { width, height } = image;
      sprite = { image, width, height, footX: width >> 1, footY, stature: (made.height - 10) / TILE };
      if (this.#painted.size >= SPRITES_MAX) this.#painted.delete(this.#painted.keys().next().value!);
      this.#painted.set(key, sprite);
    }
    return sprite;
  }
}
