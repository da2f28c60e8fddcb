/** Asks for frames no more often than the picture needs them, so that an idle page lets the processor sleep. */
export class Frames {
  #timer: ReturnType<typeof setTimeout> | undefined;
  #lastMs = performance.now();

  /** `draw` returns how many milliseconds may pass until the next frame. */
  constructor(readonly draw: (elapsedMs: number) => number) {
    this.#request();
  }

  /** Cuts the wait short. */
  hurry(): void {
    if (this.#timer !== undefined) this.#request();
  }

  #request(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
    requestAnimationFrame((nowMs) => {
      const gapMs = this.draw(Math.max(0, nowMs - this.#lastMs));
      this.#lastMs = nowMs;
      // A frame begins at the display's next refresh after it is asked for, so we ask most of a refresh early.
      const waitMs = nowMs + gapMs - 14 - performance.now();
      if (waitMs > 0) this.#timer = setTimeout(() => this.#request(), waitMs);
      else this.#request();
    });
  }
}
