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
/** After a sign that the world is congested, for this many ticks, a witness gets `SLACK_TICKS` more for each action. */
const CONGESTED_TICKS = 10;
const SLACK_TICKS = 3;
/** A witness is blamed after this many ticks with a refusal and no receipt between them. */
const REFUSED_TICKS_MAX = 2;
/** A witness that lets some actions through is blamed after this many, unless the refusals stop for a while. */
const THROTTLED_TICKS_MAX = 8;

export interface Entry {
  readonly id: Hex;
  readonly action: Action;
  /** It goes before all others, and none overtakes it. */
  readonly isUrgent: boolean;
  readonly giveUpAt: number;
}

interface Progress {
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
  /** An action has expired since the backlog was last empty. Not all can be sent in time, so the newest go first. */
  #isShedding = false;
  #congestedUntil = 0;
  /** Until this, the doors are clearing a stall's backlog, and refusals are nobody's fault. */
  #excusedUntil = 0;

  constructor(readonly tickMs: number) {}

  all(): T[] {
    return [...this.#waiting.values()];
  }

  /** Returns whether to send it now. `maySend` is false if no witness could take it. */
  add(entry: T, maySend: boolean, now: number): boolean {
    const isBlocked = [...this.#waiting.values()].some((other) => other.isUrgent && isHeld(other, now));
    const isSent = maySend && !isBlocked && !this.#isPaused && this.#credit >= 1 - OVERDRAFT;
    if (isSent) this.#credit--;
    this.#waiting.set(entry.id, { ...entry, sentAt: isSent ? now : null, isLate: false, wasStalled: false });
    return isSent;
  }

  remove(id: Hex, isExpired: boolean, now: number): void {
    if (isExpired) this.#isShedding = true;
    else if (this.#waiting.get(id)!.isLate) this.#congest(now);
    this.#waiting.delete(id);
  }

  /** The held actions that the credit allows, of those that `isSendable` accepts. */
  release(now: number, isSendable: (action: Action) => boolean): Action[] {
    const held = [...this.#waiting.values()].filter((waiting) => isHeld(waiting, now));
    if (held.length === 0) this.#isShedding = false;
    const routine = held.filter(({ isUrgent }) => !isUrgent);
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
      this.#congest(now);
    }
    waiting.sentAt = null;
    if (now >= this.#refusedAt + CONGESTED_TICKS * this.tickMs) this.#refusedTicks = this.#throttledTicks = 0;
    [this.#isRefused, this.#refusedAt] = [true, now];
  }

  /** Adds credit, and holds the actions that this tick should have settled. Returns whether the witness is to blame. */
  handleTick(now: number, sinceLastMs: number, sinceBoundaryMs: number, hasApplied: boolean): boolean {
    if (sinceLastMs > this.tickMs + STALL_MS) {
      this.#congest(now);
      this.#excusedUntil = this.#congestedUntil;
      for (const waiting of this.#waiting.values()) {
        if (waiting.sentAt !== null && !waiting.wasStalled) [waiting.sentAt, waiting.wasStalled] = [now, true];
      }
    }
    if (hasApplied) this.#refusedTicks = 0;
    let isBlamed = false;
    if (now >= this.#creditedAt + this.tickMs / 2) {
      if (!this.#isPaused) this.#rate = Math.min(RATE_MAX, this.#rate + GROWTH * (++this.#quietTicks) ** 2);
      this.#credit = Math.min(this.#credit + this.#rate, Math.max(1, (CREDIT_MAX * this.#rate) / RATE_MAX));
      if (this.#isRefused) {
        if (!hasApplied) this.#refusedTicks++;
        const refusedTicksMax = REFUSED_TICKS_MAX + (now < this.#excusedUntil ? SLACK_TICKS : 0);
        isBlamed = ++this.#throttledTicks >= THROTTLED_TICKS_MAX || this.#refusedTicks >= refusedTicksMax;
      }
      [this.#creditedAt, this.#isPaused, this.#isRefused] = [now, false, false];
    }

    // The way from a player into a tick is shorter than the way from its boundary back to the player. The bounds are
    // for a wall clock that is wrong.
    const dueMs = 1.8 * Math.min(5_000, Math.max(500, sinceBoundaryMs));
    const slackMs = hasApplied || now < this.#congestedUntil ? SLACK_TICKS * this.tickMs : 0;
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

  #congest(now: number): void {
    this.#congestedUntil = now + CONGESTED_TICKS * this.tickMs;
  }
}
