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
/** The keys of a record, with the tick of the citizen's last action. Null for one that is no citizen's, and so proves nothing. */
type After = { keys: Keys; actedAt: number } | null;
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

/**
 * The keys, if their windows show every number that was used from this tick on. The rules forget a used number only in
 * an action that comes more than an action's life later.
 */
const keptSince = (after: After, tick: number) => (after && after.actedAt <= tick + LIFE_TICKS ? after.keys : null);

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
   * `shown` are the receipts that came since `before` was proved, those of the tick after the gap included.
   * `pending` are the actions whose numbers have no receipt in that tick.
   */
  open(gap: Ticks, before: Keys, after: After, shown: Numbered[], pending: ActionBody[]): void {
    const kept = keptSince(after, gap.from);
    if (after && this.recallsOthers) {
      // No receipt is later than the citizen's last action.
      const ticks = { from: gap.from, through: Math.min(gap.through, after.actedAt) };
      const listed = kept && this.#sought.length < SOUGHT_MAX ? usedSince(before, kept) : null;
      for (const number of listed ?? [null]) if (!shown.some(isSame(number))) this.#seek(gap.from, number, ticks);
    }
    for (const action of pending) this.#seekAction(gap.from, gap, after, action);
  }

  /** For ticks that the stream has not come to, up to that of the record. Each action has its own first. All share one walk. */
  openAhead(ticks: Ticks, after: After, action: ActionBody): void {
    this.#seekAction(0, ticks, after, action);
  }

  #seekAction(gap: number, ticks: Ticks, after: After, { key, sequence, expiry }: ActionBody): void {
    // Only within the action's life is a number sure to be used at most once.
    const [from, through] = [Math.max(ticks.from, expiry - LIFE_TICKS), Math.min(ticks.through, expiry)];
    const kept = keptSince(after, from);
    if (!kept || isUsed(windowOf(kept, key), sequence)) this.#seek(gap, { key, sequence }, { from, through });
  }

  /** The action of this number has its fate. */
  forget(number: Numbered): void {
    this.#sought = this.#sought.filter((one) => !isSame(one.number)(number));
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

  /** Whether any number is sought. */
  get mayHoldAny(): boolean {
    return this.#sought.some(({ number }) => number !== null);
  }

  /** One question serves all numbers in the same pass through the same gap. With `everyTick`, each tick must be proved. */
  question(): (Ticks & { everyTick: boolean }) | null {
    const [first] = this.#sought.toSorted(byRank);
    if (!first) return null;
    const isInPass = (one: Sought) =>
      one.gap === first.gap && one.isThorough === first.isThorough && isLong(one) === isLong(first);
    const through = this.#sought.filter(isInPass).reduce((last, one) => Math.max(last, one.through), 0);
    return { from: first.next, through, everyTick: first.isThorough };
  }

  /** No earlier tick can be asked for again. */
  get #firstOpen(): number {
    return this.#sought.reduce((least, one) => Math.min(least, one.isThorough ? one.next : one.from), Infinity);
  }

  /**
   * `receipts` are proved to be all of the citizen's in `tick`, and the witness says that there are none from `from`
   * up to there. Returns whether they are news.
   */
  handleAnswer(from: number, tick: number, receipts: Numbered[]): boolean {
    const isFound = (one: Sought) => one.from <= tick && tick <= one.through && receipts.some(isSame(one.number));
    const isNews = receipts.length > 0 && tick >= this.#firstOpen && !this.#found.includes(tick);
    if (isNews) this.#found.push(tick);
    this.#sought = this.#sought.filter((one) => {
      if (isFound(one)) return false;
      if ((one.isThorough ? tick : from) <= one.next && one.next <= tick) one.next = tick + 1;
      if (one.next > one.through && !one.isThorough) [one.next, one.isThorough] = [one.from, true];
      return one.next <= one.through;
    });
    const first = this.#firstOpen;
    this.#found = this.#found.filter((found) => found >= first);
    return isNews;
  }
}
