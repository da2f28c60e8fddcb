// Keys, actions and their fate (docs/reference/protocol.md, section 6).

import { ed25519 } from "@noble/curves/ed25519.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { check, encode, fromHex, toHex, toUtf8, type Hex } from "../borsh.ts";
import type { Certified, Founding } from "./founding.ts";
import { actionId, stateHash } from "./hashes.ts";
import { ActionBody, type Action, type FateProof, type Receipt } from "./layouts.ts";
import { verifyReceipts } from "./proofs.ts";
import { IDS_MAX } from "./seats.ts";

export const LIFE_TICKS = 100;
export const VERB_BYTES_MAX = 256;

export const signedBytes = (world: Hex, body: ActionBody) =>
  concatBytes(Uint8Array.of(0x31), toUtf8("hollowmere/action"), fromHex(world), encode(ActionBody, body));

export class Key {
  readonly public: Hex;

  /** A new key, or the one with this 32-byte Ed25519 seed. */
  constructor(readonly secret: Hex = toHex(ed25519.utils.randomSecretKey())) {
    this.public = toHex(ed25519.getPublicKey(fromHex(secret)));
  }

  sign(world: Hex, fields: Omit<ActionBody, "world" | "key">): Action {
    const body = { ...fields, world: world.slice(0, 8), key: this.public };
    return { body, signature: ed25519.sign(signedBytes(world, body), fromHex(this.secret)) };
  }
}

export function isValid(world: Hex, { body, signature }: Action): boolean {
  if (body.verb.length > VERB_BYTES_MAX || !world.startsWith(body.world)) return false;
  return ed25519.verify(signature, signedBytes(world, body), fromHex(body.key), { zip215: true });
}

export type Fate = { type: "applied"; outcome: Uint8Array } | { type: "displaced" } | { type: "expired" };

/** The fate that this tick gives the action, provided that no earlier tick of its life gave it one. */
export function fateIn(tick: number, receipts: Receipt[], body: ActionBody, id = actionId(body)): Fate | null {
  if (tick < body.expiry - LIFE_TICKS || tick > body.expiry) return null;
  const own = receipts.find((receipt) => receipt.action === id);
  if (own) return { type: "applied", outcome: own.outcome };
  // A seat's key numbers each kind of action apart, so under its ids a used number proves nothing.
  if (body.citizen < IDS_MAX && receipts.some(({ key, sequence }) => key === body.key && sequence === body.sequence))
    return { type: "displaced" };
  return tick === body.expiry ? { type: "expired" } : null;
}

export function verifyFate(
  founding: Founding,
  body: ActionBody,
  { certificate, ticks }: FateProof,
): { fate: Fate; tick: number; certified: Certified } {
  const certified = founding.verify(certificate);
  check(ticks.length > 0, "the proof has no ticks");
  let vouched = certified.stateHash;
  for (const { header, receipts } of ticks.toReversed()) {
    check(stateHash(header) === vouched, "the headers do not lead to the certificate");
    verifyReceipts(header, body.citizen, receipts);
    vouched = header.previous;
  }

  const lifeBegins = Math.min(Math.max(body.expiry - LIFE_TICKS, 1), body.expiry);
  const decisive = ticks
    .map(({ header, receipts }) => ({ tick: header.tick, fate: fateIn(header.tick, receipts.receipts, body) }))
    .find(({ fate }) => fate);
  check(decisive?.fate, "the proof does not settle the action");
  check(decisive.fate.type !== "expired" || ticks[0]!.header.tick <= lifeBegins, "the proof skips ticks");
  return { fate: decisive.fate, tick: decisive.tick, certified };
}
