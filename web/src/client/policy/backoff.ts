// Exponential backoff, which good ticks undo. Each call says how many tries are `free` of any pause, so that one count
// can serve reasons of different weight.

import { LONG_AGO } from "./types.ts";

export class Backoff {
  /** The good ticks that would undo all tries. */
  #owedTicks = 0;
  #triedAt = LONG_AGO;

  constructor(
    readonly firstPauseMs: number,
    readonly doublings: number,
    readonly ticksPerTry: number,
  ) {}

  /** How often the pause has doubled. Negative while tries are free. */
  level(free: number): number {
    return Math.min(Math.ceil(this.#owedTicks / this.ticksPerTry) - free, this.doublings);
  }

  readyAt(free: number): number {
    return this.level(free) < 0 ? LONG_AGO : this.#triedAt + (this.firstPauseMs << this.level(free));
  }

  /** The count stops at the longest pause, so a light reason leaves a weightier one its free tries. */
  spend(free: number, now: number): void {
    const most = (free + this.doublings) * this.ticksPerTry;
    this.#owedTicks = Math.max(this.#owedTicks, Math.min(this.#owedTicks + this.ticksPerTry, most));
    this.#triedAt = now;
  }

  /** Gives up the free tries, and begins the pause anew. */
  rest(free: number, now: number): void {
    this.#owedTicks = Math.max(this.#owedTicks, free * this.ticksPerTry);
    this.#triedAt = now;
  }

  refund(): void {
    this.#owedTicks = Math.max(0, this.#owedTicks - this.ticksPerTry);
  }

  handleGoodTick(): void {
    this.#owedTicks = Math.max(0, this.#owedTicks - 1);
  }
}
