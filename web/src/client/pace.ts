// How fast to send once a door has said "busy" (docs/protocol.md, section 11). In an overload every player is refused
// at once, so each must send less, and not run from witness to witness.

const RATE_MIN = 1 / 4;
/** A citizen's allowance. */
const RATE_BACKLOG_MAX = 4;
const RATE_CALM = 16;
/** How many ticks with a refusal to bear at each witness in turn. Few at first, since it may be the only one. */
const PATIENCE_TICKS = [2, 2, 2, 2, 8, 16];

export class Pace {
  /** Actions a tick. Below 1, the chance of one. */
  #rate = RATE_CALM;
  #room = Infinity;
  #hasSent = false;
  #isRefused = false;
  #refusals = 0;
  #moves = 0;

  /** Whether one more action may be sent now. */
  take(): boolean {
    if (this.#room < 1) return false;
    this.#room--;
    return (this.#hasSent = true);
  }

  handleBusy(): void {
    this.#room = 0;
    this.#isRefused = true;
  }

  /** Returns whether this witness has refused so often that another is worth a try. */
  handleTick(isHolding: boolean): boolean {
    if (this.#isRefused) this.#rate = Math.max(RATE_MIN, Math.min(1, this.#rate / 2));
    else if (!isHolding) this.#rate = Math.min(RATE_CALM, this.#rate * 2);
    else if (this.#hasSent) this.#rate = Math.min(RATE_BACKLOG_MAX, this.#rate * 2);
    if (this.#isRefused) this.#refusals++;
    this.#hasSent = this.#isRefused = false;
    this.#room = Math.random() < this.#rate ? Math.ceil(this.#rate) : 0;
    if (this.#rate === RATE_CALM) [this.#room, this.#refusals, this.#moves] = [Infinity, 0, 0];
    return this.#refusals >= PATIENCE_TICKS[this.#moves]!;
  }

  /** A new witness is tried with one action at once. */
  handleMove(): void {
    if (this.#room === Infinity) return;
    [this.#rate, this.#room, this.#refusals, this.#isRefused] = [Math.max(1, this.#rate), 1, 0, false];
    this.#moves = Math.min(this.#moves + 1, PATIENCE_TICKS.length - 1);
  }
}
