// Actions that have no fate yet, and when to send each (docs/protocol.md, section 11).
//
// Every copy that is sent spends one credit, and credit comes only with ticks, so a halt is sent little. A "busy"
// refusal halves the credit that a tick brings, which then grows back. A new action may overdraw, and one that was held
// back may not: old actions get only what new ones leave.
//
// The own witness is blamed for the first action that it refuses or that misses its tick, unless it is letting others
// through or the whole world is congested. Then it gets a few ticks of slack. But no refusal and no other
// action's receipt puts an action's own deadline off, or a witness could keep out just the one that it dislikes.

import type { Hex } from "./borsh.ts";
import type { Action, Reason } from "./protocol/layouts.ts";
import type { Blame } from "./stream.ts";

/** Credit for each tick. The most is a citizen's allowance. */
const RATE_MAX = 4;
const RATE_MIN = 1 / 4;
/** The nth tick without a refusal adds n x n times this. */
const GROWTH = 0.02;
/** Together these are the allowance's burst. */
const [CREDIT_MAX, OVERDRAFT] = [12, 4];
/** A gap between ticks that is this much longer than usual was a stall: the world has broken its promise of 2 s. */
const STALL_MS = 1_600;
/** A stall, a refusal or a late action is forgotten after this many ticks. */
const MEMORY_TICKS = 10;
/**
 * For how long an overdue action, or refusals without a receipt, are borne for each of two signs of an honest overload:
 * the witness lets some actions through, and `OVERLOADED_MAX` others were overloaded before it. A stall counts as both.
 */
const SLACK_TICKS = 3;
const OVERLOADED_MAX = 2;
/**
 * So many ticks with a refusal are borne from nobody, nor is a wait of so many for one action that was refused. The
 * witness may be throttling the player on purpose.
 */
const REFUSED_TICKS_MAX = 8;
/** What a refusal adds to that wait. The time for which we then hold the action back does not count. */
const REFUSAL_TICKS = 2;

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
  /** When a tick that should have held it did not. */
  lateSince: number | null;
  /** How often the own witness has refused it, and for how long it has lain there unanswered. */
  refusalCount: number;
  waitedMs: number;
}

/** How the own witness has done in the present spell of trouble. Nothing that another witness did counts for it. */
class Standing {
  /** Since the last tick. */
  hasRefused = false;
  hasDelivered = false;
  /** In the whole spell. */
  isDelivering = false;
  refusedTicks = 0;
  /** The first tick with a refusal since its last receipt. */
  refusingSince: number | null = null;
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
  /**
   * An action has expired since the backlog was last empty. Not all can be sent in time, so the newest go first, and
   * while doors refuse, none in the second half of its life: an overload then leaves little behind.
   */
  #isShedding = false;
  /** Until this, the doors are clearing a stall's backlog. */
  #stalledUntil = 0;
  /** When the present spell of refusals and late actions ends, unless there are more. */
  #troubledUntil = 0;
  /** How many witnesses that refused actions, or delivered them late, were left in this spell. */
  #overloadedCount = 0;
  #standing = new Standing();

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
      lateSince: null,
      refusalCount: 0,
      waitedMs: 0,
    });
    return isSent;
  }

  remove(id: Hex, isExpired: boolean): void {
    if (isExpired) this.#isShedding = true;
    else this.#standing.hasDelivered ||= !this.#waiting.get(id)!.isShared;
    this.#waiting.delete(id);
  }

  /** The held actions that the credit allows, of those that `isSendable` accepts. */
  release(now: number, isSendable: (action: Action) => boolean): Action[] {
    const held = [...this.#waiting.values()].filter((waiting) => isHeld(waiting, now));
    if (held.length === 0) this.#isShedding = false;
    const isCulling = this.#isShedding && now < this.#refusedAt + MEMORY_TICKS * this.tickMs;
    const routine = held.filter(({ isUrgent, halfLifeAt }) => !isUrgent && !(isCulling && now >= halfLifeAt));
    const released = [];
    for (const waiting of [...held.filter((it) => it.isUrgent), ...(this.#isShedding ? routine.reverse() : routine)]) {
      if (!isSendable(waiting.action)) continue;
      if (this.#isPaused || this.#credit < 1 - (waiting.isUrgent ? OVERDRAFT : 0)) break;
      this.#credit--;
      waiting.sentAt = now;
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
    if (this.#standing.isDelivering || this.#standing.refusedTicks > 0) this.#overloadedCount++;
    this.#standing = new Standing();
    for (const waiting of this.#waiting.values()) {
      waiting.isShared ||= waiting.sentAt !== null;
      waiting.sentAt = waiting.lateSince = null;
      waiting.refusalCount = 0;
      waiting.waitedMs = 0;
    }
  }

  /** Whether no action was refused or late in the last few ticks. */
  isCalm(now: number): boolean {
    return now >= this.#troubledUntil;
  }

  handleRefusal(id: Hex, reason: Reason, now: number): void {
    const waiting = this.#waiting.get(id);
    // With these two, another copy is ahead of this one.
    if (!waiting || waiting.sentAt === null || reason === "duplicate" || reason === "number_used") return;
    if (reason === "busy" || reason === "over_allowance") {
      if (waiting.sentAt > this.#halvedAt) {
        this.#rate = Math.max(RATE_MIN, this.#rate / 2);
        this.#halvedAt = now;
      }
      this.#credit = Math.min(0, this.#credit);
      this.#isPaused = true;
      this.#quietTicks = 0;
    }
    waiting.sentAt = waiting.lateSince = null;
    waiting.refusalCount++;
    if (now >= this.#refusedAt + MEMORY_TICKS * this.tickMs) this.#standing.refusedTicks = 0;
    this.#standing.hasRefused = true;
    this.#refusedAt = now;
  }

  /** Adds credit, and judges the own witness. */
  handleTick(now: number, sinceLastMs: number, sinceBoundaryMs: number): Blame | null {
    const memoryMs = MEMORY_TICKS * this.tickMs;
    if (sinceLastMs > this.tickMs + STALL_MS) this.#stalledUntil = now + memoryMs;
    const isRush = now < this.#creditedAt + this.tickMs / 2;
    if (!isRush) this.#addCredit(now);

    // The way from a player into a tick is shorter than the way from its boundary back to the player. The bounds are
    // for a wall clock that is wrong.
    const dueMs = 1.8 * Math.min(5_000, Math.max(500, sinceBoundaryMs));
    const late = [...this.#waiting.values()].filter(
      ({ sentAt, giveUpAt }) => sentAt !== null && now >= sentAt + dueMs && now < giveUpAt,
    );
    for (const waiting of late) waiting.lateSince ??= now;

    const { hasRefused, hasDelivered } = this.#standing;
    if (this.isCalm(now)) {
      this.#standing = new Standing();
      this.#overloadedCount = 0;
    }
    const standing = this.#standing;
    standing.hasRefused = standing.hasDelivered = false;
    if (hasRefused || late.length > 0) this.#troubledUntil = now + memoryMs;
    if (hasDelivered) {
      standing.isDelivering = !this.isCalm(now);
      standing.refusingSince = null;
    }
    const signs = Number(standing.isDelivering) + Number(this.#overloadedCount >= OVERLOADED_MAX);
    const slackMs = SLACK_TICKS * this.tickMs * (now < this.#stalledUntil ? 2 : signs);

    let isBlamed = false;
    for (const waiting of this.#waiting.values()) {
      if (now >= waiting.giveUpAt) continue;
      // Ticks that come in pairs count in full, and a halt hardly at all.
      if (waiting.sentAt !== null) waiting.waitedMs += Math.min(sinceLastMs, 2 * this.tickMs);
      const costMs = waiting.waitedMs + REFUSAL_TICKS * waiting.refusalCount * this.tickMs;
      isBlamed ||= waiting.refusalCount > 0 && costMs >= REFUSED_TICKS_MAX * this.tickMs;
    }
    if (hasRefused) {
      if (!isRush) standing.refusedTicks++;
      standing.refusingSince ??= now;
      isBlamed ||= now >= standing.refusingSince + slackMs || standing.refusedTicks >= REFUSED_TICKS_MAX;
    }
    // An action that is given up on here is sent again, even if we cannot move.
    for (const waiting of this.#waiting.values()) {
      if (waiting.lateSince === null || now < waiting.lateSince + slackMs) continue;
      waiting.sentAt = waiting.lateSince = null;
      waiting.isShared = true;
      isBlamed ||= now < waiting.giveUpAt;
    }
    const isSwallowing = standing.refusedTicks === 0 && slackMs === 0;
    return isBlamed ? { why: "actions sent to it got no receipt", isSwallowing } : null;
  }

  #addCredit(now: number): void {
    this.#creditedAt = now;
    if (!this.#isPaused) this.#rate = Math.min(RATE_MAX, this.#rate + GROWTH * (++this.#quietTicks) ** 2);
    this.#isPaused = false;
    this.#credit = Math.min(this.#credit + this.#rate, Math.max(1, (CREDIT_MAX * this.#rate) / RATE_MAX));
  }
}
