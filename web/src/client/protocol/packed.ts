// Packed updates (docs/reference/protocol.md, section 7). Unpacking proves nothing: its result is verified like any other update.

import { concatBytes } from "@noble/hashes/utils.js";
import * as b from "../borsh.ts";
import { isEmpty, stateHash } from "./hashes.ts";
import { Area, ReceiptsProof, type Proof, type Reply, type SceneChange, type Update } from "./layouts.ts";

const SCENES_BYTES_MAX = 4 << 20;
/** Sights that are shorter are packed. */
const LENGTHS = 28;
const [NEW_MASK, PLAIN_ENTRY, END_OF_DELTA, END_OF_WHOLE, LEAN_DELTA, LEAN_WHOLE] = [32, 64, 65, 66, 67, 68];

const Roots = b.struct({ inputs: b.hex(32), receipts: b.hex(32), entities: b.hex(32), scenes: b.hex(32) });

/** One for each connection. Pass every reply through it, in order. */
export class Unpacker {
  #base: Update | null = null;

  unpack(reply: Reply): Exclude<Reply, { type: "packed" }> {
    if (reply.type === "packed") return (this.#base = unpack(this.#base, new b.Reader(reply.bytes)));
    if (reply.type === "update") this.#base = reply;
    return reply;
  }
}

function unpack(base: Update | null, reader: b.Reader): Update {
  b.check(base?.record && base.surroundings, "a packed update has no base");
  const before = base.certificate.header;
  const header = { ...before, tick: before.tick + 1, previous: stateHash(before), ...Roots.read(reader) };
  b.check(Number.isSafeInteger(header.tick), "a number is too large");
  const certificate = { header, signers: b.toHex(b.bytes.read(reader)), signature: b.toHex(reader.take(48)) };
  const receipts = b.option(ReceiptsProof).read(reader);
  let { pages, record } = base.record;
  const length = reader.unsigned(2);
  if (length > 0) {
    const row = new b.Reader(readChanges(reader, length, 1, concatBytes(pages, record)));
    [pages, record] = [row.take(32), row.take(row.left)];
  }
  const entity = { record, pages, proof: readProof(reader, base.record.proof) };
  const [centre, proof] = [Area.read(reader), readProof(reader, base.surroundings.proof)];
  const surroundings = { centre, thinning: 0, scenes: readScenes(reader.take(reader.left)), unseen: [], proof };
  return { type: "update", certificate, receipts, record: entity, surroundings };
}

const isSet = (bits: Uint8Array, at: number) => (((bits[at >> 3] ?? 0) >> (at & 7)) & 1) === 1;

/** A bit for each of `count` items, and then those that differ from `old`, which goes on with zeros. */
function readChanges(reader: b.Reader, count: number, size: number, old: Uint8Array): Uint8Array {
  const [mask, items] = [reader.take(Math.ceil(count / 8)), new Uint8Array(count * size)];
  items.set(old.subarray(0, items.length));
  for (let at = 0; at < count; at++) if (isSet(mask, at)) items.set(reader.take(size), at * size);
  return items;
}

function readProof(reader: b.Reader, old: Proof): Proof {
  const proof: Proof = { present: new Uint8Array(reader.unsigned(1)), hashes: [] };
  const before = new Uint8Array(32 * 8 * proof.present.length);
  for (let at = 0, next = 0; at < 8 * proof.present.length; at++)
    if (isSet(old.present, at)) before.set(old.hashes[next++] ?? [], 32 * at);
  const siblings = readChanges(reader, 8 * proof.present.length, 32, before);
  for (let at = 0; at < 8 * proof.present.length; at++) {
    const sibling = siblings.subarray(32 * at, 32 * at + 32);
    if (isEmpty(sibling)) continue;
    proof.present[at >> 3]! |= 1 << (at & 7);
    proof.hashes.push(sibling);
  }
  return proof;
}

/** A crowd has thousands of entries in each tick, so this reads and writes single bytes and makes no objects. */
function readScenes(bytes: Uint8Array) {
  const scenes: SceneChange[] = [];
  const [models, masks] = [new Uint8Array(32 * LENGTHS), new Int32Array(LENGTHS).fill(-1)];
  let [entries, at, start, end] = [new Uint8Array(2 * bytes.length + 260), 0, 0, 0];
  while (at < bytes.length) {
    b.check(end <= SCENES_BYTES_MAX && scenes.length < 9, "a packed update's scenes are too long");
    if (end + 260 > entries.length) entries = concatBytes(entries, entries) as typeof entries;
    const item = bytes[at++]!;
    if (item === END_OF_DELTA || item === END_OF_WHOLE) {
      scenes.push({ type: item === END_OF_DELTA ? "delta" : "whole", bytes: entries.subarray(start, end) });
      start = end;
    } else if ((item === LEAN_DELTA || item === LEAN_WHOLE) && start === end) {
      const reader = new b.Reader(bytes.subarray(at));
      scenes.push({ type: item === LEAN_DELTA ? "lean_delta" : "lean_whole", bytes: b.bytes.read(reader) });
      at = bytes.length - reader.left;
    } else if (item === PLAIN_ENTRY) {
      for (let left = 5 + (bytes[at + 4] ?? 0); left > 0; left--) entries[end++] = bytes[at++]!;
    } else {
      const length = item & ~NEW_MASK;
      b.check(length < LENGTHS, "a packed scene has an unknown item");
      if (item & NEW_MASK) {
        masks[length] = 0;
        for (let shift = 0; shift < 5 + length; shift += 8) masks[length]! |= bytes[at++]! << shift;
      }
      for (let column = 0, mask = masks[length]!, model = 32 * length; column < 5 + length; column++, model++) {
        if (column === 4) models[model] = length;
        else if ((mask >> column) & 1) models[model] = bytes[at++]!;
        entries[end++] = models[model]!;
      }
    }
  }
  b.check(start === end, "the bytes end too soon");
  return scenes;
}
