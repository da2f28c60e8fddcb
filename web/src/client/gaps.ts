// Finds the citizen's receipts in ticks that the stream skipped (docs/protocol.md, "Skipping").
//
// Every receipt uses one sequence number, so the citizen's records on both sides of a gap prove which receipts it
// holds. The witness is asked where they are. If it passes one over, each tick is asked for by itself.

import type { Hex } from "./borsh.ts";
import { LIFE_TICKS } from "./protocol/actions.ts";
import type { ActionBody } from "./protocol/layouts.ts";
import type { Citizen } from "./rules/layouts.ts";

/** In a longer gap only our own actions are looked for, so no gap costs more than this one. */
const GAP_TICKS_MAX = 256;
/** Bounds what a witness that skips and never answers can make us hold. */
const SOUGHT_MAX = 4_096;
const WINDOW_NUMBERS = 512n;

/** Both ends are included. */
export interface Ticks {
  from: number;
  through: number;
}

export interface Numbered {
  key: Hex;
  sequence: bigint;
}

type Keys = Citizen["keys"];
type Window = Keys[number]["window"];

/** A number that may have a receipt in these ticks. */
interface Sought extends Numbered, Ticks {
  next: number;
  /** The second pass, which takes no witness's word for any tick. */
  isThorough: boolean;
}

const isSame = (one: Numbered) => (other: Numbered) => one.key === other.key && one.sequence === other.sequence;

const windowOf = (keys: Keys, key: Hex): Window =>
  keys.find((known) => known.public === key)?.window ?? { highest: 0n, used: "00".repeat(64) };

function isUsed({ highest, used }: Window, sequence: bigint): boolean {
  if (sequence > highest) return false;
  const bit = Number(sequence % WINDOW_NUMBERS);
  const byte = parseInt(used.slice(2 * (bit >> 3), 2 * (bit >> 3) + 2), 16);
  return highest - sequence >= WINDOW_NUMBERS || ((byte >> (bit & 7)) & 1) === 1;
}

/** The numbers that surely had a receipt. Those below the window only count as used. */
const marked = (window: Window) =>
  Array.from({ length: Number(WINDOW_NUMBERS) }, (_, age) => window.highest - BigInt(age)).filter(
    (sequence) => sequence >= 0n && isUsed(window, sequence),
  );

export class Gaps {
  #sought: Sought[] = [];

  /**
   * `after` is null for a record that is no citizen's, which proves nothing. `shown` are the receipts that came since
   * `before` was proved, those of the tick after the gap included.
   */
  open(gap: Ticks, before: Keys, after: Keys | null, shown: Numbered[], pending: ActionBody[]): void {
    const length = gap.through - gap.from + 1;
    const sought: (Numbered & Ticks)[] = [];
    if (length <= GAP_TICKS_MAX && this.#sought.length < SOUGHT_MAX) {
      for (const { public: key, window } of after ?? []) {
        const old = windowOf(before, key);
        for (const sequence of marked(window)) if (!isUsed(old, sequence)) sought.push({ key, sequence, ...gap });
      }
    }
    for (const { key, sequence, expiry } of pending) {
      const [old, now] = [windowOf(before, key), windowOf(after ?? [], key)];
      // The rules remember a used number for an action's life. Later they may forget a revoked key, and one that is
      // added again starts empty: the old numbers show that this did not happen.
      const isKept = length < LIFE_TICKS || (isUsed(old, old.highest) && marked(old).every((it) => isUsed(now, it)));
      if ((after && isKept && !isUsed(now, sequence)) || sought.some(isSame({ key, sequence }))) continue;
      const [from, through] = [Math.max(gap.from, expiry - LIFE_TICKS), Math.min(gap.through, expiry)];
      sought.push({ key, sequence, from, through });
    }
    for (const one of sought) {
      if (one.from <= one.through && !shown.some(isSame(one))) {
        this.#sought.push({ ...one, next: one.from, isThorough: false });
      }
    }
  }

  /** Whether a skipped tick may hold a receipt of this number. */
  mayHold(number: Numbered): boolean {
    return this.#sought.some(isSame(number));
  }

  question(): Ticks | null {
    const [first] = this.#sought.toSorted((one, other) => one.next - other.next || +other.isThorough - +one.isThorough);
    return first ? { from: first.next, through: first.isThorough ? first.next : first.through } : null;
  }

  /**
   * `receipts` are proved to be all of the citizen's in `tick`, and the witness says that there are none from `from`
   * up to there. Returns whether they are news.
   */
  handleAnswer(from: number, tick: number, receipts: Numbered[]): boolean {
    const isFound = (one: Sought) => one.from <= tick && tick <= one.through && receipts.some(isSame(one));
    const isNews = this.#sought.some(isFound);
    this.#sought = this.#sought.filter((one) => {
      if (isFound(one)) return false;
      if ((one.isThorough ? tick : from) <= one.next && one.next <= tick) one.next = tick + 1;
      if (one.next > one.through && !one.isThorough) [one.next, one.isThorough] = [one.from, true];
      return one.next <= one.through;
    });
    return isNews;
  }
}
