// Checks a stream of updates (docs/reference/protocol.md, section 7). A verifier has no socket, and outlives any one witness.

import { equalBytes } from "@noble/curves/utils.js";
import { check, Lie } from "../borsh.ts";
import type { Certified, Founding } from "./founding.ts";
import { stateHash } from "./hashes.ts";
import type { Area, Follow, Header, Recalled, Receipt, Request, Update } from "./layouts.ts";
import { expand } from "./lean.ts";
import type { NamedValue, Naming } from "./named.ts";
import { areaIndex, verifyEntity, verifyReceipts, verifyScenes, type Leaf } from "./proofs.ts";
import { areaOfRecord } from "./records.ts";
import { areasAround, census, Meter, Scene } from "./scenes.ts";

/** A tick younger than this never comes from history. */
export const YOUNG_TICKS = 6;
const SKIP_TICKS = 16n;
const SEARCH_TICKS_MAX = 128;
/** The `skip_from` of a hello that wants no tick skipped. */
export const EVERY_TICK = 2n ** 64n - 1n;

/** Whether a stream whose next tick is `next` may go on with `tick` instead. */
export const maySkip = (next: number, skipFrom: bigint, tick: number) =>
  BigInt(tick - next) >= SKIP_TICKS && BigInt(tick) - skipFrom >= SKIP_TICKS;

/**
 * A young tick came without some or all of its surroundings, or of what is named.
 * Unlike other lies this goes by our own clock, or by how
 * another witness thinned a crowd, so it convicts nobody.
 */
export class Withheld extends Lie {}

export interface Surroundings {
  readonly centre: Area;
  /** One citizen in 2 to this power is shown. */
  readonly thinning: number;
  /** Shown or not. */
  readonly citizenCount: number;
  readonly meter: Meter;
  /** By leaf index. A scene that did not change is the same object as in the tick before. */
  readonly scenes: ReadonlyMap<number, Scene>;
}

export interface Verified {
  readonly certified: Certified;
  readonly receipts: Receipt[];
  /** The citizen's record, if this update proved it. No bytes means that the id is vacant. */
  readonly record: Uint8Array | null;
  readonly surroundings: Surroundings | null;
  readonly named: NamedValue[];
}

/** The ticks of an answer about those `asked`, each with all of the citizen's receipts in it. */
export function verifyFound(
  founding: Founding,
  citizen: number,
  asked: { from: number; through: number },
  ticks: Recalled[],
): { tick: number; receipts: Receipt[] }[] {
  check(ticks.length >= 1 && ticks.length <= SEARCH_TICKS_MAX, "it recalled no tick, or too many");
  return ticks.map(({ certificate, receipts }, place) => {
    const [{ header }, before, after] = [certificate, ticks[place - 1], ticks[place + 1]];
    const from = before ? before.certificate.header.tick + 1 : asked.from;
    check(from <= header.tick && header.tick <= asked.through, "it recalled a tick that was not asked for");
    // Headers chain, so the last certificate proves a run of ticks.
    if (after?.certificate.header.previous !== stateHash(header)) founding.verify(certificate);
    return { tick: header.tick, receipts: verifyReceipts(header, citizen, receipts) };
  });
}

export class Verifier {
  #last: Verified | null = null;
  /**
   * The boundary of the newest complete tick, less the monotonic time at which that tick came. Counting on from there
   * keeps a slow wall clock from taking old ticks for young ones.
   */
  #offsetMs = -Infinity;

  constructor(
    readonly founding: Founding,
    readonly follow: Follow,
  ) {}

  /** What to tell any witness so that it goes on where the last one stopped, or else after a tick of another stream. */
  hello(skipFrom: bigint, earlier?: number): Request {
    const last = this.#last;
    // A new witness does not know how a crowd was thinned.
    const centre = last?.surroundings?.thinning === 0 ? last.surroundings.centre : null;
    const after = last?.certified.tick ?? earlier;
    const resume = after === undefined ? null : { after, centre };
    return { type: "hello", version: 2, world: this.founding.id, follow: this.follow, resume, skip_from: skipFrom };
  }

  /** Throws a `Lie` and changes nothing, unless every part of the update is proved. A skip must stand alone. */
  verify(
    update: Update,
    wallMs = Date.now(),
    monotonicMs = performance.now(),
    isSkip = false,
    proved?: Certified,
    naming?: Naming,
  ): Verified {
    const { follow } = this;
    const { header } = update.certificate;
    const last = isSkip ? null : this.#last;
    const before = last?.certified;
    check(!before || header.tick === before.tick + 1, "a tick was skipped or repeated");
    const certified = proved ?? this.founding.verify(update.certificate);
    check(!before || header.previous === before.stateHash, "the tick does not follow from the one before");

    const surroundings = update.surroundings && this.#surroundings(header, update.surroundings, last);
    let receipts: Receipt[] = [];
    let record: Uint8Array | null = null;
    if (follow.type === "citizen") {
      if (update.receipts) receipts = verifyReceipts(header, follow.citizen, update.receipts);
      record = update.record && verifyEntity(header, follow.citizen, update.record);
      // Every receipt uses a number, so a record that has not changed proves that there is none.
      check(
        update.receipts || (record && last?.record && equalBytes(record, last.record)),
        "the receipts were left out",
      );
      if (surroundings) {
        // Another citizen can change the record, and that leaves no receipt.
        check(record, "the citizen's record was left out");
        // A resting citizen is in no scene, so its record says where it is.
        const here = areaOfRecord(record);
        check(
          here && areaIndex(here) === areaIndex(surroundings.centre),
          "the surroundings are those of another place",
        );
      }
    } else if (surroundings) {
      const isFollowed = follow.type === "area" && areaIndex(follow.area) === areaIndex(surroundings.centre);
      check(isFollowed, "the surroundings are those of another place");
    }
    const nowMs = Math.max(wallMs, monotonicMs + this.#offsetMs);
    const isOld = !isSkip && nowMs >= this.founding.boundaryMs(header.tick + YOUNG_TICKS);
    const named = naming ? naming.verify(header, monotonicMs, isOld && !surroundings) : [];
    if (!named) throw new Withheld("it held back what is named");
    const isNowhere = record && !areaOfRecord(record);
    if (follow.type === "ticks") this.noteTime(certified, monotonicMs);
    else if (surroundings || isNowhere) this.#offsetMs = certified.boundaryMs - monotonicMs;
    else if (!isOld) throw new Withheld("it held back the surroundings");
    return (this.#last = { certified, receipts, record, surroundings, named });
  }

  /** No tick is certified before its boundary, so any certificate shows how late it is at least. */
  noteTime({ boundaryMs }: Certified, monotonicMs = performance.now()): void {
    this.#offsetMs = Math.max(this.#offsetMs, boundaryMs - monotonicMs);
  }

  #surroundings(header: Header, update: NonNullable<Update["surroundings"]>, last: Verified | null): Surroundings {
    const { centre, thinning } = update;
    const areas = areasAround(centre, this.founding.record.world.areas_per_side).map(areaIndex);
    check(update.scenes.length === areas.length, "an area was left out");
    const filter = { viewer: this.follow.type === "citizen" ? this.follow.citizen : 0, thinning };
    let deltaBytes = 0;
    const scenes = update.scenes.map(({ type, bytes }, place) => {
      const isWhole = type === "whole" || type === "lean_whole";
      const old = isWhole ? new Scene(filter) : last?.surroundings?.scenes.get(areas[place]!);
      check(old, "a change came for an area that was never sent");
      if (old.filter.thinning > thinning) throw new Withheld("it held back a part of the crowd");
      const held = old.thinned(filter);
      const isLean = type === "lean_delta" || type === "lean_whole";
      const entries = isLean ? expand(held.leaves, bytes) : bytes;
      if (!isWhole) deltaBytes += entries.length;
      return held.apply(entries);
    });
    const { hashes, count, wider } = census(filter, scenes, update.unseen);
    verifyScenes(
      header,
      areas.map((index, place): Leaf => [index, hashes[place]!]),
      update.proof,
    );
    const meter = last?.surroundings?.meter ?? new Meter();
    if (!meter.allows(header.tick, thinning, wider)) throw new Withheld("it held back a part of the crowd");
    return {
      meter: meter.after(header.tick, thinning, wider, deltaBytes),
      centre,
      thinning,
      citizenCount: count,
      scenes: new Map(areas.map((index, place) => [index, scenes[place]!])),
    };
  }
}
