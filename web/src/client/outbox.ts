/** Sends things in the order in which they were posted, each once its caller has saved it. */
export class Outbox {
  /** Ends when all that was posted has been sent or has failed. Null while nothing waits. */
  #last: Promise<unknown> | null = null;

  /** `save` is called at once. If that throws or rejects, `fail` is called in place of `send`. */
  post(save: () => unknown, send: () => void, fail: (error: Error) => void): void {
    let saved: unknown;
    try {
      saved = save();
    } catch (error) {
      return fail(error as Error);
    }
    if (!this.#last && typeof (saved as Partial<PromiseLike<unknown>> | undefined)?.then !== "function") return send();
    const last = Promise.allSettled([saved, this.#last]).then(([outcome]) => {
      if (this.#last === last) this.#last = null;
      if (outcome.status === "rejected") fail(outcome.reason);
      else send();
    });
    this.#last = last;
  }
}
