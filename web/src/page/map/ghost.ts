// The player's intent on the map: an amber shadow of the citizen, where it has been asked to go.

import { distance, type Tile } from "../../client/index.ts";
import { ghostOf } from "../art/marks.ts";
import { citizen } from "../art/people.ts";
import { faceOf, NO_GEAR, type Figure } from "./figure.ts";
import type { Sprites, Stamp } from "./sprites.ts";

const STRIDE_MS = 460;
const ALPHA = 0.7;
/** In front of all that is in the world, so that no tree hides the answer to a key. */
const DEPTH = 1e8;

export class Ghost {
  #last: Tile | null = null;
  #facing = 1;

  /** Nothing once the citizen stands where the ghost does. */
  stamp(tile: Tile | null, own: Figure, sprites: Sprites, nowMs: number): Stamp | undefined {
    const at = tile && { x: tile.x + own.offset.x, y: tile.y + own.offset.y };
    const last = this.#last ?? own.at;
    this.#last = at;
    if (!at || distance(at, own.at) < 0.01) return undefined;
    if (at.x !== last.x) this.#facing = Math.sign(at.x - last.x);
    const stride = distance(at, last) > 0 ? Math.round(Math.sin((2 * Math.PI * nowMs) / STRIDE_MS)) : 0;
    const picture = () => ghostOf(citizen(faceOf(own.thing.id), stride, NO_GEAR));
    const sprite = sprites.get(`ghost ${own.thing.id} ${stride}`, picture, this.#facing);
    return { sprite, ...at, depth: DEPTH, alpha: ALPHA };
  }
}
