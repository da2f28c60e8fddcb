// Paints the terrain. Tiles are square but shores should not look it, so each kind of ground becomes a smooth field
// whose contour lines are filled. A contour never strays far enough to cover the middle of another kind of tile.

import type { Region } from "../../client/index.ts";
import { contextOf, Pen, pick, scatter, shade, TILE } from "./pen.ts";
import { paletteOf, type Palette } from "./regions.ts";

export type Ground = "grass" | "water" | "paving";
export type GroundAt = (x: number, y: number) => Ground;
type RegionAt = (x: number, y: number) => Region;
type Field = (x: number, y: number) => number;

/** Tiles along the side of one painted square. */
export const CHUNK = 8;
const STEPS_PER_TILE = 4;
const MARGIN = 1;
/** How far the drawn border between regions strays from the true one, in tiles. */
const BORDER_TILES = 2;

function smooth(corner: Field, x: number, y: number): number {
  const [left, top] = [Math.floor(x), Math.floor(y)];
  const [across, down] = [x - left, y - top];
  const upper = corner(left, top) * (1 - across) + corner(left + 1, top) * across;
  const lower = corner(left, top + 1) * (1 - across) + corner(left + 1, top + 1) * across;
  return upper * (1 - down) + lower * down;
}

function ease(value: number): number {
  const part = value - Math.floor(value);
  return Math.floor(value) + part * part * (3 - 2 * part);
}

/** Its grid is turned, so that it does not line up with the tiles. */
const noise = (x: number, y: number, salt: number) =>
  smooth((u, v) => scatter(u, v, salt), ease(0.8 * x + 0.6 * y), ease(0.8 * y - 0.6 * x));

/** Samples a field over one chunk, and returns a function that outlines where it exceeds a level. */
function contours(field: Field, left: number, top: number): (level: number) => Path2D {
  const side = (CHUNK + 2 * MARGIN) * STEPS_PER_TILE + 1;
  const at = (step: number) => step / STEPS_PER_TILE - MARGIN;
  const samples = Float32Array.from({ length: side * side }, (_, i) =>
    field(left + at(i % side), top + at(Math.floor(i / side))),
  );
  return (level) => {
    const path = new Path2D();
    const cell = TILE / STEPS_PER_TILE;
    for (let row = 0; row + 1 < side; row++) {
      let run = 0;
      for (let column = 0; column < side; column++) {
        const i = row * side + column;
        const values = column + 1 < side ? [i, i + 1, i + side + 1, i + side].map((j) => samples[j]! - level) : [];
        const inside = values.filter((value) => value > 0).length;
        if (inside === 4) {
          run++;
          continue;
        }
        if (run > 0) path.rect(at(column - run) * TILE, at(row) * TILE, run * cell, cell);
        run = 0;
        if (inside > 0) addPartOfCell(path, values, at(column) * TILE, at(row) * TILE, cell);
      }
    }
    return path;
  };
}

const CORNERS = [
  [0, 0],
  [1, 0],
  [1, 1],
  [0, 1],
] as const;

/** One cell of marching squares: its corners that are inside, and the crossings between them. */
function addPartOfCell(path: Path2D, values: number[], x: number, y: number, size: number): void {
  let started = false;
  const add = (u: number, v: number) => {
    path[started ? "lineTo" : "moveTo"](x + u * size, y + v * size);
    started = true;
  };
  CORNERS.forEach(([u, v], corner) => {
    const [here, next] = [values[corner]!, values[(corner + 1) % 4]!];
    const [nextU, nextV] = CORNERS[(corner + 1) % 4]!;
    if (here > 0) add(u, v);
    const share = here / (here - next);
    if (here > 0 !== next > 0) add(u + (nextU - u) * share, v + (nextV - v) * share);
  });
  path.closePath();
}

/** Paints the chunk whose first tile is (left, top). */
export function paintGround(
  groundAt: GroundAt,
  regionAt: RegionAt,
  left: number,
  top: number,
  scale: number,
): HTMLCanvasElement {
  const canvas = document.createElement("canvas");
  canvas.width = canvas.height = CHUNK * TILE * scale;
  const context = contextOf(canvas);
  context.scale(scale, scale);
  const pen = new Pen(context);
  const fill = (colour: string, path: Path2D, down = 0) => {
    context.translate(0, down);
    context.fillStyle = colour;
    context.fill(path);
    context.translate(0, -down);
  };

  const reach = MARGIN + 3;
  const side = CHUNK + 2 * reach;
  const tiles = Array.from({ length: side * side }, (_, i) =>
    groundAt(left - reach + (i % side), top - reach + Math.floor(i / side)),
  );
  const tile: GroundAt = (x, y) => tiles[(y - top + reach) * side + x - left + reach] ?? "grass";
  /** How much of the ground within `blur` tiles is of this kind. */
  const share = (kind: Ground, blur: number, roughness: number) => {
    const mask: Field = (x, y) => Number(tile(x, y) === kind);
    return contours(
      (x, y) => {
        let sum = 0;
        for (const [u, v] of CORNERS) sum += smooth(mask, x - 0.5 + (2 * u - 1) * blur, y - 0.5 + (2 * v - 1) * blur);
        return sum / 4 + (noise(x * 1.3, y * 1.3, 5) - 0.5) * roughness;
      },
      left,
      top,
    );
  };
  const meadow = contours((x, y) => 0.75 * noise(x / 7, y / 7, 1) + 0.25 * noise(x / 1.7, y / 1.7, 2), left, top);

  const paving = tiles.includes("paving") && share("paving", 0.3, 0.12);
  const water = tiles.includes("water") && {
    beach: share("water", 0.6, 0.16),
    shore: share("water", 0.28, 0.1),
    depth: share("water", 1.1, 0.3),
  };
  const paintAs = (palette: Palette) => {
    pen.box(shade(palette.ground, -0.05), 0, 0, CHUNK * TILE, CHUNK * TILE, 0);
    for (const [at, level] of [0.38, 0.55, 0.72].entries()) fill(shade(palette.ground, 0.055 * at), meadow(level));
    if (paving) {
      fill(`${palette.paving}77`, paving(0.3));
      fill(palette.paving, paving(0.48));
    }
    if (!water) return;
    fill(palette.shore, water.beach(0.12));
    fill(shade(palette.shore, -0.16), water.shore(0.47), -5);
    fill(shade(palette.water, 0.7), water.shore(0.47));
    fill(palette.water, water.shore(0.56));
    context.clip(water.shore(0.8));
    fill(shade(palette.water, -0.08), water.depth(0.55));
    fill(shade(palette.water, -0.16), water.depth(0.85));
  };

  // Where regions meet, each is painted over the last within its own wavy border.
  const [near, far] = [-MARGIN - BORDER_TILES, CHUNK + MARGIN + BORDER_TILES];
  const regions = new Set(CORNERS.map(([u, v]) => regionAt(left + (u ? far : near), top + (v ? far : near))));
  for (const [at, region] of [...regions].entries()) {
    const stray = (x: number, y: number, salt: number) => BORDER_TILES * (2 * noise(x / 3, y / 3, salt) - 1) - 0.5;
    const mask: Field = (x, y) => Number(regionAt(x, y) === region);
    context.save();
    if (at > 0)
      context.clip(contours((x, y) => smooth(mask, x + stray(x, y, 13), y + stray(x, y, 14)), left, top)(0.5));
    paintAs(paletteOf(region));
    context.restore();
  }

  for (let y = top; y < top + CHUNK; y++) {
    for (let x = left; x < left + CHUNK; x++) {
      const alike = CORNERS.every(([u, v]) => tile(x + 2 * u - 1, y + 2 * v - 1) === tile(x, y));
      const [u, v] = [16 + 32 * scatter(x, y, 7), 16 + 32 * scatter(x, y, 8)];
      if (!alike && tile(x, y) !== "paving") continue;
      pen.moved((x - left) * TILE + u, (y - top) * TILE + v, 1, () =>
        decorate(pen, tile(x, y), paletteOf(regionAt(x, y)), scatter(x, y, 9)),
      );
    }
  }
  return canvas;
}

function decorate(pen: Pen, ground: Ground, palette: Palette, luck: number): void {
  if (ground === "water") {
    if (luck < 0.22) pen.line("#ffffff55", 2, "M-12 0 Q-6 5 0 0 Q6 5 12 0");
  } else if (ground === "paving") {
    pen.box(shade(palette.paving, -0.09), -13, -8, 14, 9, 4);
    pen.box(shade(palette.paving, 0.2), 3, -3, 12, 8, 4);
    if (luck < 0.5) pen.box(shade(palette.paving, -0.06), -8, 5, 10, 7, 3);
  } else if (luck < 0.3) {
    pen.line(`${shade(palette.ground, -0.3)}88`, 2, "M-4 3 Q-5 -2 -8 -4 M0 3 L0 -7 M4 3 Q5 -2 8 -4");
  } else if (luck < 0.38) {
    const petals = pick(palette.specks, 1e6 * luck, 1);
    for (const [x, y] of [
      [-7, 2],
      [4, -5],
      [8, 7],
    ] as const) {
      for (let turn = 0; turn < 6; turn += 1.26)
        pen.oval(petals, x + 2.6 * Math.sin(turn), y - 2.3 * Math.cos(turn), 1.7);
      pen.oval("#e89a2e", x, y, 1.3);
    }
  }
}
