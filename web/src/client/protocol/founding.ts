// The founding record and the certificates that it vouches for (docs/protocol.md, sections 3 and 4).

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { check, decode, encode, fromHex, toHex, toUtf8, u64, type Hex } from "../borsh.ts";
import { EMPTY, NO_INPUTS, stateHash, worldId } from "./hashes.ts";
import { Certificate, FoundingRecord, type Header } from "./layouts.ts";

export const SIGNATURE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
export const POSSESSION_TAG = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const REMEMBERED_MAX = 64;

type PublicKey = typeof bls12_381.G2.Point.BASE;

/** A tick whose certificate was checked here. Only `Founding.verify` makes one. */
export interface Certified {
  readonly tick: number;
  readonly stateHash: Hex;
  /** The ids of the witnesses that signed. */
  readonly signers: number[];
  readonly boundaryMs: number;
  readonly certificate: Certificate;
}

export const attestation = (header: Header) =>
  concatBytes(
    toUtf8("hollowmere/attestation"),
    fromHex(header.world),
    encode(u64, header.tick),
    fromHex(stateHash(header)),
  );

function signs(key: PublicKey, signature: Hex, message: Uint8Array, tag: string): boolean {
  const bls = bls12_381.shortSignatures;
  try {
    return bls.verify(fromHex(signature), bls.hash(message, tag), key);
  } catch {
    return false;
  }
}

function provedKey({ name, bls, possession }: FoundingRecord["witnesses"][number]): PublicKey {
  let key: PublicKey | undefined;
  try {
    key = bls12_381.G2.Point.fromHex(bls);
  } catch {
    // Off the curve, or outside the subgroup: refused below.
  }
  check(key && !key.is0(), `the key of ${name} is not valid`);
  check(signs(key, possession, fromHex(bls), POSSESSION_TAG), `${name} has not proved that it holds its key`);
  return key;
}

/** A checked founding record: the one thing that a client trusts. */
export class Founding {
  readonly record: FoundingRecord;
  readonly id: Hex;
  readonly #keys: PublicKey[];
  /** The stream and the lookups often bring the same certificate, and a pairing costs more than all the rest. */
  readonly #remembered = new Set<Hex>();

  /** Takes the record's JSON, and throws unless it is sound and, if `pinned` is given, has that world id. */
  constructor(json: unknown, pinned?: Hex) {
    // Through its bytes and back, so that we hold exactly what the id covers.
    const record = (this.record = decode(FoundingRecord, encode(FoundingRecord, json as FoundingRecord)));
    this.id = worldId(record);
    check(pinned === undefined || pinned.toLowerCase() === this.id, "the founding record is another world's");

    const count = record.witnesses.length;
    const allOnce = (values: unknown[]) => values.length === count && new Set(values).size === count;
    const within = (value: number, most: number) => value >= 1 && value <= most;
    check(count >= 4 && count <= 256, "a world has 4 to 256 witnesses");
    check(record.quorum === count - Math.floor((count - 1) / 3), "the quorum does not fit the witnesses");
    check(allOnce(record.witnesses.map((witness) => witness.bls)), "a key appears twice");
    check(allOnce(record.witnesses.map((witness) => witness.ed25519)), "a key appears twice");
    check(allOnce(record.leaders) && record.leaders.every((id) => id < count), "the leaders are not the witnesses");
    check(within(record.tick_ms, 60_000), "the tick length is out of range");
    check(within(record.tick_work, 2 ** 20) && record.tick_work >= 32 * count, "the cap on work is out of range");
    check(record.notice_ticks >= 1, "amendments would need no notice");
    check(within(record.world.areas_per_side, 256), "the map's size is out of range");
    this.#keys = record.witnesses.map(provedKey);
  }

  boundaryMs(tick: number): number {
    return this.record.founded_at_ms + tick * this.record.tick_ms;
  }

  verify(unchecked: Certificate): Certified {
    const bytes = encode(Certificate, unchecked);
    const certificate = decode(Certificate, bytes);
    const { header } = certificate;
    check(header.world === this.id, "the certificate is another world's");
    check(header.epoch === 0, "the certificate names an epoch whose committee is not known");

    const bitmap = fromHex(certificate.signers);
    check(bitmap.length === Math.ceil(this.#keys.length / 8), "the list of signers has the wrong length");
    const signers = [...Array(8 * bitmap.length).keys()].filter((id) => (bitmap[id >> 3]! >> (id & 7)) & 1);
    check(
      signers.every((id) => id < this.#keys.length),
      "a signer is no witness",
    );

    if (header.tick === 0) {
      const isBlank = signers.length === 0 && /^0+$/.test(certificate.signature);
      check(isBlank && stateHash(header) === stateHash(this.firstHeader()), "tick 0 is not the founding record's");
    } else if (!this.#remembered.has(toHex(bytes))) {
      check(signers.length >= this.record.quorum, "the certificate has too few signers");
      const key = signers.map((id) => this.#keys[id]!).reduce((sum, next) => sum.add(next));
      check(signs(key, certificate.signature, attestation(header), SIGNATURE_TAG), "the certificate is forged");
      if (this.#remembered.size >= REMEMBERED_MAX) this.#remembered.clear();
      this.#remembered.add(toHex(bytes));
    }
    const { tick } = header;
    return { tick, stateHash: stateHash(header), signers, boundaryMs: this.boundaryMs(tick), certificate };
  }

  firstHeader(): Header {
    const empty = toHex(EMPTY);
    return {
      world: this.id,
      tick: 0,
      epoch: 0,
      previous: empty,
      inputs: NO_INPUTS,
      receipts: empty,
      ...this.record.first_state,
    };
  }
}
