// The founding record and the committees and certificates that it vouches for (docs/reference/protocol.md, sections 3 and 4).

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { check, decode, encode, fromHex, Lie, toHex, toUtf8, u64, type Hex } from "../borsh.ts";
import { Emitter } from "../emitter.ts";
import { frozen } from "../values.ts";
import { committeeId, EMPTY, NO_INPUTS, stateHash, worldId } from "./hashes.ts";
import {
  Certificate,
  FoundingRecord,
  type SeatChange,
  type SizeChange,
  type Card,
  type Fullness,
  Handover,
  type Header,
} from "./layouts.ts";
import { verifyEntity } from "./proofs.ts";
import { decodeChange, quorumOf, seatingAfter, type Seating } from "./seats.ts";

export const SIGNATURE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
export const POSSESSION_TAG = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const REMEMBERED_MAX = 64;
const HANDOVER_ID = 2 ** 24 - 258;

type PublicKey = typeof bls12_381.G2.Point.BASE;

/** The witnesses of one epoch. */
export interface Committee extends Seating {
  readonly id: Hex;
  readonly epoch: number;
  /** Null for the founders. */
  readonly change: SeatChange | SizeChange | null;
}

/** A certificate names a later epoch than any that is known. That is a lie only if the hand-overs were sent. */
export class UnknownEpoch extends Lie {}

/** Nobody can tell which of the two is the world's, so nothing is verified any more. */
export class TwoChains extends Error {
  constructor() {
    super(
      "Witnesses show two different chains of hand-overs: the world has forked, or an old committee's keys have leaked.",
    );
  }
}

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

const { calcPairingPrecomputes: linesOf } = bls12_381.utils;
let generatorLines: ReturnType<typeof linesOf> | undefined;

/**
 * `key` must be in the subgroup, as a sum of checked keys is. The library's own `verify` would check that again,
 * and work out the generator's lines anew, in every tick.
 */
function signs(key: PublicKey, signature: Hex, message: Uint8Array, tag: string): boolean {
  const [bls, { Fp12 }] = [bls12_381.shortSignatures, bls12_381.fields];
  try {
    const point = bls.Signature.fromBytes(fromHex(signature));
    point.assertValidity();
    if (key.is0() || point.is0()) return false;
    const [signed, hashed] = [point.toAffine(), bls.hash(message, tag).negate().toAffine()];
    generatorLines ??= linesOf(bls12_381.G2.Point.BASE);
    const product = bls12_381.millerLoopBatch([
      [generatorLines, signed.x, signed.y],
      [linesOf(key), hashed.x, hashed.y],
    ]);
    return Fp12.eql(Fp12.finalExponentiate(product), Fp12.ONE);
  } catch {
    return false;
  }
}

function provedKey({ name, bls, possession }: Card): PublicKey {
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

/** A checked founding record, which is the one thing that a client trusts, and the hand-overs that lead on from it. */
export class Founding extends Emitter<{ handover: { hex: Hex; committee: Committee } }> {
  /** Frozen, as the committees are. */
  readonly record: FoundingRecord;
  readonly id: Hex;
  /** By epoch. None is ever taken back. */
  #committees: readonly Committee[];
  /** By epoch, and then by seat. */
  readonly #keys: PublicKey[][];
  /** The newest tick that was verified. */
  #verified = 0;
  #hasTwoChains = false;
  /** The stream and the lookups often bring the same certificate, and a pairing costs more than all the rest. */
  readonly #remembered = new Set<Hex>();

  /** Takes the record's JSON, and throws unless it is sound and, if `pinned` is given, has that world id. */
  constructor(json: unknown, pinned?: Hex) {
    super();
    // Through its bytes and back, so that we hold exactly what the id covers.
    const record = (this.record = frozen(decode(FoundingRecord, encode(FoundingRecord, json as FoundingRecord))));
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
    const cards = record.witnesses;
    this.#keys = [cards.map(provedKey)];
    this.#committees = frozen([{ id: this.id, epoch: 0, cards, addedSlots: 0, newcomers: [], change: null }]);
  }

  /** Oldest first. The newest may not have begun yet. */
  get committees(): readonly Committee[] {
    return this.#committees;
  }

  /** The committee of a tick, or of the newest that was verified, as far as the hand-overs are known. */
  committeeAt(tick = this.#verified): Committee {
    return this.#committees.findLast(({ change }) => (change?.first_tick ?? 0) <= tick)!;
  }

  /** The newest tick that was verified, in any stream or lookup. Nothing older may pass for the present. */
  get newestTick(): number {
    return this.#verified;
  }

  /** Adds the committee that a hand-over names, and returns whether that is news. Throws a `Lie` or `TwoChains`. */
  learn(handover: Handover): boolean {
    const { header } = handover.certificate;
    const record = verifyEntity(header, HANDOVER_ID, handover.entity);
    check(record[0] === 0xff, "the hand-over changes no seat");
    const change = decodeChange(record.subarray(1));
    const before = this.#committees[header.epoch];
    check(before, "a hand-over was left out");
    const id = committeeId(before.id, record.subarray(1));
    const known = this.#committees[change.epoch];
    if (known?.id === id) return false;

    check(change.epoch === before.epoch + 1, "the hand-over skips an epoch");
    check(
      (before.change?.first_tick ?? 1) <= header.tick && header.tick < change.first_tick,
      "the hand-over is not from its committee's time",
    );
    this.#checkSigners(handover.certificate, before);
    const seating = seatingAfter(before, change, this.record.world);
    const keys = seating.cards.map((card) => this.#keys[before.epoch]![before.cards.indexOf(card)] ?? provedKey(card));
    // A tick that was verified may turn out to be certified by a committee that had retired.
    if (known || this.#verified >= change.first_tick) this.#hasTwoChains = true;
    if (this.#hasTwoChains) throw new TwoChains();
    const committee = { id, epoch: change.epoch, ...seating, change };
    this.#keys.push(keys);
    this.#committees = frozen([...this.#committees, committee]);
    this.emit("handover", { hex: toHex(encode(Handover, handover)), committee });
    return true;
  }

  boundaryMs(tick: number): number {
    return this.record.founded_at_ms + tick * this.record.tick_ms;
  }

  verify(unchecked: Certificate): Certified {
    if (this.#hasTwoChains) throw new TwoChains();
    const certificate = decode(Certificate, encode(Certificate, unchecked));
    const { header } = certificate;
    const { tick } = header;
    check(header.world === this.id, "the certificate is another world's");
    if (header.epoch >= this.#committees.length) throw new UnknownEpoch("the certificate's committee is not known");
    const committee = this.#committees[this.committeeAt(tick).epoch]!;
    check(header.epoch === committee.epoch, "the certificate is by another committee than its tick's");

    let signers: number[] = [];
    if (tick === 0) {
      const isBlank = this.#signersOf(certificate, committee).length === 0 && /^0+$/.test(certificate.signature);
      check(isBlank && stateHash(header) === stateHash(this.firstHeader()), "tick 0 is not the founding record's");
    } else signers = this.#checkSigners(certificate, committee);
    this.#verified = Math.max(this.#verified, tick);
    return { tick, stateHash: stateHash(header), signers, boundaryMs: this.boundaryMs(tick), certificate };
  }

  /** Whether more witnesses than can be cheats have signed that the proof's tick was full. */
  provesFull(proof: Fullness): boolean {
    const committee = this.committeeAt(proof.tick);
    const message = concatBytes(toUtf8("hollowmere/fullness"), fromHex(this.id), encode(u64, proof.tick));
    try {
      const signers = this.#signersOf(proof, committee);
      if (signers.length <= committee.cards.length - quorumOf(committee.cards)) return false;
      return signs(this.#keyOf(signers, committee), proof.signature, message, SIGNATURE_TAG);
    } catch (error) {
      if (error instanceof Lie) return false;
      throw error;
    }
  }

  #keyOf(signers: number[], { epoch }: Committee): PublicKey {
    return signers.map((id) => this.#keys[epoch]![id]!).reduce((sum, next) => sum.add(next));
  }

  #signersOf(signed: { signers: Hex }, { cards }: Committee): number[] {
    const [bitmap, count] = [fromHex(signed.signers), cards.length];
    check(bitmap.length === Math.ceil(count / 8), "the list of signers has the wrong length");
    const signers = [...Array(8 * bitmap.length).keys()].filter((id) => (bitmap[id >> 3]! >> (id & 7)) & 1);
    check(
      signers.every((id) => id < count),
      "a signer is no witness",
    );
    return signers;
  }

  /** `committee` is the one that the header names. Returns the signers. */
  #checkSigners(certificate: Certificate, committee: Committee): number[] {
    const [signers, bytes] = [this.#signersOf(certificate, committee), toHex(encode(Certificate, certificate))];
    if (this.#remembered.has(bytes)) return signers;
    check(certificate.header.world === this.id, "the certificate is another world's");
    check(signers.length >= quorumOf(committee.cards), "the certificate has too few signers");
    const key = this.#keyOf(signers, committee);
    check(
      signs(key, certificate.signature, attestation(certificate.header), SIGNATURE_TAG),
      "the certificate is forged",
    );
    if (this.#remembered.size >= REMEMBERED_MAX) this.#remembered.clear();
    this.#remembered.add(bytes);
    return signers;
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
