// What a caller is handed is its own copy, or frozen. No edit of it may reach what later ticks are checked against.

import { decode, type Decoder } from "./borsh.ts";
import { savable } from "./json.ts";

/** For what lasts as long as a world or a client. It must hold no bytes, which cannot be frozen. */
export function frozen<T>(value: T): T {
  if (typeof value === "object" && value !== null) Object.values(Object.freeze(value)).forEach(frozen);
  return value;
}

/** Decoded bytes are views of their source, so this gives them one of their own. */
export const decodeCopy = <T>(codec: Decoder<T>, bytes: Uint8Array): T => savable(decode(codec, new Uint8Array(bytes)));

/**
 * Each call of the result gives a value of its own. One that is wanted a second time is kept and copied from then on,
 * which is quicker than making it. Without `copy`, that is done only for plain data.
 */
export function copier<T>(make: () => T, copy?: (value: T) => T): () => T {
  let [calls, kept] = [0, undefined as T | undefined];
  return () => {
    if (++calls === 2) {
      const value = make();
      if (!copy && !isPlain(value, make())) return value;
      kept = value;
    }
    return kept === undefined ? make() : (copy ?? copyOf)(kept);
  };
}

/** `twin` was made in the same way. What both share is a game's own constant, which it may compare with `===`. */
function isPlain(value: any, twin: any): boolean {
  if (typeof value !== "object" || value === null) return true;
  const isData = Array.isArray(value) || Object.getPrototypeOf(value) === Object.prototype;
  if (!isData || value === twin || "toJSON" in value) return false;
  return Object.keys(value).every((name) => isPlain(value[name], twin?.[name]));
}

/** Of plain objects and arrays. Many times quicker than `structuredClone`. */
export function copyOf<T>(value: T): T {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map(copyOf) as T;
  const copy = { ...value };
  for (const name in copy) if (typeof copy[name] === "object") copy[name] = copyOf(copy[name]);
  return copy;
}
