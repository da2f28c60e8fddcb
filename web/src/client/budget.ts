// A token bucket of connections, which bounds what a player adds to any trouble (docs/protocol.md, section 11).

import type { Gateways } from "./gateways.ts";

/** If a third of 64 witnesses are bad, one client in 90,000 meets the own one and this many more in a row. */
const CAPACITY_MAX = 8;
/** The time that earns one connection. In a halt or an overload nothing else does. */
export const PRICE_MS = 12_000;
/** So long without a tick is a halt. */
export const STARVED_MS = 6_000;
/** Ten ticks in which all is well earn one as well. */
const TICKS_PER_CONNECTION = 10;

export class Budget {
  #fullAt = -Infinity;

  constructor(readonly gateways: Gateways) {}

  /** A halt is no reason to ask the same few witnesses again and again. */
  get #capacity(): number {
    return Math.min(CAPACITY_MAX, Math.max(CAPACITY_MAX / 2, this.gateways.all().length));
  }

  holds(count: number, now: number): boolean {
    return now >= this.#fullAt - PRICE_MS * (this.#capacity - count);
  }

  /** Half of the budget is kept for changing witness. */
  hasSpare(now: number): boolean {
    return this.holds(Math.floor(this.#capacity / 2), now);
  }

  /** The last quarter is kept for a witness that ticks on and lets no action through, so a halt leaves nobody with a censor. */
  paysForDoubt(now: number): boolean {
    return this.holds(1 + Math.floor(this.#capacity / 4), now);
  }

  spend(now: number): void {
    this.#fullAt = Math.min(Math.max(this.#fullAt, now) + PRICE_MS, now + PRICE_MS * this.#capacity);
  }

  /** However many witnesses turned the login away, play begins with the whole budget. */
  handleLogin(): void {
    this.#fullAt = -Infinity;
  }

  /**
   * A halt uses the budget up, and gathers the players at the witnesses that stayed up. So its end pays for one doubt,
   * or they could not leave one that has more than it can serve.
   */
  handleTickAfter(quietMs: number, now: number): void {
    if (quietMs < STARVED_MS) return;
    this.#fullAt = Math.min(this.#fullAt, now + PRICE_MS * (this.#capacity - 1 - Math.floor(this.#capacity / 4)));
  }

  handleTick(): void {
    this.#fullAt -= PRICE_MS / TICKS_PER_CONNECTION;
  }
}
