// Actions that have no fate yet, and when to send each (docs/protocol.md, section 11).
//
// Every copy that is sent spends one credit, and credit comes only with ticks, so a halt is sent little. A "busy"
// refusal halves the credit that a tick brings, which then grows back. A new action may overdraw, and one that was held
// back may not: old actions get only what new ones leave.

import type { Hex } from "./borsh.ts";
import type { Action, Reason } from "./protocol/layouts.ts";

/** Credit for each tick. The most is a citizen's allowance. */
const RATE_MAX = 4;
const RATE_MIN = 1 / 4;
/** The nth tick without a refusal adds n x n times this. */
const GROWTH = 0.02;
/** Together these are the allowance's burst. */
const [CREDIT_MAX, OVERDRAFT] = [12, 4];
/** A gap between ticks that is this much longer than usual was a stall. */
const STALL_MS = 1_300;
/** For this many ticks after a sign of congestion, a witness gets more time for each action. */
const CONGESTED_TICKS = 10;
/** How many ticks more: after a stall, or if the witness has let actions through, but late or only some. */
const SLACK_TICKS_AFTER_STALL = 6;
const SLACK_TICKS = 3;
/** After this many witnesses in a row, a refusal says more about the world than about the witness. */
const ATTEMPTS_IN_HASTE = 3;
/** A witness that lets some actions through is blamed after this many ticks with a refusal, unless they stop. */
const THROTTLED_TICKS_MAX = 8;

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
  /** A tick that should have held it did not. */
  isLate: boolean;
  /** A stall has excused it once. A censor could fake one after another. */
  wasStalled: boolean;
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
  #isRefused = false;
  #refusedTicks = 0;
  #throttledTicks = 0;
  #refusedAt = -Infinity;
  /**
   * An action has expired since the backlog was last empty. Not all can be sent in time, so the newest go first, and
   * while doors refuse, none in the second half of its life: an overload then leaves little behind.
   */
  #isShedding = false;
  #congestedUntil = 0;
  /** Until this, the doors are clearing a stall's backlog. */
  #stalledUntil = 0;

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
      isLate: false,
      wasStalled: false,
    });
    return isSent;
  }

  remove(id: Hex, isExpired: boolean, now: number): void {
    if (isExpired) this.#isShedding = true;
    else if (this.#waiting.get(id)!.isLate || (this.#throttledTicks > 0 && this.#wasRefused(now))) this.#congest(now);
    this.#waiting.delete(id);
  }

  /** The held actions that the credit allows, of those that `isSendable` accepts. */
  release(now: number, isSendable: (action: Action) => boolean): Action[] {
    const held = [...this.#waiting.values()].filter((waiting) => isHeld(waiting, now));
    if (held.length === 0) this.#isShedding = false;
    const isCulling = this.#isShedding && this.#wasRefused(now);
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

  /** Actions go to another witness now. Returns those that were on their way, which are paid for. */
  handleMove(now: number): Action[] {
    // The refusals may have been that one witness's alone.
    this.#rate = Math.min(RATE_MAX, 2 * this.#rate);
    this.#credit = Math.max(this.#credit, this.#rate);
    [this.#isPaused, this.#isRefused, this.#refusedTicks, this.#throttledTicks] = [false, false, 0, 0];
    return [...this.#waiting.values()].flatMap((waiting) => {
      waiting.isLate = false;
      waiting.sentAt = waiting.sentAt !== null && now < waiting.giveUpAt ? now : null;
      return waiting.sentAt === null ? [] : [waiting.action];
    });
  }

  handleRefusal(id: Hex, reason: Reason, now: number): void {
    const waiting = this.#waiting.get(id);
    if (!waiting || waiting.sentAt === null || reason === "duplicate") return;
    if (reason === "busy" || reason === "over_allowance") {
      if (waiting.sentAt > this.#halvedAt) [this.#rate, this.#halvedAt] = [Math.max(RATE_MIN, this.#rate / 2), now];
      [this.#credit, this.#isPaused, this.#quietTicks] = [Math.min(0, this.#credit), true, 0];
    }
    waiting.sentAt = null;
    if (!this.#wasRefused(now)) this.#refusedTicks = this.#throttledTicks = 0;
    [this.#isRefused, this.#refusedAt] = [true, now];
  }

  /** Adds credit, and holds the actions that this tick should have settled. Returns whether the witness is to blame. */
  handleTick(
    now: number,
    sinceLastMs: number,
    sinceBoundaryMs: number,
    hasApplied: boolean,
    attempts: number,
  ): boolean {
    if (sinceLastMs > this.tickMs + STALL_MS) {
      this.#stalledUntil = now + CONGESTED_TICKS * this.tickMs;
      for (const waiting of this.#waiting.values()) {
        if (waiting.sentAt !== null && !waiting.wasStalled) [waiting.sentAt, waiting.wasStalled] = [now, true];
      }
    }
    if (hasApplied) this.#refusedTicks = 0;
    const isCongested = hasApplied || now < this.#congestedUntil;
    const slackTicks = now < this.#stalledUntil ? SLACK_TICKS_AFTER_STALL : isCongested ? SLACK_TICKS : 0;
    let isBlamed = false;
    if (now >= this.#creditedAt + this.tickMs / 2) {
      if (!this.#isPaused) this.#rate = Math.min(RATE_MAX, this.#rate + GROWTH * (++this.#quietTicks) ** 2);
      this.#credit = Math.min(this.#credit + this.#rate, Math.max(1, (CREDIT_MAX * this.#rate) / RATE_MAX));
      if (this.#isRefused) {
        if (!hasApplied) this.#refusedTicks++;
        const borne = Math.max(slackTicks, attempts < ATTEMPTS_IN_HASTE ? 0 : SLACK_TICKS);
        isBlamed = ++this.#throttledTicks >= THROTTLED_TICKS_MAX || this.#refusedTicks > borne;
      }
      [this.#creditedAt, this.#isPaused, this.#isRefused] = [now, false, false];
    }

    // The way from a player into a tick is shorter than the way from its boundary back to the player. The bounds are
    // for a wall clock that is wrong.
    const dueMs = 1.8 * Math.min(5_000, Math.max(500, sinceBoundaryMs));
    const slackMs = slackTicks * this.tickMs;
    for (const waiting of this.#waiting.values()) {
      if (waiting.sentAt === null || now < waiting.sentAt + dueMs) continue;
      if (!waiting.isLate && hasApplied) this.#congest(now);
      waiting.isLate = true;
      if (now < waiting.sentAt + dueMs + slackMs) continue;
      waiting.sentAt = null;
      isBlamed ||= now < waiting.giveUpAt;
    }
    return isBlamed;
  }

  #wasRefused(now: number): boolean {
    return now < this.#refusedAt + CONGESTED_TICKS * this.tickMs;
  }

  #congest(now: number): void {
    this.#congestedUntil = now + CONGESTED_TICKS * this.tickMs;
  }
}
