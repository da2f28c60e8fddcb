// A scene's entries as a persistent hash trie (docs/protocol.md, section 5). A change copies and hashes only its leaf
// and the path above.

import { concatBytes } from "@noble/hashes/utils.js";
import { check } from "../borsh.ts";
import { EMPTY, leafHash, splitHash } from "./hashes.ts";

const ENTRY_HEAD = 5;
const LEAF_BYTES_MAX = 1024;
export const ID_BITS = 24;

export const entityOf = (key: number) => key >>> 8;
export const isFixture = (key: number) => (key & 128) !== 0;
export const isCitizen = (key: number) => (key & 255) === 0;
export const sideOf = (entity: number, depth: number) => (entity >>> depth) & 1;

/** Citizens come before fixtures. Then ids are compared from their lowest bit up, and then parts. */
export function precedes(key: number, other: number): boolean {
  const differing = key ^ other;
  if (isFixture(differing)) return isFixture(other);
  const ids = differing & ~255;
  return ids === 0 ? key < other : (other & ids & -ids) !== 0;
}

const keyAt = (bytes: Uint8Array, at: number) =>
  (bytes[at]! | (bytes[at + 1]! << 8) | (bytes[at + 2]! << 16) | (bytes[at + 3]! << 24)) >>> 0;
const endOf = (bytes: Uint8Array, at: number) => at + ENTRY_HEAD + (bytes[at + 4] ?? 0);

export interface Entry {
  readonly key: number;
  /** With the key and the length. */
  readonly bytes: Uint8Array;
}

export const sightOf = ({ bytes }: Entry) => bytes.subarray(ENTRY_HEAD);

/** Refuses any that are out of shape. */
export function entriesOf(bytes: Uint8Array): Entry[] {
  const entries: Entry[] = [];
  for (let at = 0; at < bytes.length; at = endOf(bytes, at)) {
    check(endOf(bytes, at) <= bytes.length, "a scene ends in the middle of an entry");
    const [key, last] = [keyAt(bytes, at), entries.at(-1)];
    check(!last || precedes(last.key, key), "a scene's entries are out of order");
    entries.push({ key, bytes: bytes.subarray(at, endOf(bytes, at)) });
  }
  return entries;
}

/** What a parent's hash covers of each child. */
export interface Summary {
  readonly hash: Uint8Array;
  /** Of citizens. */
  readonly count: number;
}

export interface Leaf extends Summary {
  readonly length: number;
  readonly bytes: Uint8Array;
}

export type Trie = Leaf | (Summary & { readonly length: number; readonly children: readonly [Trie, Trie] });

export const NO_TRIE: Trie = { hash: EMPTY, count: 0, length: 0, bytes: new Uint8Array() };

export const splitOf = (left: Summary, right: Summary): Summary => ({
  hash: splitHash(left, right),
  count: left.count + right.count,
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
  if (bytes.length <= LEAF_BYTES_MAX || depth === ID_BITS) {
    let count = 0;
    for (let at = 0; at < bytes.length; at = endOf(bytes, at)) if (isCitizen(keyAt(bytes, at))) count++;
    // A copy, so that a leaf keeps no larger buffer alive.
    return { hash: leafHash(bytes), count, length: bytes.length, bytes: bytes.slice() };
  }
  let at = 0;
  while (at < bytes.length && sideOf(entityOf(keyAt(bytes, at)), depth) === 0) at = endOf(bytes, at);
  return join(build(bytes.subarray(0, at), depth + 1), build(bytes.subarray(at), depth + 1), depth);
}

function join(left: Trie, right: Trie, depth: number): Trie {
  const length = left.length + right.length;
  if (length > LEAF_BYTES_MAX) return { ...splitOf(left, right), length, children: [left, right] };
  return build(concatBytes((left as Leaf).bytes, (right as Leaf).bytes), depth);
}

/** `changes` are in order, and belong under this node. */
export function apply(trie: Trie, depth: number, changes: Entry[]): Trie {
  if (changes.length === 0) return trie;
  if ("bytes" in trie) return build(merge(trie.bytes, changes), depth);
  const child = (side: 0 | 1) =>
    apply(
      trie.children[side],
      depth + 1,
      changes.filter(({ key }) => sideOf(entityOf(key), depth) === side),
    );
  return join(child(0), child(1), depth);
}

function merge(old: Uint8Array, changes: Entry[]): Uint8Array {
  const merged = new Uint8Array(changes.reduce((length, { bytes }) => length + bytes.length, old.length));
  let [at, length] = [0, 0];
  const add = (bytes: Uint8Array) => {
    merged.set(bytes, length);
    length += bytes.length;
  };
  for (const { key, bytes } of changes) {
    const start = at;
    while (at < old.length && precedes(keyAt(old, at), key)) at = endOf(old, at);
    add(old.subarray(start, at));
    if (at < old.length && keyAt(old, at) === key) at = endOf(old, at);
    if (bytes.length > ENTRY_HEAD) add(bytes);
  }
  add(old.subarray(at));
  return merged.subarray(0, length);
}
