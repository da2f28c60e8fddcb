// Local storage, which all worlds that are played from one address share.
//
// A link can lead to a forged world, with hand-overs of any length, so a write that does not fit takes the room of
// other worlds' chains. Each such chain leaves a digest behind, and its world opens again only once a witness has given
// that same chain back. So no link can send the page back to an earlier committee.

import { sha256 } from "@noble/hashes/sha2.js";
import { decode, fromHex, toHex } from "../client/borsh.ts";
import type { Hex } from "../client/index.ts";
import { Handover } from "../client/protocol/layouts.ts";

export interface ChainDigest {
  length: number;
  hash: Hex;
}

/** What this browser keeps for one world, besides its keys and its pending actions. */
export interface Saved {
  /** In hex, oldest first. */
  handovers: Hex[];
  /** The longest chain that had to give up its room. */
  evicted?: ChainDigest;
  /** Which of the keyring's keys is in use. */
  citizen?: number;
  secret?: Hex;
  /** Earlier versions of the page kept their other keys in these two. */
  successor?: Hex;
  former?: { citizen: number; secret: Hex }[];
  /** The public keys of which the player has saved a copy. */
  backedUpKeys?: Hex[];
  /** Those of them that were copied after they had ended. */
  backedUpPastKeys?: Hex[];
  /** Earlier versions of the page noted only the last key that was saved. */
  backedUp?: Hex;
  /** The public keys of the passkeys that were made or used here. */
  passkeys?: Hex[];
  /** Those of them that gave their secret back. */
  checkedPasskeys?: Hex[];
  /** The newest tick in which this browser has seen a change of keys apply. */
  keysChangedAt?: number;
  /** The tips that the player has followed or put away. */
  lessons: string[];
  /** Citizens whose speech is hidden. */
  muted: number[];
  /** Citizens whose lines are never folded. */
  unfolded?: number[];
}

/** What this browser keeps of each citizen that it has played, and forgets with that citizen's keys. */
export const NOTES = ["letters", "guardians", "approved", "owners", "hidden"] as const;

/** Of the changes alone, since different certificates can prove the same change. */
export function digestOf(handovers: Hex[]): ChainDigest {
  const hash = sha256.create();
  for (const hex of handovers) hash.update(sha256(decode(Handover, fromHex(hex)).entity.record));
  return { length: handovers.length, hash: toHex(hash.digest()) };
}

export const read = <T>(name: string): T | null => JSON.parse(localStorage.getItem(name) ?? "null");

export const namesUnder = (prefix: string): string[] =>
  Object.keys(localStorage)
    .filter((name) => name.startsWith(prefix))
    .sort();

/** Throws if there is no room, even without the chains of all worlds but this one. */
export function write(world: Hex, name: string, value: unknown): void {
  for (;;) {
    try {
      return localStorage.setItem(name, JSON.stringify(value));
    } catch (error) {
      if (!evictLongestChain(world)) throw error;
    }
  }
}

function evictLongestChain(spared: Hex): boolean {
  const [longest] = Object.entries<string>(localStorage)
    .filter(([name]) => /^hollowmere:[0-9a-f]{64}$/.test(name) && name !== `hollowmere:${spared}`)
    .sort(([, one], [, other]) => other.length - one.length)
    .map(([name, value]) => ({ name, saved: JSON.parse(value) as Partial<Saved> }))
    .filter(({ saved }) => saved.handovers?.length);
  if (!longest) return false;
  const { name, saved } = longest;
  const digest = digestOf(saved.handovers!);
  const evicted = saved.evicted && saved.evicted.length >= digest.length ? saved.evicted : digest;
  localStorage.setItem(name, JSON.stringify({ ...saved, handovers: [], evicted }));
  return true;
}
