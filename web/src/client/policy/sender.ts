// Actions that have no fate yet, and when to send each. Every copy spends credit, which ticks and receipts bring.

import type { Reason } from "../protocol/layouts.ts";
import { Busy } from "./busy.ts";
import { Patience, type Blame } from "./patience.ts";
import { clamp, LONG_AGO, MEMORY_TICKS, NEVER } from "./types.ts";

/** The credit that one copy of an action costs. */
const COPY = 100;
const [ALLOWANCE_PER_TICK, ALLOWANCE_BURST] = [4, 16];
/** Credit for each tick. */
const [RATE_MAX, RATE_MIN] = [ALLOWANCE_PER_TICK * COPY, COPY / 4];
/** A receipt gives this much back. */
const REFUND = (3 * COPY) / 4;
const OVERDRAFT = 4 * COPY;
/** With a quorum no tick takes longer than `LATE_MS`, so a gap that is `STALL_MS` longer than usual was a stall. */
const [LATE_MS, STALL_MS] = [2_000, 1_600];
/** For a last call, so many ticks show that a door has stopped refusing, or stopped delivering. */
const LULL_TICKS = 3;
/** After so many ticks with a miss, and with neither a receipt nor a refusal, actions count as ignored. */
const IGNORED_TICKS = 5;
/** The same while we are wary. */
const IGNORED_AGAIN_TICKS = 2;
/** Of how many witnesses in a row we are wary. If more seem to fail, the world is more likely late. */
const WARY_MAX = 2;
/** What a refusal other than `busy` adds to an action's misses. */
const REFUSAL_MISSES = 2;
/** For so long after it has admitted an action, a door turns copies away. */
const DUPLICATE_MS = 1_000;

class Waiting {
  /** Null while it is held back. */
  sentAt: number | null = null;
  /** At the own witness. */
  misses = 0;
  /** Whether it has missed a tick, at whichever witness. */
  isOverdue = false;
  /** Whether it was refused, or found waiting by a tick that was itself a tick late. */
  isDelayed = false;
  /** Whether another witness has had it too. */
  isShared = false;
  /** A door has refused it as `join_elsewhere`. */
  isRedirected = false;
  refusals = 0;
  /** When a tick came that used the allowance up, and so may have dropped the last copy without a refusal. */
  droppedAt = NEVER;

  constructor(
    readonly action: number,
    readonly isUrgent: boolean,
    readonly firstTick: number,
    /** Until then it counts among the newest. A refusal ends that. */
    public freshUntil: number,
    readonly lastCallAt: number,
    public giveUpAt: number,
  ) {}

  takeBack(): void {
    this.isShared ||= this.sentAt !== null;
    [this.sentAt, this.misses] = [null, 0];
  }

  isHeld(now: number): boolean {
    return this.sentAt === null && now < this.giveUpAt;
  }
}

export class Sender {
  readonly patience = new Patience();
  readonly busy: Busy;
  /** The urgent ones first, and otherwise by age. */
  readonly #waiting: Waiting[] = [];
  /** The action that was signed last. */
  #newest = 0;
  #rate = RATE_MAX;
  #quietTicks = 0;
  #credit = 3 * RATE_MAX;
  #creditedAt = LONG_AGO;
  /** One full door refuses many actions, and only those sent after this halve the rate again. */
  #halvedAt = LONG_AGO;
  /** A door has said `busy` since the last tick. */
  #isPaused = false;
  #refusedAt = LONG_AGO;
  /** When an action last had more than one miss. */
  #lateAt = LONG_AGO;
  #stalledAt = LONG_AGO;
  /** The ticks that have brought credit since the last receipt. */
  #barrenTicks = 0;
  /** Those of them in a row in which an action was overdue and none was refused. */
  #ignoredTicks = 0;
  /** The own witness followed one that ignored us, or was only nearer, and has yet to deliver an action by itself. */
  #isWary = false;
  /** Of how many more witnesses we may be wary. A punctual receipt shows that the world is on time, and renews that. */
  #waryLeft = WARY_MAX;
  /** Of the citizen's allowance, as its receipts show. */
  #spent = 0;
  /** An action has expired since the backlog was last empty, so the newest go first. */
  #isShedding = false;

  constructor(readonly tickMs: number) {
    this.busy = new Busy(tickMs);
  }

  /** Whether an action has applied since the last tick. */
  get hasReceipt(): boolean {
    return this.#barrenTicks === 0;
  }

  /** Whether no action has been refused or late for a while. */
  isContent(now: number): boolean {
    return now >= Math.max(this.#refusedAt, this.#lateAt) + MEMORY_TICKS * this.tickMs;
  }

  get isIgnored(): boolean {
    return this.#ignoredTicks >= IGNORED_TICKS;
  }

  get isWary(): boolean {
    return this.#isWary && !this.busy.isFull;
  }

  get isIgnoredAgain(): boolean {
    return this.#isWary && this.#ignoredTicks >= IGNORED_AGAIN_TICKS;
  }

  /** Returns whether to send it now. `maySend` is false if no witness could take it. */
  add(action: number, isUrgent: boolean, lifeMs: number, firstTick: number, maySend: boolean, now: number): boolean {
    const urgent = this.#waiting.filter((it) => it.isUrgent);
    const [freshUntil, lastCallAt] = [now + (this.tickMs >> 1), now + Math.floor(lifeMs / 2)];
    const waiting = new Waiting(action, isUrgent, firstTick, freshUntil, lastCallAt, now + lifeMs);
    this.#newest = action;
    this.#waiting.splice(isUrgent ? urgent.length : Infinity, 0, waiting);
    // Nothing overtakes an urgent action, or a revocation could come before the key that it names.
    if (!maySend || urgent.some((it) => it.isHeld(now))) return false;
    if (this.#isPaused || this.#credit < COPY - OVERDRAFT) return false;
    [this.#credit, waiting.sentAt] = [this.#credit - COPY, now];
    return true;
  }

  /** The held actions that the credit allows, and that a door which holds the tick `newest` would take. */
  release(newest: number, now: number): number[] {
    this.#isShedding &&= this.#waiting.some((it) => it.isHeld(now));
    if (this.#isShedding && this.#isRefused(now))
      for (const it of this.#waiting) if (!it.isUrgent && now >= it.lastCallAt && it.isHeld(now)) it.giveUpAt = now;
    let held = this.#mayGo(now);
    if (this.#isShedding) held = [...held.filter((it) => it.isUrgent), ...held.filter((it) => !it.isUrgent).reverse()];
    const released = [];
    for (const it of held.filter(({ firstTick }) => firstTick <= newest + 1)) {
      if (this.#isPaused || this.#credit < COPY - (it.isUrgent ? OVERDRAFT : 0)) break;
      [this.#credit, it.sentAt, it.droppedAt] = [this.#credit - COPY, now, NEVER];
      released.push(it.action);
    }
    return released;
  }

  /** The held actions that need not wait for room. While the world is proved full, those are the fresh ones. */
  #mayGo(now: number): Waiting[] {
    const held = this.#waiting.filter((it) => it.isHeld(now));
    // The backlog of a stall fills a few ticks, and is gone once it has been sent.
    if (!this.busy.isFull || this.#isClearing(now)) return held;
    const isTried = (it: Waiting) => it.action === this.#newest && now >= it.lastCallAt;
    return held.filter((it) => it.isUrgent || isTried(it) || now < it.freshUntil);
  }

  /** Second copies of the actions that are on their way or were redirected, as far as the credit goes. */
  copy(now: number): number[] {
    const copies = [];
    for (const it of this.#waiting) {
      const isDue = it.isRedirected ? this.#credit >= COPY - OVERDRAFT : it.sentAt !== null && this.#credit >= COPY;
      if (!isDue || now >= it.giveUpAt) continue;
      [this.#credit, it.isShared] = [this.#credit - COPY, true];
      copies.push(it.action);
    }
    return copies;
  }

  get hasRedirected(): boolean {
    return this.#waiting.some((it) => it.isRedirected);
  }

  /** The new witness has seen none of the actions, and without a proof the refusals were the last one's alone. */
  handleMove(isNearer: boolean): void {
    if (!this.busy.isFull) this.#rate = RATE_MAX;
    [this.#credit, this.#isPaused] = [Math.max(this.#credit, this.#rate, COPY), false];
    this.#isWary = (isNearer || this.#ignoredTicks >= IGNORED_AGAIN_TICKS) && this.#waryLeft > 0;
    this.#isWary &&= !this.busy.isFull;
    this.#waryLeft -= Number(this.#isWary);
    this.patience.handleMove();
    this.busy.handleMove();
    for (const it of this.#waiting) it.takeBack();
  }

  handleRefusal(action: number, reason: Reason, now: number): void {
    const it = this.#waiting.find((waiting) => waiting.action === action);
    // With these two, another copy is ahead of this one.
    if (!it || it.sentAt === null || reason === "duplicate" || reason === "number_used") return;
    const { sentAt } = it;
    it.sentAt = null;
    [it.refusals, it.freshUntil, it.isDelayed] = [it.refusals + 1, now, true];
    it.isRedirected ||= reason === "join_elsewhere";
    this.#refusedAt = now;
    if (reason === "busy" || reason === "over_allowance")
      [this.#credit, this.#isPaused] = [Math.min(this.#credit, 0), true];
    // A spent allowance says nothing of the door, and comes back at the highest rate.
    if (reason !== "busy") return this.patience.handleMiss((it.misses += REFUSAL_MISSES));
    if (sentAt > this.#halvedAt) [this.#rate, this.#halvedAt] = [Math.max(this.#rate >> 1, RATE_MIN), now];
    this.#quietTicks = 0;
    this.busy.handleRefusal(now);
  }

  settle(action: number, isExpired: boolean, now: number): void {
    const it = this.#waiting.find((waiting) => waiting.action === action);
    if (!it) return;
    this.#waiting.splice(this.#waiting.indexOf(it), 1);
    if (isExpired) return void (this.#isShedding = true);
    // Two ticks that come together, as after a change of leader, were one chance.
    const isRush = now < this.#creditedAt + (this.tickMs >> 1);
    const misses = Math.max(it.misses - Number(isRush), Number(it.isDelayed));
    this.patience.handleReceipt(it.isShared ? -1 : misses);
    this.#isWary &&= it.isShared;
    if (!it.isShared && misses === 0) this.#waryLeft = WARY_MAX;
    this.busy.handleReceipt();
    this.#barrenTicks = this.#ignoredTicks = 0;
    this.#credit += REFUND;
  }

  /** Adds credit, and judges the own witness. `receipts` counts the citizen's in this tick. */
  handleTick(sinceLastMs: number, ageMs: number, receipts: number, now: number): Blame | null {
    const { tickMs } = this;
    const isStall = sinceLastMs > tickMs + STALL_MS;
    if (isStall) {
      this.patience.handleStall();
      this.busy.handleStall();
      [this.#stalledAt, this.#ignoredTicks] = [now, 0];
    }
    // The ticks that fell due in a stall say nothing about a witness. They are old, and come in quick succession.
    const counts = ageMs < LATE_MS || (sinceLastMs >= tickMs && !isStall);
    // The way from a player into a tick is about a third of the way from its boundary back to the player.
    const missedBefore = now - Math.floor((clamp(ageMs, 500, 5_000) * 4) / 3);
    this.#spent = Math.min(Math.max(0, this.#spent - ALLOWANCE_PER_TICK) + receipts, ALLOWANCE_BURST);
    const alive = this.#waiting.filter((it) => now < it.giveUpAt);
    let hasMissed = false;
    for (const it of alive) {
      // What the client itself holds back for a proof counts against no door.
      if (this.busy.isFull && it.sentAt === null) [it.misses, it.isOverdue] = [0, false];
      it.isDelayed ||= ageMs >= 2 * tickMs;
      if (counts && it.sentAt !== null && it.sentAt <= missedBefore) {
        this.patience.handleMiss(++it.misses);
        it.isOverdue = hasMissed = true;
        if (it.misses > 1) this.#lateAt = now;
        if (now >= it.droppedAt + DUPLICATE_MS) it.sentAt = null;
      }
      if (this.#spent === ALLOWANCE_BURST) it.droppedAt = Math.min(it.droppedAt, now);
    }
    hasMissed &&= !this.hasReceipt;
    const isClearing = this.#isClearing(now);
    if (now >= this.#creditedAt + (tickMs >> 1)) {
      this.#addCredit(now);
      const isIgnored = alive.some((it) => it.isOverdue) && !isClearing && !this.#isRefused(now);
      this.#ignoredTicks = isIgnored ? this.#ignoredTicks + 1 : 0;
    }

    const forRefusals = this.busy.handleTick(hasMissed, isClearing, now) ? "blocking" : null;
    const forMisses = counts ? this.#judgeMisses(sinceLastMs < tickMs >> 1, now) : null;
    return forMisses === null || forMisses === "slow" ? (forRefusals ?? forMisses) : forMisses;
  }

  #judgeMisses(isRush: boolean, now: number): Blame | null {
    const isFailing = !this.#isClearing(now) && this.#lastCalls(now).some((it) => it.misses > 1 && this.#isStuck(it));
    const failsAgain = !isRush && this.isIgnoredAgain && this.#waiting.some((it) => it.misses > 1 && now < it.giveUpAt);
    const forSlack = this.patience.handleTick(isRush);
    const blame = failsAgain ? "swallowing" : forSlack;
    if (!blame && !isFailing) return null;
    // These are sent again, even if we cannot move.
    for (const it of this.#waiting) if (it.misses > 1) it.takeBack();
    // In a full world every door is late, and `Busy` judges it.
    if (this.busy.isFull) return null;
    if (blame === "swallowing" && !this.#isRefused(now)) return blame;
    return this.#barrenTicks < LULL_TICKS ? "slow" : "blocking";
  }

  #lastCalls(now: number): Waiting[] {
    return this.#waiting.filter((it) => !this.#isShedding && it.lastCallAt <= now && now < it.giveUpAt);
  }

  /** A door that is merely full still delivers, and seldom refuses one action twice. */
  #isStuck({ refusals }: Waiting): boolean {
    return this.#barrenTicks > LULL_TICKS || refusals > 1;
  }

  /** After a stall every door has a backlog, and no other would do better. */
  #isClearing(now: number): boolean {
    return now < this.#stalledAt + 2 * MEMORY_TICKS * this.tickMs;
  }

  #isRefused(now: number): boolean {
    return now < this.#refusedAt + MEMORY_TICKS * this.tickMs;
  }

  #addCredit(now: number): void {
    [this.#creditedAt, this.#barrenTicks] = [now, this.#barrenTicks + 1];
    if (!this.#isPaused && this.#rate < RATE_MAX)
      this.#rate = Math.min(this.#rate + 2 * (++this.#quietTicks) ** 2, RATE_MAX);
    this.#isPaused = false;
    this.#credit = Math.min(this.#credit + this.#rate, Math.max(3 * this.#rate, RATE_MAX));
    const [isLull, mayGo] = [now >= this.#refusedAt + LULL_TICKS * this.tickMs, new Set(this.#mayGo(now))];
    const { length } = this.#lastCalls(now).filter((it) => mayGo.has(it) && (isLull || this.#isStuck(it)));
    if (length > 0) this.#credit = Math.max(this.#credit, Math.min(RATE_MAX, length * COPY));
  }
}
