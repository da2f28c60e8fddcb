import type { Tile } from "../../client/index.ts";

/** Surroundings reach at least 32 tiles, so the view never shows land of which nothing is known. */
const VIEW_TILES_MAX = 60;
const TILE_PIXELS_MAX = 96;
/** Every picture is painted anew for each size, so the zoom goes in steps: this many to double it. */
const ZOOM_STEPS = 3;

/** Maps tiles to the screen. A tile's middle is at its whole coordinates. */
export class Camera {
  x = NaN;
  y = NaN;
  width = 1;
  height = 1;
  /** The device's pixels for each of the page's. */
  sharpness = 1;
  #zoom = 1;

  get tilePixels(): number {
    const usual = this.width < 720 ? 40 : 52;
    const least = Math.max(this.width, this.height) / VIEW_TILES_MAX;
    const zoom = 2 ** (Math.round(ZOOM_STEPS * Math.log2(this.#zoom)) / ZOOM_STEPS);
    return Math.round(this.sharpness * Math.max(least, Math.min(TILE_PIXELS_MAX, usual * zoom))) / this.sharpness;
  }

  zoomBy(factor: number): void {
    this.#zoom = Math.min(2, Math.max(0.5, this.#zoom * factor));
  }

  follow(goal: Tile, elapsedMs: number): void {
    const isNear = Math.hypot(goal.x - this.x, goal.y - this.y) < 16;
    const share = 1 - Math.exp(-elapsedMs / 180);
    this.x = isNear ? this.x + (goal.x - this.x) * share : goal.x;
    this.y = isNear ? this.y + (goal.y - this.y) * share : goal.y;
  }

  /** Rounded, so that the ground's squares meet on whole pixels. */
  get origin(): Tile {
    const { tilePixels, sharpness } = this;
    return {
      x: Math.round((this.width / 2 - this.x * tilePixels) * sharpness) / sharpness,
      y: Math.round((this.height / 2 - this.y * tilePixels) * sharpness) / sharpness,
    };
  }

  toScreen({ x, y }: Tile): Tile {
    const { origin, tilePixels } = this;
    return { x: origin.x + x * tilePixels, y: origin.y + y * tilePixels };
  }

  toTile({ x, y }: Tile): Tile {
    const { origin, tilePixels } = this;
    return { x: (x - origin.x) / tilePixels, y: (y - origin.y) / tilePixels };
  }

  bounds(margin: number): { left: number; top: number; right: number; bottom: number } {
    const [across, down] = [this.width / this.tilePixels / 2 + margin, this.height / this.tilePixels / 2 + margin];
    return { left: this.x - across, top: this.y - down, right: this.x + across, bottom: this.y + down };
  }
}
