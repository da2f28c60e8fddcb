// What a caller is handed is its own copy, or frozen. No edit of it may reach what later ticks are checked against.

import { decode, type Decoder } from "./borsh.ts";

/** For what lasts as long as a world or a client. It must hold no bytes, which cannot be frozen. */
export function frozen<T>(value: T): T {
  if (typeof value === "object" && value !== null) Object.values(Object.freeze(value)).forEach(frozen);
  return value;
}

/** Decoded bytes are views of their source, so this gives them one of their own. */
export const decodeCopy = <T>(codec: Decoder<T>, bytes: Uint8Array): T => decode(codec, new Uint8Array(bytes));

/**
 * Each call of the result gives a value of its own. One that is wanted a second time is kept and copied from then on,
 * which is quicker than making it. Only a game's own classes cannot be copied, and are made each time.
 */
export function copier<T>(make: () => T, copy: (value: T) => T): () => T {
  let [calls, kept] = [0, undefined as T | undefined];
  return () => {
    if (kept !== undefined) return copy(kept);
    const value = make();
    return ++calls === 2 && isPlain(value) ? copy((kept = value)) : value;
  };
}

function isPlain(value: unknown): boolean {
  if (typeof value !== "object" || value === null) return typeof value !== "function";
  if (Array.isArray(value)) return value.every(isPlain);
  return Object.getPrototypeOf(value) === Object.prototype && Object.values(value).every(isPlain);
}

/** Of plain objects and arrays. Many times quicker than `structuredClone`. */
export function copyOf<T>(value: T): T {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map(copyOf) as T;
  const copy = { ...value };
  for (const name in copy) if (typeof copy[name] === "object") copy[name] = copyOf(copy[name]);
  return copy;
}
