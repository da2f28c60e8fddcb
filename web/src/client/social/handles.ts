// Which texts are handles, which look alike, and where the directory lists them (docs/reference/social.md).

import { bigU64, encode, toHex, toUtf8, type Hex } from "../borsh.ts";
import type { FoundingRecord } from "../protocol/layouts.ts";
import { addedSlotsMax, IDS_MAX } from "../protocol/seats.ts";

export const HANDLE_RULE = "A handle has 3 to 20 of the characters a to z, 0 to 9 and _, and begins with a letter.";

const DIRECTORY_IDS = 2 ** 16;

// prettier-ignore
const LOOKS: Record<string, string> = {
  _: "", d: "cl", i: "l", m: "rn", q: "g", u: "v", w: "vv",
  0: "o", 1: "l", 2: "z", 3: "e", 4: "a", 5: "s", 6: "b", 7: "t", 8: "b", 9: "g",
};

/** The handle that a person means by typing, say, ` @Ada`. Null if there can be no such handle. */
export const toHandle = (text: string): string | null =>
  /^@?([a-zA-Z]\w{2,19})$/.exec(text.trim())?.[1]!.toLowerCase() ?? null;

/** The same for handles that a reader could take for each other. Only one citizen can have each look. */
export const lookOfHandle = (handle: string): string => [...handle].map((it) => LOOKS[it] ?? it).join("");

/** The first id of a directory that lies just below the slots that votes can add. Null unless that is above `idsUsed`. */
export function directoryBelowSlots(world: FoundingRecord["world"], idsUsed: number): number | null {
  const first = IDS_MAX - addedSlotsMax(world) - DIRECTORY_IDS;
  return first > idsUsed ? first : null;
}

/** The entity that lists this handle or its look-alike, and the mark under which it does. */
export function placeOf(directory: number, handle: string): { id: number; mark: Hex } {
  const step = (mark: bigint, byte: number) => BigInt.asUintN(64, (mark ^ BigInt(byte)) * 0x100000001b3n);
  const mark = toUtf8(lookOfHandle(handle)).reduce(step, 0xcbf29ce484222325n);
  const folded = (mark ^ (mark >> 16n) ^ (mark >> 32n) ^ (mark >> 48n)) & 0xffffn;
  return { id: directory + Number(folded), mark: toHex(encode(bigU64, mark)) };
}
