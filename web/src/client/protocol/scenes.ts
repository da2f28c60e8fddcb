// Scenes and their deltas, as bytes (docs/protocol.md, section 5).

import { check } from "../borsh.ts";
import type { Area } from "./layouts.ts";
import { areaIndex } from "./proofs.ts";

const ENTRY_HEAD = 5;

/** Steps through the entries of a scene or a delta without copying, and refuses any that are out of shape. */
export class Entries {
  /** `Infinity` once there are no more. */
  key = -1;
  #start = 0;
  #end = 0;

  constructor(readonly bytes: Uint8Array) {
    this.next();
  }

  next(): void {
    const { bytes } = this;
    const at = (this.#start = this.#end);
    if (at === bytes.length) return void (this.key = Infinity);
    this.#end = at + ENTRY_HEAD + (bytes[at + 4] ?? 0);
    check(this.#end <= bytes.length, "a scene ends in the middle of an entry");
    const key = (bytes[at]! | (bytes[at + 1]! << 8) | (bytes[at + 2]! << 16) | (bytes[at + 3]! << 24)) >>> 0;
    check(key > this.key, "a scene's entries are out of order");
    this.key = key;
  }

  get entity(): number {
    return Math.floor(this.key / 256);
  }

  get entry(): Uint8Array {
    return this.bytes.subarray(this.#start, this.#end);
  }

  get sight(): Uint8Array {
    return this.bytes.subarray(this.#start + ENTRY_HEAD, this.#end);
  }
}

export function applyDelta(scene: Uint8Array, delta: Uint8Array): Uint8Array {
  const merged = new Uint8Array(scene.length + delta.length);
  let length = 0;
  const [old, changes] = [new Entries(scene), new Entries(delta)];
  while (Math.min(old.key, changes.key) < Infinity) {
    const source = changes.key <= old.key ? changes : old;
    const { entry } = source;
    if (entry.length > ENTRY_HEAD) {
      merged.set(entry, length);
      length += entry.length;
    }
    if (changes.key === old.key) old.next();
    source.next();
  }
  return merged.subarray(0, length);
}

export function lists(scene: Uint8Array, entity: number): boolean {
  const entries = new Entries(scene);
  while (entries.entity < entity) entries.next();
  return entries.entity === entity;
}

/** The areas within one step of the centre that are on the map, in the order in which they are proved. */
export function areasAround(centre: Area, areasPerSide: number): Area[] {
  const steps = [-1, 0, 1];
  return steps
    .flatMap((dx) => steps.map((dy) => ({ x: centre.x + dx, y: centre.y + dy })))
    .filter(({ x, y }) => Math.min(x, y) >= 0 && Math.max(x, y) < areasPerSide)
    .sort((one, other) => areaIndex(one) - areaIndex(other));
}
