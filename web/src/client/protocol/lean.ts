// Lean scenes (docs/reference/protocol.md, section 7). Expanding proves nothing: its result is verified like any other delta.

import { check } from "../borsh.ts";
import { eachEntry, ID_BITS, keyOf } from "./trie.ts";

const ENTRY_HEAD = 5;
const ENTRIES_BYTES_MAX = 1 << 20;
const [GUESS_ZERO, GUESS_OLD, GUESS_CHANGE] = [0, 1, 2];
const MALFORMED = "a lean scene is malformed";

type Leaves = readonly { bytes: Uint8Array }[];

/** Reads numbers, highest bit first. */
class Bits {
  #at = 0;

  constructor(readonly bytes: Uint8Array) {}

  get isSpent(): boolean {
    return (this.#at + 7) >> 3 === this.bytes.length;
  }

  /** The next 25 bits or more, with zeros beyond the end. */
  #peek(): number {
    const { bytes } = this;
    let word = 0;
    for (let at = this.#at >> 3, end = at + 4; at < end; at++)
      word = (word << 8) | (at < bytes.length ? bytes[at]! : 0);
    return word << (this.#at & 7);
  }

  #skip(count: number): void {
    check((this.#at += count) <= 8 * this.bytes.length, MALFORMED);
  }

  take(count: number): number {
    const value = count && this.#peek() >>> (32 - count);
    this.#skip(count);
    return value;
  }

  #length(): number {
    const length = this.take(5);
    check(length <= ID_BITS, MALFORMED);
    return length;
  }

  number(): number {
    return this.take(this.#length());
  }

  series(count: number): { values: Int32Array; hasHigh: boolean } {
    const [lowBits, hasHigh, values] = [this.#length(), this.take(1) === 1, new Int32Array(count)];
    for (let at = 0; lowBits > 0 && at < count; at++) values[at] = this.take(lowBits);
    for (let at = 0; hasHigh && at < count; at++) {
      let [high, zeros] = [0, 0];
      for (; (zeros = Math.clz32(this.#peek())) >= 24; high += 24) this.#skip(24);
      this.#skip(zeros + 1);
      check((high + zeros) >> (ID_BITS - lowBits) === 0, MALFORMED);
      values[at]! |= (high + zeros) << lowBits;
    }
    return { values, hasHigh };
  }
}

/** The held entries, by their place. A crowd has thousands, so this makes no object for each. */
class Held {
  readonly keys: number[] = [];
  readonly leaves: Uint8Array[] = [];
  /** Of each one's length in its leaf, which its sight follows. */
  readonly starts: number[] = [];

  constructor(leaves: Leaves) {
    for (const { bytes: leaf } of leaves)
      eachEntry(leaf, (key, start) => (this.keys.push(key), this.leaves.push(leaf), this.starts.push(start - 1)));
  }

  /** The first bytes of these entries from their length on, column after column. */
  copyColumns(places: number[], width: number, columns: Uint8Array): void {
    places.forEach((place, row) => {
      const leaf = this.leaves[place]!;
      const start = this.starts[place]!;
      const last = Math.min(width, leaf[start]!);
      for (let column = 0; column <= last; column++) columns[column * places.length + row] = leaf[start + column]!;
    });
  }
}

/** The delta that `lean` stands for, if the scene that it applies to has these leaves. */
export function expand(leaves: Leaves, lean: Uint8Array): Uint8Array {
  const [bits, held, tables] = [new Bits(lean), new Held(leaves), [] as Table[]];
  let room = ENTRIES_BYTES_MAX;
  for (let count; (count = bits.number()) > 0; room -= tables.at(-1)!.bytes)
    tables.push(readTable(bits, held, count, room));
  check(bits.isSpent, MALFORMED);

  const owners = tables.flatMap((table) => table.keys.map(() => table));
  const rows = tables.flatMap((table) => table.keys.map((_, row) => row));
  // A key and a row's place fit in one float, and a typed array sorts without calling back.
  const order = new Float64Array(rows.length).map((_, at) => owners[at]!.keys[rows[at]!]! * 2 ** 20 + at).sort();
  const delta = new Uint8Array(ENTRIES_BYTES_MAX - room);
  let end = 0;
  for (const item of order) {
    const at = item - Math.floor(item / 2 ** 20) * 2 ** 20;
    const { keys, columns, tails } = owners[at]!;
    const row = rows[at]!;
    for (let shift = 0; shift < 32; shift += 8) delta[end++] = keys[row]! >>> shift;
    for (let cell = row; cell < columns.length; cell += keys.length) delta[end++] = columns[cell]!;
    const tail = tails[row];
    if (tail) (delta.set(tail, end), (end += tail.length));
  }
  return delta;
}

interface Table {
  keys: number[];
  /** The sights' lengths, and then each of their first bytes. */
  columns: Uint8Array;
  /** By row, for the sights that are longer than the columns. */
  tails: (Uint8Array | undefined)[];
  /** Of its entries. */
  bytes: number;
}

function readTable(bits: Bits, held: Held, count: number, room: number): Table {
  const checkRoom = (bytes: number) => check(bytes <= room, "a lean scene is too long");
  checkRoom(count * ENTRY_HEAD);
  const part = bits.take(1) ? null : bits.take(8);
  const names = [bits.number()];
  for (const gap of bits.series(count - 1).values) names.push(names.at(-1)! + gap + 1);
  check(names.at(-1)! < (part === null ? held.keys.length : 2 ** ID_BITS), MALFORMED);
  const keys = names.map((name) => (part === null ? held.keys[name]! : keyOf(name, part)));

  const width = bits.take(5);
  checkRoom(count * (ENTRY_HEAD + width));
  const old = new Uint8Array(count * (1 + width));
  if (part === null) held.copyColumns(names, width, old);
  const columns = old.slice();
  for (let column = 0; column <= width; column++) if (bits.take(1)) readColumn(bits, column, count, old, columns);

  const lengths = columns.subarray(0, count);
  const bytes = lengths.reduce((sum, length) => sum + length, count * ENTRY_HEAD);
  checkRoom(bytes);
  check(
    lengths.every((length) => length >= width),
    MALFORMED,
  );
  return { keys, columns, tails: bytes > count * (ENTRY_HEAD + width) ? readTails(bits, lengths, width) : [], bytes };
}

function readColumn(bits: Bits, column: number, count: number, old: Uint8Array, columns: Uint8Array): void {
  const kind = bits.take(2);
  const earlier = kind >= GUESS_CHANGE ? bits.take(5) : -1;
  check(earlier < column, MALFORMED);
  const [base, { values, hasHigh }] = [bits.take(8), bits.series(count)];
  for (let row = 0, cell = column * count, other = earlier * count; row < count; row++, cell++, other++) {
    let guess = kind === GUESS_ZERO ? 0 : kind === GUESS_OLD ? old[cell]! : columns[other]! - old[other]!;
    if (kind > GUESS_CHANGE) guess = -guess;
    const value = values[row]!;
    columns[cell] = guess + base + (hasHigh ? (value >> 1) ^ -(value & 1) : value);
  }
}

function readTails(bits: Bits, sightLengths: Uint8Array, width: number): (Uint8Array | undefined)[] {
  const lengths = Array.from(sightLengths, (length) => length - width);
  const longer = lengths.filter((length) => length > 0);
  const repeats = bits.series(longer.length).values;
  const alphabet = new Uint8Array(bits.take(8)).map(() => bits.take(8));
  const ranks = bits.series(longer.reduce((sum, length, at) => sum + (repeats[at] ? 0 : length), 0)).values;
  const letters = new Uint8Array(ranks.length);
  ranks.forEach((rank, at) => {
    check(rank < (alphabet.length || 256), MALFORMED);
    letters[at] = alphabet.length > 0 ? alphabet[rank]! : rank;
  });
  const spelled: Uint8Array[] = [];
  let [next, end] = [0, 0];
  return lengths.map((length) => {
    if (length === 0) return undefined;
    const repeat = repeats[next++]! || spelled.push(letters.subarray(end, (end += length)));
    check(spelled[repeat - 1]?.length === length, MALFORMED);
    return spelled[repeat - 1];
  });
}
