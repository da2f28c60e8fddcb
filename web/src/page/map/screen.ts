// The canvas. It is given all that a frame shows, and draws again only the squares in which something has changed.

import type { Tile } from "../../client/index.ts";
import type { Patch } from "./chunks.ts";
import type { Stamp } from "./sprites.ts";

/** The side of such a square, in the device's pixels. */
const CELL = 64;
/** With more changed squares than this share, one pass over everything is cheaper. */
const CHANGED_SHARE_MAX = 0.25;

interface Box {
  left: number;
  top: number;
  width: number;
  height: number;
}

/** An image at its place on the canvas. It turns about the middle of its lower edge. */
type Placed = Box & { image: ImageBitmap; turn: number; alpha: number };

export class Screen {
  readonly canvas = document.createElement("canvas");
  readonly #context = this.canvas.getContext("2d", { alpha: false })!;
  readonly #numbers = new WeakMap<ImageBitmap, number>();
  #imageCount = 0;
  /** For each square, a hash of what was drawn in it. */
  #drawn = new Int32Array();

  constructor() {
    this.canvas.addEventListener("contextrestored", () => this.#drawn.fill(0));
  }

  resize(width: number, height: number): void {
    if (width === this.canvas.width && height === this.canvas.height) return;
    Object.assign(this.canvas, { width, height });
    this.#drawn = new Int32Array();
  }

  /** `origin` is the pixel at the middle of tile (0, 0). */
  draw(origin: Tile, tilePixels: number, ground: Patch[], stamps: Stamp[]): void {
    const pixelX = (x: number) => origin.x + Math.round(x * tilePixels);
    const pixelY = (y: number) => origin.y + Math.round(y * tilePixels);
    const placed: Placed[] = ground.map(({ image, x, y, tiles }) => {
      const side = tiles * tilePixels;
      return { image, left: pixelX(x - 0.5), top: pixelY(y - 0.5), width: side, height: side, turn: 0, alpha: 1 };
    });
    for (const { sprite, x, y, turn = 0, alpha = 1 } of stamps.sort((one, other) => one.depth - other.depth)) {
      const { image, footX, footY } = sprite;
      const { width, height } = image;
      placed.push({ image, left: pixelX(x) - footX, top: pixelY(y) - footY, width, height, turn, alpha });
    }
    for (const box of this.#changedBoxes(placed)) this.#drawWithin(box, placed);
  }

  #changedBoxes(placed: Placed[]): Box[] {
    const { width, height } = this.canvas;
    const [columns, rows] = [Math.ceil(width / CELL), Math.ceil(height / CELL)];
    const [before, now] = [this.#drawn, (this.#drawn = new Int32Array(columns * rows))];
    for (const item of placed) {
      if (!this.#numbers.has(item.image)) this.#numbers.set(item.image, ++this.#imageCount);
      const { image, left, top, turn, alpha } = item;
      const hash = mix(mix(mix(mix(this.#numbers.get(image)!, left), top), 1024 * turn), 256 * alpha);
      const box = boundsOf(item);
      const [first, end] = [Math.max(0, Math.floor(box.left / CELL)), Math.min(columns, (box.left + box.width) / CELL)];
      const rowEnd = Math.min(rows, (box.top + box.height) / CELL);
      for (let row = Math.max(0, Math.floor(box.top / CELL)); row < rowEnd; row++) {
        for (let at = row * columns + first; at < row * columns + end; at++) now[at] = mix(now[at]!, hash);
      }
    }

    // Neighbours in a row are drawn together.
    const boxes: Box[] = [];
    let count = 0;
    now.forEach((hash, at) => {
      if (hash === before[at]) return;
      count++;
      const [left, top, last] = [CELL * (at % columns), CELL * Math.floor(at / columns), boxes.at(-1)];
      if (last?.top === top && last.left + last.width === left) last.width += CELL;
      else boxes.push({ left, top, width: CELL, height: CELL });
    });
    return count > CHANGED_SHARE_MAX * now.length ? [{ left: 0, top: 0, width, height }] : boxes;
  }

  #drawWithin(box: Box, placed: Placed[]): void {
    const context = this.#context;
    context.save();
    context.beginPath();
    context.rect(box.left, box.top, box.width, box.height);
    context.clip();
    for (const item of placed) {
      if (!overlap(box, boundsOf(item))) continue;
      const { image, left, top, width, height, turn, alpha } = item;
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
    context.restore();
  }
}

function mix(hash: number, value: number): number {
  const product = Math.imul(Math.imul(hash, 0x2c1b3c6d) + (value | 0), 0x9e3779b1);
  return product ^ (product >>> 15);
}

function boundsOf(item: Placed): Box {
  if (item.turn === 0) return item;
  const { left, top, width, height } = item;
  const margin = Math.ceil(Math.abs(item.turn) * (width + height));
  return { left: left - margin, top: top - margin, width: width + 2 * margin, height: height + 2 * margin };
}

const overlap = (one: Box, other: Box) =>
  one.left < other.left + other.width &&
  other.left < one.left + one.width &&
  one.top < other.top + other.height &&
  other.top < one.top + one.height;
