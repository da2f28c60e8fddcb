import type { Game } from "./game.ts";

const RETRY_TICKS = 5;

/** Something of the played citizen's that no tick brings, and that is looked up now and then instead. */
export class Poll<T> {
  #found: { citizen: number; value: T } | undefined;
  #asked: { citizen?: number; tick: number } = { tick: 0 };
  #isBusy = false;
  #isStale = false;
  /** Why the last lookup failed. What was found before it still stands. */
  trouble: string | undefined;

  /** `gapTicks` gives the time between lookups, or null while none is wanted. */
  constructor(
    readonly game: Game,
    readonly gapTicks: () => number | null,
    readonly lookUp: (citizen: number, since: number) => Promise<T>,
  ) {
    game.on("tick", () => void this.#poll());
  }

  get value(): T | undefined {
    return this.#found?.citizen === this.game.saved.citizen ? this.#found?.value : undefined;
  }

  /** After a change that is known to have applied. */
  refresh(): void {
    this.#isStale = true;
    void this.#poll();
  }

  async #poll(): Promise<void> {
    const { game } = this;
    const [citizen, gap] = [game.saved.citizen!, game.me && this.gapTicks()];
    if (gap === null || this.#isBusy) return;
    const dueTick = this.#asked.tick + (this.trouble ? Math.min(gap, RETRY_TICKS) : gap);
    if (!this.#isStale && citizen === this.#asked.citizen && game.now < dueTick) return;
    [this.#isBusy, this.#isStale, this.#asked] = [true, false, { citizen, tick: game.now }];
    try {
      [this.#found, this.trouble] = [{ citizen, value: await this.lookUp(citizen, game.now) }, undefined];
    } catch (error) {
      this.trouble = (error as Error).message;
    }
    this.#isBusy = false;
    game.changed();
  }
}
