// How fast to send once a door has said "busy" (docs/protocol.md, section 11). In an overload every player is refused
// at once, so each must send less, and not run from witness to witness.

const RATE_MIN = 1 / 4;
const RATE_CALM = 16;
/** How long to wait at each busy witness in turn. Short at first, since it may be the only one. */
const PATIENCE_TICKS = [2, 2, 2, 2, 8, 32, 64];

export class Pace {
  /** Actions a tick. Below 1, the chance of one. */
  #rate = RATE_CALM;
  #room = Infinity;
  #hasSent = false;
  #isRefused = false;
  #waited = 0;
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

  /** Returns whether this witness has kept actions waiting for so long that another is worth a try. */
  handleTick(isHolding: boolean): boolean {
    if (this.#isRefused) this.#rate = Math.max(RATE_MIN, Math.min(1, this.#rate / 2));
    else if (this.#hasSent || !isHolding) this.#rate = Math.min(RATE_CALM, this.#rate * 2);
    this.#hasSent = this.#isRefused = false;
    this.#room = Math.random() < this.#rate ? Math.ceil(this.#rate) : 0;
    if (this.#rate === RATE_CALM) [this.#room, this.#waited, this.#moves] = [Infinity, 0, 0];
    else if (isHolding) this.#waited++;
    return this.#waited >= PATIENCE_TICKS[this.#moves]!;
  }

  /** A new witness is tried with one action at once. */
  handleMove(): void {
    if (this.#room === Infinity) return;
    [this.#rate, this.#room, this.#waited, this.#isRefused] = [Math.max(1, this.#rate), 1, 0, false];
    this.#moves = Math.min(this.#moves + 1, PATIENCE_TICKS.length - 1);
  }
}
