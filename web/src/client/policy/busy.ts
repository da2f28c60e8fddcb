// What the own door's `busy` means. The word proves nothing, so we ask for a proof that the world is full. With a recent
// one we stay, unless nothing at all gets through for long. Without one we leave once two ticks have brought refusals.

import { LONG_AGO, MEMORY_TICKS, NEVER } from "./types.ts";

/** Honest doors refuse for about a tick before the world's demands show it. */
const UNPROVED_TICKS_MAX = 2;
/**
 * Where refusals are excused, a door is left once so many ticks have brought a refusal or a miss and none a receipt, and
 * once so many have passed: in a full world, and after a stall.
 */
const [FAILING_TICKS, FULL_TICKS, CLEARING_TICKS] = [3, 32, 12];
/** A proof is renewed at this age, so that it does not lapse while the world is full. */
const RENEWAL_TICKS = MEMORY_TICKS / 2;

/** The own door's refusals, since it became the own one or the world last stalled. */
const NO_SPELL = {
  /** Whether there was a refusal since the last tick. */
  isNews: false,
  /** The recent ticks with a refusal that nothing excused. */
  unprovedTicks: 0,
  /** Since the last receipt: the first tick with a refusal or a miss, and how many had one. */
  failedAt: NEVER,
  failingTicks: 0,
};

export class Busy {
  #saidAt = LONG_AGO;
  /** Our newest tick, and the newest that is proved full. */
  #newest = 0;
  #proved = LONG_AGO;
  #spell = { ...NO_SPELL };

  constructor(readonly tickMs: number) {}

  isRecent(now: number): boolean {
    return now < this.#saidAt + MEMORY_TICKS * this.tickMs;
  }

  get isFull(): boolean {
    return this.#newest < this.#proved + MEMORY_TICKS;
  }

  /** The tick after which a proof would be news, unless the last one is recent enough. */
  get wantedAfter(): number | null {
    const after = Math.max(this.#newest - RENEWAL_TICKS, 0);
    return this.#proved <= after ? after : null;
  }

  handleNews(tick: number): void {
    this.#newest = tick;
  }

  handleProof(tick: number): void {
    this.#proved = Math.max(this.#proved, tick);
  }

  handleRefusal(now: number): void {
    [this.#saidAt, this.#spell.isNews] = [now, true];
  }

  handleReceipt(): void {
    [this.#spell.failedAt, this.#spell.failingTicks] = [NEVER, 0];
  }

  handleMove(): void {
    this.#spell = { ...NO_SPELL };
    if (!this.isFull) this.#saidAt = LONG_AGO;
  }

  /** Refusals in a stall say nothing about a door. */
  handleStall(): void {
    this.#spell = { ...NO_SPELL };
  }

  /** Returns whether to leave the door. After a stall every door has a backlog, and the world `isClearing`. */
  handleTick(hasMissed: boolean, isClearing: boolean, now: number): boolean {
    const [spell, { isNews }, { isFull }, isRecent] = [this.#spell, this.#spell, this, this.isRecent(now)];
    spell.isNews = false;
    if (isNews || (hasMissed && (isRecent || isFull)))
      [spell.failedAt, spell.failingTicks] = [Math.min(spell.failedAt, now), spell.failingTicks + 1];
    spell.unprovedTicks = isRecent && !isFull && !isClearing ? spell.unprovedTicks + Number(isNews) : 0;
    if (spell.unprovedTicks >= UNPROVED_TICKS_MAX) return true;
    const patienceMs = this.tickMs * (isFull ? FULL_TICKS : CLEARING_TICKS);
    return spell.failingTicks >= FAILING_TICKS && now >= spell.failedAt + patienceMs;
  }
}
