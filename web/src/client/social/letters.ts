// Encrypts a letter so that only its recipient's keys can read it (docs/reference/social.md, "Letters").

import { chacha20poly1305 } from "@noble/ciphers/chacha.js";
import { ed25519, x25519 } from "@noble/curves/ed25519.js";
import { concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { encode, fixed, fromHex, hex, struct, toUtf8, u32, type Hex } from "../borsh.ts";
import { keyed } from "../protocol/hashes.ts";

const SEALED_BYTES_MAX = 247;
const [SECRET_BYTES, TAG_BYTES, HEAD_BYTES] = [16, 16, 33];
/** Each key encrypts one text. */
const NONCE = new Uint8Array(12);

const Context = struct({ world: hex(32), from: u32, to: u32, key: fixed(32) });
const [wrapHash, keyHash] = [keyed("letter-wrap"), keyed("letter")];

/** Whose letter this is. A copy that another citizen posts does not open. */
export interface Address {
  world: Hex;
  from: number;
  to: number;
}

export const textBytesMax = (readerCount: number): number =>
  SEALED_BYTES_MAX - HEAD_BYTES - TAG_BYTES - SECRET_BYTES * readerCount;

/** The rules cannot look into a letter, so its reader keeps out what could steer a terminal. */
const isPlain = (text: string) => text !== "" && !/(?!\n)\p{Cc}/u.test(text);

/** Wraps a secret, or unwraps it. */
function mask(secret: Uint8Array, context: Uint8Array, shared: Uint8Array, reader: Uint8Array): Uint8Array {
  const pad = wrapHash(concatBytes(context, shared, reader));
  return secret.map((byte, at) => byte ^ pad[at]!);
}

const cipherOf = (context: Uint8Array, secret: Uint8Array, head: Uint8Array) =>
  chacha20poly1305(keyHash(concatBytes(context, secret)), NONCE, head);

/** The libraries throw on bytes that are no key, on a key of small order, and on a wrong tag. */
function orNothing<T>(work: () => T): T[] {
  try {
    return [work()];
  } catch {
    return [];
  }
}

/** Only a test vector gives the last two. */
export function seal(
  address: Address,
  readers: Hex[],
  text: string,
  scalar: Uint8Array = randomBytes(32),
  secret: Uint8Array = randomBytes(SECRET_BYTES),
): Uint8Array {
  const [bytes, bytesMax] = [toUtf8(text), textBytesMax(readers.length)];
  if (bytes.length > bytesMax || !isPlain(text))
    throw new RangeError(
      `A letter to this citizen has 1 to ${bytesMax} bytes, with no control character but line breaks.`,
    );
  const key = x25519.getPublicKey(scalar);
  const context = encode(Context, { ...address, key });
  const wrapFor = (reader: Uint8Array) => mask(secret, context, x25519.getSharedSecret(scalar, reader), reader);
  const wraps = readers.flatMap((reader) => orNothing(() => wrapFor(ed25519.utils.toMontgomery(fromHex(reader)))));
  if (wraps.length === 0) throw new RangeError("This citizen has no key that could read a letter.");
  const head = concatBytes(Uint8Array.of(wraps.length), key, ...wraps);
  return concatBytes(head, cipherOf(context, secret, head).encrypt(bytes));
}

/** Null unless the letter was sealed at this address for the key with this Ed25519 `seed`, and holds plain text. */
export function open(address: Address, seed: Hex, sealed: Uint8Array): string | null {
  const [key, headBytes] = [sealed.subarray(1, HEAD_BYTES), HEAD_BYTES + SECRET_BYTES * (sealed[0] ?? 0)];
  if (sealed.length < headBytes + TAG_BYTES) return null;
  const [head, body] = [sealed.subarray(0, headBytes), sealed.subarray(headBytes)];
  const [context, scalar] = [encode(Context, { ...address, key }), ed25519.utils.toMontgomerySecret(fromHex(seed))];
  const [shared] = orNothing(() => x25519.getSharedSecret(scalar, key));
  const reader = x25519.getPublicKey(scalar);
  for (let at = HEAD_BYTES; shared && at < headBytes; at += SECRET_BYTES) {
    const cipher = cipherOf(context, mask(head.subarray(at, at + SECRET_BYTES), context, shared, reader), head);
    const [text] = orNothing(() =>
      new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(cipher.decrypt(body)),
    );
    if (text !== undefined && isPlain(text)) return text;
  }
  return null;
}
