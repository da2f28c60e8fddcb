// Finds the citizen's receipts in ticks that the stream skipped (docs/reference/protocol.md, "Skipping").
//
// Every receipt uses one sequence number, so the citizen's records on both sides of a gap prove which receipts it
// holds. The witness is asked where they are. If it passes one over, each tick is asked for by itself. The same is
// done from the start where the records cannot list the gap's numbers, since a window slid past some or was forgotten.

import type { Hex } from "./borsh.ts";
import { LIFE_TICKS } from "./protocol/actions.ts";
import type { ActionBody } from "./protocol/layouts.ts";
import type { Account } from "./protocol/records.ts";

/** A search of more ticks than this waits for all shorter ones, so that it holds up no action's fate. */
const SHORT_TICKS_MAX = 256;
/** Beyond this a gap takes one entry, which bounds what a witness that skips and never answers can make us hold. */
const SOUGHT_MAX = 4_096;
export const WINDOW_NUMBERS = 512n;

/** Both ends are included. */
export interface Ticks {
  from: number;
  through: number;
}

export interface Numbered {
  key: Hex;
  sequence: bigint;
}

type Keys = Account["keys"];
type Window = Keys[number]["window"];

/** A number that may have a receipt in these ticks. */
interface Sought extends Ticks {
  /** Null for any number at all, so that no receipt ends the search. */
  number: Numbered | null;
  /** The first tick of the gap that holds these. */
  gap: number;
  next: number;
  /** The second pass, which takes no witness's word for any tick. */
  isThorough: boolean;
}

const isLong = ({ from, through }: Ticks) => through - from >= SHORT_TICKS_MAX;
const isSame = (one: Numbered | null) => (other: Numbered) => one?.key === other.key && one.sequence === other.sequence;
const isSecondPass = ({ isThorough, number }: Sought) => isThorough && number !== null;

/** The least is asked first. A gap's second passes wait for its first ones, and so share one walk through it. */
const byRank = (one: Sought, other: Sought): number =>
  +isLong(one) - +isLong(other) ||
  one.gap - other.gap ||
  +isSecondPass(one) - +isSecondPass(other) ||
  one.next - other.next ||
  +other.isThorough - +one.isThorough;

const windowOf = (keys: Keys, key: Hex): Window =>
  keys.find((known) => known.public === key)?.window ?? { highest: 0n, used: "00".repeat(64) };

export function isUsed({ highest, used }: Window, sequence: bigint): boolean {
  if (sequence > highest) return false;
  const bit = Number(sequence % WINDOW_NUMBERS);
  const byte = parseInt(used.slice(2 * (bit >> 3), 2 * (bit >> 3) + 2), 16);
  return highest - sequence >= WINDOW_NUMBERS || ((byte >> (bit & 7)) & 1) === 1;
}

/** The numbers that had a receipt between two records. Null if the windows cannot tell. */
function usedSince(before: Keys, after: Keys): Numbered[] | null {
  const numbers: Numbered[] = [];
  for (const { public: key, revoked_at, window } of after) {
    const old = windowOf(before, key);
    const hasComeBack = before.some(
      (it) => it.public === key && it.revoked_at !== null && it.revoked_at !== revoked_at,
    );
    const lowest = window.highest < WINDOW_NUMBERS ? 0n : window.highest - WINDOW_NUMBERS + 1n;
    if (hasComeBack) return null;
    // A number that was free before the gap may have been used in it, and have left the window since.
    const oldLowest = old.highest < WINDOW_NUMBERS ? 0n : old.highest - WINDOW_NUMBERS + 1n;
    for (let sequence = oldLowest; sequence < lowest; sequence++) if (!isUsed(old, sequence)) return null;
    for (let sequence = lowest; sequence <= window.highest; sequence++) {
      if (isUsed(window, sequence) && !isUsed(old, sequence)) numbers.push({ key, sequence });
    }
  }
  return numbers;
}

export class Gaps {
  #sought: Sought[] = [];
  /** The ticks with receipts that were found, for as long as one can be asked for again. */
  #found: number[] = [];

  constructor(readonly recallsOthers = true) {}

  /**
   * `after` has the tick of the citizen's last action, and is null for a record that is no citizen's, which proves
   * nothing. `shown` are the receipts that came since `before` was proved, those of the tick after the gap included.
   * `pending` are the actions whose numbers have no receipt in that tick.
   */
  open(
    gap: Ticks,
    before: Keys,
    after: { keys: Keys; actedAt: number } | null,
    shown: Numbered[],
    pending: ActionBody[],
  ): void {
    // The rules forget a used number only in an action that comes more than an action's life later.
    const kept = after && after.actedAt <= gap.from + LIFE_TICKS ? after.keys : null;
    if (after && this.recallsOthers) {
      // No receipt is later than the citizen's last action.
      const ticks = { from: gap.from, through: Math.min(gap.through, after.actedAt) };
      const listed = kept && this.#sought.length < SOUGHT_MAX ? usedSince(before, kept) : null;
      for (const number of listed ?? [null]) if (!shown.some(isSame(number))) this.#seek(gap.from, number, ticks);
    }
    for (const { key, sequence, expiry } of pending) {
      if (kept && !isUsed(windowOf(kept, key), sequence)) continue;
      // Only within the action's life is a number sure to be used at most once.
      const [from, through] = [Math.max(gap.from, expiry - LIFE_TICKS), Math.min(gap.through, expiry)];
      this.#seek(gap.from, { key, sequence }, { from, through });
    }
  }

  #seek(gap: number, number: Numbered | null, { from, through }: Ticks): void {
    if (from <= through) this.#sought.push({ number, from, through, gap, next: from, isThorough: number === null });
  }

  /** Whether a skipped tick may hold a receipt of this number. */
  mayHold(number: Numbered): boolean {
    return this.#sought.some((one) => isSame(one.number)(number));
  }

  /** Whether all that is left may take long even with an honest witness. */
  get isLong(): boolean {
    return this.#sought.every(isLong);
  }

  question(): Ticks | null {
    const [first] = this.#sought.toSorted(byRank);
    return first ? { from: first.next, through: first.isThorough ? first.next : first.through } : null;
  }

  /**
   * `receipts` are proved to be all of the citizen's in `tick`, and the witness says that there are none from `from`
   * up to there. Returns whether they are news.
   */
  handleAnswer(from: number, tick: number, receipts: Numbered[]): boolean {
    const isFound = (one: Sought) => one.from <= tick && tick <= one.through && receipts.some(isSame(one.number));
    const isNews = receipts.length > 0 && !this.#found.includes(tick);
    if (isNews) this.#found.push(tick);
    this.#sought = this.#sought.filter((one) => {
      if (isFound(one)) return false;
      if ((one.isThorough ? tick : from) <= one.next && one.next <= tick) one.next = tick + 1;
      if (one.next > one.through && !one.isThorough) [one.next, one.isThorough] = [one.from, true];
      return one.next <= one.through;
    });
    const first = this.#sought.reduce((least, one) => Math.min(least, one.isThorough ? one.next : one.from), Infinity);
    this.#found = this.#found.filter((found) => found >= first);
    return isNews;
  }
}
