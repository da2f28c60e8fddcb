// Actions that have no fate yet, and when to send each (docs/protocol.md, section 11).
//
// Every copy that is sent spends one credit, and credit comes only with ticks, so a halt is sent little. A "busy"
// refusal halves the credit that a tick brings, which then grows back, but not while actions still miss their ticks
// soon after a refusal, since the door's queue is still there. A new action may overdraw, and one that was held back
// may not: old actions get only what new ones leave.
//
// Neither that thrift nor patience may use an action's life up, so in its second half the action has its "last call".
// If it is "stuck", it gets credit whatever the rate, and its witness gets no slack. If the door has stopped refusing,
// it gets the credit too. An expiry ends all that, as the sign of a true overload.
//
// Each action counts its misses at the own witness, and `Patience` judges them. No refusal and no other action's
// receipt takes a miss back, or a witness could keep out just the one action that it dislikes.

import type { Hex } from "./borsh.ts";
import { Patience } from "./patience.ts";
import type { Action, Reason } from "./protocol/layouts.ts";
import type { Blame } from "./stream.ts";

/** Credit for each tick. The most is a citizen's allowance. */
const RATE_MAX = 4;
const RATE_MIN = 1 / 4;
/** The nth tick of growth adds n x n times this. */
const GROWTH = 0.02;
/** Together these are the allowance's burst. */
const [CREDIT_MAX, OVERDRAFT] = [12, 4];
const BURST = CREDIT_MAX + OVERDRAFT;
/** A gap between ticks that is this much longer than usual was a stall: the world has broken its promise of 2 s. */
const STALL_MS = 1_600;
/** That promise: with a quorum, no tick takes longer. */
const LATE_MS = 2_000;
/** A refusal is forgotten after this many ticks. */
const MEMORY_TICKS = 10;
/** For a last call, so many ticks show that a door has stopped refusing, or stopped delivering. */
const LULL_TICKS = 3;
/** What a refusal adds to an action's misses. The time for which we then hold the action back adds none. */
const REFUSAL_MISSES = 2;
/** For so long after it has admitted an action, a door turns copies away. */
const COPY_MS = 1_000;

export interface Entry {
  readonly id: Hex;
  readonly action: Action;
  /** It goes before all others, and none overtakes it. */
  readonly isUrgent: boolean;
  readonly giveUpAt: number;
}

interface Progress {
  readonly halfLifeAt: number;
  /** Null while it is held back. */
  sentAt: number | null;
  /** Whether another witness has had it too. Its receipt may then be the work of either. */
  isShared: boolean;
  /** At the own witness. */
  misses: number;
  /** By any witness. */
  refusals: number;
  /** Whether a tick that was itself a tick late found it waiting. That is no miss, but its receipt is then a late one. */
  isDelayed: boolean;
  /** When a tick came that used the allowance up, and so may have dropped the last copy without a refusal. */
  crowdedAt: number | null;
}

function takeBack(waiting: Progress): void {
  waiting.isShared ||= waiting.sentAt !== null;
  waiting.sentAt = null;
  waiting.misses = 0;
}

const isHeld = ({ sentAt, giveUpAt }: Entry & Progress, now: number) => sentAt === null && now < giveUpAt;

export class Pending<T extends Entry> {
  /** By age. */
  readonly #waiting = new Map<Hex, T & Progress>();
  #rate = RATE_MAX;
  #quietTicks = 0;
  #credit = CREDIT_MAX;
  /** Ticks can come in a rush, which brings no more credit than one. */
  #creditedAt = -Infinity;
  /** One full door refuses many actions, and only those sent after this halve the rate again. */
  #halvedAt = -Infinity;
  #isPaused = false;
  #refusedAt = -Infinity;
  #stalledAt = -Infinity;
  /** The ticks that have brought credit since the last receipt. */
  #barrenTicks = 0;
  /** Of the citizen's allowance, as its receipts show. */
  #spent = 0;
  /**
   * An action has expired since the backlog was last empty. Not all can be sent in time, so the newest go first, and
   * while doors refuse, none in the second half of its life: an overload then leaves little behind.
   */
  #isShedding = false;
  readonly #patience = new Patience();

  constructor(readonly tickMs: number) {}

  all(): T[] {
    return [...this.#waiting.values()];
  }

  /** Returns whether to send it now. `maySend` is false if no witness could take it. */
  add(entry: T, maySend: boolean, now: number): boolean {
    const isBlocked = [...this.#waiting.values()].some((other) => other.isUrgent && isHeld(other, now));
    const isSent = maySend && !isBlocked && !this.#isPaused && this.#credit >= 1 - OVERDRAFT;
    if (isSent) this.#credit--;
    this.#waiting.set(entry.id, {
      ...entry,
      halfLifeAt: (now + entry.giveUpAt) / 2,
      sentAt: isSent ? now : null,
      isShared: false,
      misses: 0,
      refusals: 0,
      isDelayed: false,
      crowdedAt: null,
    });
    return isSent;
  }

  remove(id: Hex, isExpired: boolean): void {
    const { isShared, misses, isDelayed } = this.#waiting.get(id)!;
    if (isExpired) this.#isShedding = true;
    else this.#patience.handleReceipt(isShared ? null : Math.max(misses, Number(isDelayed)));
    if (!isExpired) this.#barrenTicks = 0;
    this.#waiting.delete(id);
  }

  /** The held actions that the credit allows, of those that `isSendable` accepts. */
  release(now: number, isSendable: (action: Action) => boolean): Action[] {
    const held = [...this.#waiting.values()].filter((waiting) => isHeld(waiting, now));
    if (held.length === 0) this.#isShedding = false;
    const isCulling = this.#isShedding && this.#isRefused(now);
    const routine = held.filter(({ isUrgent, halfLifeAt }) => !isUrgent && !(isCulling && now >= halfLifeAt));
    const released = [];
    for (const waiting of [...held.filter((it) => it.isUrgent), ...(this.#isShedding ? routine.reverse() : routine)]) {
      if (!isSendable(waiting.action)) continue;
      if (this.#isPaused || this.#credit < 1 - (waiting.isUrgent ? OVERDRAFT : 0)) break;
      this.#credit--;
      waiting.sentAt = now;
      waiting.crowdedAt = null;
      released.push(waiting.action);
    }
    return released;
  }

  /** Second copies of the actions that are on their way, as far as the credit goes. */
  copy(now: number): Action[] {
    const copies = [];
    for (const waiting of this.#waiting.values()) {
      if (waiting.sentAt === null || now >= waiting.giveUpAt || this.#credit < 1) continue;
      this.#credit--;
      waiting.isShared = true;
      copies.push(waiting.action);
    }
    return copies;
  }

  /** The own witness is another now, and has seen none of the actions. */
  handleMove(): void {
    // The refusals may have been that one witness's alone.
    this.#rate = Math.min(RATE_MAX, 2 * this.#rate);
    this.#credit = Math.max(this.#credit, this.#rate);
    this.#isPaused = false;
    this.#patience.handleMove();
    this.#waiting.forEach(takeBack);
  }

  get isCalm(): boolean {
    return this.#patience.isCalm;
  }

  handleRefusal(id: Hex, reason: Reason, now: number): void {
    const waiting = this.#waiting.get(id);
    // With these two, another copy is ahead of this one.
    if (!waiting || waiting.sentAt === null || reason === "duplicate" || reason === "number_used") return;
    if (reason === "busy" || reason === "over_allowance") {
      this.#credit = Math.min(0, this.#credit);
      this.#isPaused = true;
    }
    // A spent allowance says nothing of the door, and comes back at the highest rate.
    if (reason === "busy") {
      if (waiting.sentAt > this.#halvedAt) {
        this.#rate = Math.max(RATE_MIN, this.#rate / 2);
        this.#halvedAt = now;
      }
      this.#quietTicks = 0;
    }
    waiting.sentAt = null;
    waiting.misses += REFUSAL_MISSES;
    waiting.refusals++;
    this.#patience.handleMiss(waiting.misses);
    this.#refusedAt = now;
  }

  /** Adds credit, and judges the own witness. `receipts` is how many the citizen has in this tick. */
  handleTick(now: number, sinceLastMs: number, sinceBoundaryMs: number, receipts = 0): Blame | null {
    const isStall = sinceLastMs > this.tickMs + STALL_MS;
    if (isStall) {
      this.#patience.handleStall();
      this.#stalledAt = now;
    }
    // The ticks that fell due in a stall say nothing about a witness. They are old, and come in quick succession.
    const counts = sinceBoundaryMs < LATE_MS || (sinceLastMs >= this.tickMs && !isStall);

    // The way from a player into a tick is about a third of the way from its boundary back to the player. The bounds
    // are for a wall clock that is wrong.
    const dueMs = (Math.min(5_000, Math.max(500, sinceBoundaryMs)) * 4) / 3;
    const alive = [...this.#waiting.values()].filter(({ giveUpAt }) => now < giveUpAt);
    for (const waiting of alive) waiting.isDelayed ||= sinceBoundaryMs >= 2 * this.tickMs;
    const missing = alive.filter(({ sentAt }) => counts && sentAt !== null && now >= sentAt + dueMs);
    for (const waiting of missing) this.#patience.handleMiss(++waiting.misses);
    this.#spent = Math.min(BURST, Math.max(0, this.#spent - RATE_MAX) + receipts);
    if (this.#spent === BURST) for (const waiting of alive) waiting.crowdedAt ??= now;
    for (const waiting of missing) if (now >= (waiting.crowdedAt ?? now) + COPY_MS) waiting.sentAt = null;
    if (now >= this.#creditedAt + this.tickMs / 2) this.#addCredit(missing.length > 0 && this.#isRefused(now), now);

    if (!counts) return null;
    // After a stall every door has a backlog, and no other would do better.
    const isClearing = now < this.#stalledAt + 2 * MEMORY_TICKS * this.tickMs;
    const isFailing = !isClearing && this.#lastCalls(now).some((it) => it.misses > 1 && this.#isStuck(it));
    const blame = this.#patience.handleTick(sinceLastMs < this.tickMs / 2);
    if (!blame && !isFailing) return null;
    // These are sent again, even if we cannot move.
    alive.filter(({ misses }) => misses > 1).forEach(takeBack);
    return { why: "actions sent to it got no receipt", isSwallowing: blame === "swallowing" && !this.#isRefused(now) };
  }

  #lastCalls(now: number): (T & Progress)[] {
    if (this.#isShedding) return [];
    return [...this.#waiting.values()].filter(({ halfLifeAt, giveUpAt }) => halfLifeAt <= now && now < giveUpAt);
  }

  /** A door that is merely full still delivers, and seldom refuses one action twice. */
  #isStuck({ refusals }: Progress): boolean {
    return this.#barrenTicks > LULL_TICKS || refusals > 1;
  }

  #isRefused(now: number): boolean {
    return now < this.#refusedAt + MEMORY_TICKS * this.tickMs;
  }

  #addCredit(isQueued: boolean, now: number): void {
    this.#creditedAt = now;
    this.#barrenTicks++;
    if (!this.#isPaused && !isQueued) this.#rate = Math.min(RATE_MAX, this.#rate + GROWTH * (++this.#quietTicks) ** 2);
    this.#isPaused = false;
    this.#credit = Math.min(this.#credit + this.#rate, Math.max(1, (CREDIT_MAX * this.#rate) / RATE_MAX));
    const hasRoom = now >= this.#refusedAt + LULL_TICKS * this.tickMs;
    const count = this.#lastCalls(now).filter((it) => isHeld(it, now) && (hasRoom || this.#isStuck(it))).length;
    if (count > 0) this.#credit = Math.max(this.#credit, Math.min(RATE_MAX, count));
  }
}
