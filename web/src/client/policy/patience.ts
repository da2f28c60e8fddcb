// How late an action may be before its witness is blamed. Lateness is counted in misses: ticks that should have held
// the action and did not.

/** The slack is counted in hundredths of a miss, and is at least one miss. */
const MISS = 100;
const [SLACK_FIRST, SLACK_EARNED_MAX, SLACK_MAX] = [4 * MISS, 5 * MISS, 16 * MISS];
/** So many ticks with a miss and no receipt are borne from nobody, and nor are so many with a late action. */
const [DRY_TICKS_MAX, LATE_TICKS_MAX] = [6, 32];

/** Some actions get through; none does; they vanish, and nothing suggests an overload. */
export type Blame = "slow" | "blocking" | "swallowing";

/** How the own witness has done. The first two are the most misses since the last tick, without a receipt and with one. */
const NEW_STANDING = { missed: 0, delivered: -1, dryTicks: 0, lateTicks: 0 };

export class Patience {
  /** Describes the world, and so outlasts a move. */
  #slack = SLACK_FIRST;
  #own = { ...NEW_STANDING };

  handleMiss(misses: number): void {
    this.#own.missed = Math.max(this.#own.missed, misses);
  }

  /** -1 for an action that another witness had too. Its receipt earns the own witness no slack. */
  handleReceipt(misses: number): void {
    [this.#own.delivered, this.#own.dryTicks] = [Math.max(this.#own.delivered, misses), 0];
  }

  handleStall(): void {
    this.#slack = SLACK_MAX;
  }

  handleMove(): void {
    this.#own = { ...NEW_STANDING };
  }

  handleTick(isRush: boolean): Blame | null {
    // A tick that comes on the heels of another has given no action a second chance, so the next one decides.
    if (isRush && this.#slack < 2 * MISS) return null;
    let { missed, delivered, dryTicks, lateTicks } = this.#own;
    this.handleMove();
    const isLate = missed > 1;
    if (!isLate && !isRush) this.#slack = Math.max(MISS, Math.floor((this.#slack * 9) / 10));
    if (delivered >= 0) {
      const misses = Math.max(delivered, isLate ? missed : 0);
      this.#slack = Math.max(this.#slack, Math.min((2 * misses + 1) * MISS, SLACK_EARNED_MAX));
    }
    if (missed > 0) dryTicks++;
    if (isLate || delivered > 1) lateTicks++;
    else if (delivered === 0) lateTicks = Math.max(0, lateTicks - 1);

    if (missed * MISS > this.#slack) {
      const isSudden = this.#slack < 2 * MISS;
      this.#slack = Math.min(2 * this.#slack, SLACK_MAX);
      return isSudden ? "swallowing" : "slow";
    }
    if (dryTicks > DRY_TICKS_MAX) {
      // The slack has only sheltered a censor, and must not shelter the next.
      this.#slack = MISS;
      return "swallowing";
    }
    if (lateTicks > LATE_TICKS_MAX) return "slow";
    Object.assign(this.#own, { dryTicks, lateTicks });
    return null;
  }
}
