// How late an action may be before its witness is blamed (docs/protocol.md, section 11).
//
// Lateness is counted in misses: ticks that should have held the action and did not. One miss proves nothing, since a
// slow leader causes it in every lane at once. Beyond that we cannot tell a late world from a censor, so we do what TCP
// does with its timeout. Late receipts lengthen the slack, each blame doubles it, and it fades once nothing is late.
//
// No slack excuses a witness that delivers nothing, or one that stays late for long.

/** In misses. */
const SLACK_MIN = 1;
/** Whoever has just logged in does not know yet whether the world is on time. */
const SLACK_FIRST = 4;
/** The most that a witness can earn with its receipts. A cheat can hold an action back for so long. */
const SLACK_EARNED_MAX = 5;
/** Most of an action's usual life. Only a stall or repeated blame leads to this. */
const SLACK_MAX = 16;
/** What a tick leaves of the slack, which so halves in seven ticks. */
const FADING = 0.9;
/** So many ticks with a miss and no receipt are borne from nobody. */
const DRY_TICKS_MAX = 6;
/** Nor are so many with a late action. The backlog of a short halt is gone sooner. */
const LATE_TICKS_MAX = 32;

/** How the own witness has done. Nothing that another witness did counts for it. */
class Standing {
  /** Since the last tick: the most misses of an action that has missed again, and of one that has its receipt. */
  missed = 0;
  delivered: number | null = null;
  /** The ticks with a miss since the last receipt. */
  dryTicks = 0;
  /** The ticks in which an action with over one miss missed or applied, less those with only punctual receipts. */
  lateTicks = 0;
}

export class Patience {
  /** Describes the world, and so outlasts a move. */
  #slack = SLACK_FIRST;
  #own = new Standing();

  /** Whether nothing has been late for a while. */
  get isCalm(): boolean {
    return this.#slack === SLACK_MIN;
  }

  /** Takes all the misses that the action has now. */
  handleMiss(misses: number): void {
    this.#own.missed = Math.max(this.#own.missed, misses);
  }

  /** Null for an action that another witness had too. Its receipt earns the own witness no slack. */
  handleReceipt(misses: number | null): void {
    if (misses !== null) this.#own.delivered = Math.max(this.#own.delivered ?? 0, misses);
    this.#own.dryTicks = 0;
  }

  /** Every door now has the stall's backlog to clear. */
  handleStall(): void {
    this.#slack = SLACK_MAX;
  }

  handleMove(): void {
    this.#own = new Standing();
  }

  /** An honest witness can be "overloaded" too. */
  handleTick(isRush: boolean): "swallowing" | "overloaded" | null {
    // A tick that comes on the heels of another has given no action a second chance, so the next one decides.
    if (isRush && this.#slack < 2 * SLACK_MIN) return null;
    const own = this.#own;
    const { missed, delivered } = own;
    [own.missed, own.delivered] = [0, null];
    const isLate = missed > SLACK_MIN;
    // Ticks in a rush were held up, which is no sign that all is on time again.
    if (!isLate && !isRush) this.#slack = Math.max(SLACK_MIN, FADING * this.#slack);
    if (delivered !== null) {
      const misses = Math.max(delivered, isLate ? missed : 0);
      this.#slack = Math.max(this.#slack, Math.min(SLACK_EARNED_MAX, 2 * misses + 1));
    }
    if (missed > 0) own.dryTicks++;
    if (isLate || (delivered ?? 0) > SLACK_MIN) own.lateTicks++;
    else if (delivered === 0) own.lateTicks = Math.max(0, own.lateTicks - 1);

    let isSwallowing = false;
    if (missed > this.#slack) {
      isSwallowing = this.#slack < 2 * SLACK_MIN;
      this.#slack = Math.min(SLACK_MAX, 2 * this.#slack);
    } else if (own.dryTicks > DRY_TICKS_MAX) {
      isSwallowing = true;
      // The slack has only sheltered a censor, and must not shelter the next.
      this.#slack = SLACK_MIN;
    } else if (own.lateTicks <= LATE_TICKS_MAX) return null;
    this.#own = new Standing();
    return isSwallowing ? "swallowing" : "overloaded";
  }
}
