/** The time on screen trails the newest tick by this much of a tick, so that one which is a little late causes no stutter. */
const SLACK = 0.25;

/**
 * The moment that the map shows, in ticks.
 *
 * It runs from the newest certified tick towards the next, and never past it. That predicts nothing: a walk certified
 * in tick n fixes where its citizen stands when tick n + 1 begins, whatever that tick brings. When ticks stop, so does
 * everything on the map.
 */
export class Clock {
  time = -Infinity;
  #tick = 0;
  #sinceTickMs = 0;

  constructor(readonly tickMs: number) {}

  handleTick(tick: number): void {
    if (tick !== this.#tick) this.#sinceTickMs = 0;
    this.#tick = tick;
  }

  advance(elapsedMs: number): void {
    this.#sinceTickMs += elapsedMs;
    const step = elapsedMs / this.tickMs;
    const behind = this.#tick + this.#sinceTickMs / this.tickMs - SLACK - (this.time + step);
    // Drift is taken up by running a little faster or slower, which the eye does not notice.
    const paced = this.time + step * (1 + Math.min(0.5, Math.max(-0.5, behind)));
    this.time = Math.min(this.#tick + 1, Math.max(this.#tick - 1, paced));
  }
}
