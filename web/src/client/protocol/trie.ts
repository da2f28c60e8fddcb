// A scene's entries as a persistent hash trie (docs/reference/protocol.md, section 5). A change copies and hashes only its leaf
// and the path above.

import { concatBytes } from "@noble/hashes/utils.js";
import { check } from "../borsh.ts";
import { EMPTY, leafHash, splitHash } from "./hashes.ts";

const ENTRY_HEAD = 5;
const LEAF_BYTES_MAX = 4096;
export const ID_BITS = 24;

/** The id's 24 bits, in reverse. */
function reversed(id: number): number {
  let bits = 0;
  for (let bit = 0; bit < ID_BITS; bit++) bits = (bits << 1) | ((id >>> bit) & 1);
  return bits;
}

export const keyOf = (entity: number, part: number) =>
  (((part & 128) << 24) | (reversed(entity) << 7) | (part & 127)) >>> 0;
export const entityOf = (key: number) => reversed(key >>> 7);
export const isFixture = (key: number) => key >>> 31 === 1;
const isCitizen = (key: number) => (key & 0x8000007f) === 0;
/** Which child of a node at `depth` holds the key: that bit of its id. */
export const sideOf = (key: number, depth: number) => (key >>> (30 - depth)) & 1;

const keyAt = (bytes: Uint8Array, at: number) =>
  (bytes[at]! | (bytes[at + 1]! << 8) | (bytes[at + 2]! << 16) | (bytes[at + 3]! << 24)) >>> 0;
const endOf = (bytes: Uint8Array, at: number) => at + ENTRY_HEAD + (bytes[at + 4] ?? 0);

/** Shows each entry's key to `visit`, with where its sight lies. Refuses entries that are out of shape. */
export function eachEntry(bytes: Uint8Array, visit: (key: number, start: number, end: number) => void): void {
  for (let [at, last] = [0, -1]; at < bytes.length; at = endOf(bytes, at)) {
    check(endOf(bytes, at) <= bytes.length, "a scene ends in the middle of an entry");
    check(keyAt(bytes, at) > last, "a scene's entries are out of order");
    visit((last = keyAt(bytes, at)), at + ENTRY_HEAD, endOf(bytes, at));
  }
}

export function select(bytes: Uint8Array, isWanted: (key: number) => boolean): Uint8Array {
  const [wanted, end] = [new Uint8Array(bytes.length), { at: 0 }];
  eachEntry(bytes, (key, from, to) => isWanted(key) && copy(bytes, from - ENTRY_HEAD, to, wanted, end));
  return wanted.subarray(0, end.at);
}

/** Cuts entries in two before the first whose key has this bit. */
export function cutAt(bytes: Uint8Array, bit: number): [Uint8Array, Uint8Array] {
  let at = 0;
  while (at < bytes.length && ((keyAt(bytes, at) >>> bit) & 1) === 0) at = endOf(bytes, at);
  return [bytes.subarray(0, at), bytes.subarray(at)];
}

/** An entry is too short for `subarray` and `set` to pay. */
function copy(source: Uint8Array, from: number, to: number, target: Uint8Array, end: { at: number }): void {
  let { at } = end;
  while (from < to) target[at++] = source[from++]!;
  end.at = at;
}

/** Of some entries: how many citizens they list, and their bytes. */
export interface Size {
  readonly count: number;
  readonly length: number;
}

export const sumOf = (...sizes: Size[]): Size => ({
  count: sizes.reduce((sum, { count }) => sum + count, 0),
  length: sizes.reduce((sum, { length }) => sum + length, 0),
});

export function sizeOf(bytes: Uint8Array): Size {
  let count = 0;
  for (let at = 0; at < bytes.length; at = endOf(bytes, at)) if (isCitizen(keyAt(bytes, at))) count++;
  return { count, length: bytes.length };
}

/** What a parent's hash covers of each child. */
export interface Summary extends Size {
  readonly hash: Uint8Array;
}

export interface Leaf extends Summary {
  readonly bytes: Uint8Array;
}

export type Trie = Leaf | (Summary & { readonly children: readonly [Trie, Trie] });

export const NO_TRIE: Trie = { hash: EMPTY, count: 0, length: 0, bytes: new Uint8Array() };

export const splitOf = (left: Summary, right: Summary): Summary => ({
  hash: splitHash(left, right),
  ...sumOf(left, right),
});

/** In order. A leaf that did not change is the same object as before. */
export function leavesOf(trie: Trie, leaves: Leaf[] = []): Leaf[] {
  if ("bytes" in trie) leaves.push(trie);
  else for (const child of trie.children) leavesOf(child, leaves);
  return leaves;
}

/** The trie at `depth` of these entries, which are in order. */
function build(bytes: Uint8Array, depth: number): Trie {
  if (bytes.length === 0) return NO_TRIE;
  if (bytes.length <= LEAF_BYTES_MAX || depth === ID_BITS) return { hash: leafHash(bytes), ...sizeOf(bytes), bytes };
  // Copies, so that a leaf keeps no larger buffer alive.
  const child = (half: Uint8Array) => build(half.length <= LEAF_BYTES_MAX ? half.slice() : half, depth + 1);
  const [left, right] = cutAt(bytes, 30 - depth);
  return join(child(left), child(right), depth);
}

function join(left: Trie, right: Trie, depth: number): Trie {
  if (left.length + right.length > LEAF_BYTES_MAX) return { ...splitOf(left, right), children: [left, right] };
  return build(concatBytes((left as Leaf).bytes, (right as Leaf).bytes), depth);
}

/** `changes` are in shape, and belong under this node. */
export function apply(trie: Trie, depth: number, changes: Uint8Array): Trie {
  if (changes.length === 0) return trie;
  if ("bytes" in trie) return build(merge(trie.bytes, changes), depth);
  const [left, right] = cutAt(changes, 30 - depth);
  return join(apply(trie.children[0], depth + 1, left), apply(trie.children[1], depth + 1, right), depth);
}

function merge(old: Uint8Array, changes: Uint8Array): Uint8Array {
  const [merged, end] = [new Uint8Array(old.length + changes.length), { at: 0 }];
  let at = 0;
  for (let change = 0; change < changes.length; change = endOf(changes, change)) {
    const [key, start] = [keyAt(changes, change), at];
    while (at < old.length && keyAt(old, at) < key) at = endOf(old, at);
    copy(old, start, at, merged, end);
    const replaced = at;
    if (at < old.length && keyAt(old, at) === key) at = endOf(old, at);
    let same = 0;
    while (replaced + same < at && old[replaced + same] === changes[change + same]) same++;
    check(at > replaced ? replaced + same < at : changes[change + 4] !== 0, "a change changes nothing");
    if (changes[change + 4] !== 0) copy(changes, change, endOf(changes, change), merged, end);
  }
  merged.set(old.subarray(at), end.at);
  return merged.subarray(0, end.at + old.length - at);
}
