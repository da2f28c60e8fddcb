// Borsh (docs/reference/protocol.md, section 1) as values that can be combined, so that a layout reads like its specification
// and its TypeScript type follows from it.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

export { bytesToHex as toHex, hexToBytes as fromHex };

/** Bytes as lower-case hex, which can be compared with `===`. */
export type Hex = string;

/** What a witness sent is malformed or does not check out. */
export class Lie extends Error {
  override name = "Lie";
}

export function check(holds: unknown, otherwise: string): asserts holds {
  if (!holds) throw new Lie(otherwise);
}

export class Reader {
  #at = 0;
  constructor(readonly bytes: Uint8Array) {}

  get left(): number {
    return this.bytes.length - this.#at;
  }

  /** The next byte, which stays unread. */
  peek(): number | undefined {
    return this.bytes[this.#at];
  }

  take(length: number): Uint8Array {
    check(length <= this.left, "the bytes end too soon");
    return this.bytes.subarray(this.#at, (this.#at += length));
  }

  unsigned(length: number): number {
    check(length <= this.left, "the bytes end too soon");
    let value = 0;
    for (let i = length - 1; i >= 0; i--) value = value * 256 + this.bytes[this.#at + i]!;
    this.#at += length;
    return value;
  }
}

export interface Decoder<T> {
  read(reader: Reader): T;
}

export interface Codec<T> extends Decoder<T> {
  write(value: T, out: number[]): void;
}

export type Of<C> = C extends Codec<infer T> ? T : never;

export function encode<T>(codec: Codec<T>, value: T): Uint8Array<ArrayBuffer> {
  const out: number[] = [];
  codec.write(value, out);
  return Uint8Array.from(out);
}

export function decode<T>(codec: Decoder<T>, bytes: Uint8Array): T {
  const reader = new Reader(bytes);
  const value = codec.read(reader);
  check(reader.left === 0, "bytes follow the value");
  return value;
}

/** Presents a codec's values in another form. */
export function mapped<A, B>(codec: Codec<A>, to: (value: A) => B, from: (value: B) => A): Codec<B> {
  return { read: (reader) => to(codec.read(reader)), write: (value, out) => codec.write(from(value), out) };
}

function unsigned(length: number): Codec<number> {
  return {
    read(reader) {
      const value = reader.unsigned(length);
      check(Number.isSafeInteger(value), "a number is too large");
      return value;
    },
    write(value, out) {
      if (!Number.isSafeInteger(value) || value < 0 || value >= 256 ** length) {
        throw new RangeError(`${value} is no u${8 * length}`);
      }
      for (let i = 0; i < length; i++) out.push(Math.floor(value / 256 ** i) % 256);
    },
  };
}

export const u8 = unsigned(1);
export const u16 = unsigned(2);
export const u32 = unsigned(4);
/** For ticks, times and amounts, which stay below 2^53. Anything larger is refused, never rounded. */
export const u64 = unsigned(8);
/** For numbers that someone may choose freely: seeds and sequence numbers. */
export const bigU64: Codec<bigint> = {
  read: (reader) => BigInt(reader.unsigned(4)) | (BigInt(reader.unsigned(4)) << 32n),
  write(value, out) {
    u32.write(Number(value & 0xffffffffn), out);
    u32.write(Number(value >> 32n), out);
  },
};

function signed(length: number): Codec<number> {
  const half = 256 ** length / 2;
  return mapped(
    unsigned(length),
    (bits) => (bits < half ? bits : bits - 2 * half),
    (value) => {
      if (value < -half || value >= half) throw new RangeError(`${value} is no i${8 * length}`);
      return value < 0 ? value + 2 * half : value;
    },
  );
}

export const i8 = signed(1);
export const i16 = signed(2);
export const i32 = signed(4);

/** An enum without fields. */
export function oneOf<const T>([...values]: readonly T[], tags = values.map((_, at) => at)): Codec<T> {
  return mapped(
    u8,
    (tag) => {
      check(tags.includes(tag), `unknown tag ${tag}`);
      return values[tags.indexOf(tag)]!;
    },
    (value) => {
      if (!values.includes(value)) throw new RangeError(`${String(value)} is none of ${values.join(", ")}`);
      return tags[values.indexOf(value)]!;
    },
  );
}

export const bool = oneOf<boolean>([false, true]);

export function fixed(length: number): Codec<Uint8Array> {
  return {
    read: (reader) => reader.take(length),
    write(value, out) {
      if (value.length !== length) throw new RangeError(`${value.length} bytes where ${length} belong`);
      for (const byte of value) out.push(byte);
    },
  };
}

export const hex = (length: number): Codec<Hex> => mapped(fixed(length), bytesToHex, hexToBytes);

/** Bytes after their length. */
export const sized = (length: Codec<number>): Codec<Uint8Array> => ({
  read: (reader) => reader.take(length.read(reader)),
  write(value, out) {
    length.write(value.length, out);
    fixed(value.length).write(value, out);
  },
});

export const bytes = sized(u32);

/** All the bytes that are left, without a length. */
export const rest: Codec<Uint8Array> = {
  read: (reader) => reader.take(reader.left),
  write: (value, out) => fixed(value.length).write(value, out),
};

const utf8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
export const toUtf8 = (text: string) => new TextEncoder().encode(text);

export const string = mapped(
  bytes,
  (raw) => {
    try {
      return utf8.decode(raw);
    } catch {
      throw new Lie("a text is not UTF-8");
    }
  },
  toUtf8,
);

export function list<T>(item: Codec<T>, length = u32): Codec<T[]> {
  return {
    read(reader) {
      // Grown item by item, so a false count runs out of bytes before it costs memory.
      const items: T[] = [];
      for (let count = length.read(reader); count > 0; count--) items.push(item.read(reader));
      return items;
    },
    write(items, out) {
      length.write(items.length, out);
      for (const value of items) item.write(value, out);
    },
  };
}

/** A fixed number of items, without a count. */
export function array<T>(item: Codec<T>, length: number): Codec<T[]> {
  return {
    read: (reader) => Array.from({ length }, () => item.read(reader)),
    write(items, out) {
      if (items.length !== length) throw new RangeError(`${items.length} items where ${length} belong`);
      for (const value of items) item.write(value, out);
    },
  };
}

export function option<T>(item: Codec<T>): Codec<T | null> {
  return {
    read: (reader) => (bool.read(reader) ? item.read(reader) : null),
    write(value, out) {
      bool.write(value !== null, out);
      if (value !== null) item.write(value, out);
    },
  };
}

type Fields = Record<string, Codec<any>>;
type Struct<F extends Fields> = { [Name in keyof F]: Of<F[Name]> };
type Union<V extends Record<string, Fields>> = { [Name in keyof V]: { type: Name } & Struct<V[Name]> }[keyof V];

export function struct<F extends Fields>(fields: F): Codec<Struct<F>> {
  const entries = Object.entries(fields);
  return {
    read(reader) {
      const value: Record<string, unknown> = {};
      for (const [name, codec] of entries) value[name] = codec.read(reader);
      return value as Struct<F>;
    },
    write(value, out) {
      for (const [name, codec] of entries) {
        try {
          if (value[name] === undefined) throw new TypeError("it is missing");
          codec.write(value[name], out);
        } catch (error) {
          (error as Error).message = `${name}: ${(error as Error).message}`;
          throw error;
        }
      }
    },
  };
}

/** An enum with fields, with these `tags` or else tagged in the order given. Its values are `{ type, ...fields }`. */
export function union<V extends Record<string, Fields>>(variants: V, tags?: Record<keyof V, number>): Codec<Union<V>> {
  const tag = oneOf(Object.keys(variants), tags && Object.keys(variants).map((name) => tags[name]!));
  const bodies = new Map(Object.entries(variants).map(([name, fields]) => [name, struct(fields)]));
  return {
    read(reader) {
      const type = tag.read(reader);
      return { type, ...bodies.get(type)!.read(reader) } as Union<V>;
    },
    write(value, out) {
      tag.write(value.type as string, out);
      bodies.get(value.type as string)!.write(value, out);
    },
  };
}
