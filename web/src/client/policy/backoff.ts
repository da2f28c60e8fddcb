// Exponential backoff, which good ticks undo. Each reason for a connection has its own, so none uses up another's.

import { LONG_AGO } from "./types.ts";

export class Backoff {
  /** The good ticks that would undo all tries. */
  #owedTicks = 0;
  #triedAt = LONG_AGO;

  constructor(
    public free: number,
    readonly firstPauseMs: number,
    readonly doublings: number,
    readonly ticksPerTry: number,
  ) {}

  /** How often the pause has doubled. Negative while tries are free. */
  get level(): number {
    return Math.ceil(this.#owedTicks / this.ticksPerTry) - this.free;
  }

  get readyAt(): number {
    return this.level < 0 ? LONG_AGO : this.#triedAt + (this.firstPauseMs << this.level);
  }

  spend(now: number): void {
    this.#owedTicks = Math.min(this.#owedTicks + this.ticksPerTry, (this.free + this.doublings) * this.ticksPerTry);
    this.#triedAt = now;
  }

  /** Gives up the free tries, and begins the pause anew. */
  rest(now: number): void {
    this.#owedTicks = Math.max(this.#owedTicks, this.free * this.ticksPerTry);
    this.#triedAt = now;
  }

  handleGoodTick(): void {
    this.#owedTicks = Math.max(0, this.#owedTicks - 1);
  }
}
