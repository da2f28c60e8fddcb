// The places that a client holds in the lines of full gateways.

import { clamp, LONG_AGO, NEVER } from "./types.ts";

const FIRST_LOOKS = 3;
/** Until the second place is taken. Each further one takes twice as long. */
const LOOK_MS = 20_000;
const PLACES_MAX = 6;
const [RETURN_MS_MIN, RETURN_MS_MAX] = [2_000, 60_000];
/** A return that gets no answer is repeated after this long, and so often. */
const [RETRY_MS, RETURNS_MAX] = [3_000, 3];

export class Line {
  #places: { gateway: number; ahead: number; returnAt: number; returns: number }[] = [];
  #looks = 0;
  #lookedAt = 0;

  get best(): number | null {
    const least = Math.min(...this.#places.map(({ ahead }) => ahead));
    return this.#places.find(({ ahead }) => ahead === least)?.gateway ?? null;
  }

  handleWait(gateway: number, ahead: number, returnMs: number, now: number): void {
    const returnAt = now + clamp(returnMs, RETURN_MS_MIN, RETURN_MS_MAX);
    this.#places = [...this.#places.filter((it) => it.gateway !== gateway), { gateway, ahead, returnAt, returns: 0 }];
    const { best } = this;
    if (this.#looks < FIRST_LOOKS) this.#places = this.#places.filter((it) => it.gateway === best);
  }

  /** When to dial next. Null if the client is in no line. */
  get dueAt(): number | null {
    const count = this.#places.length;
    if (count === 0) return null;
    const laterAt = count >= PLACES_MAX ? NEVER : this.#lookedAt + (LOOK_MS << (count - 1));
    return Math.min(this.#looks + 1 < FIRST_LOOKS ? LONG_AGO : laterAt, ...this.#places.map((it) => it.returnAt));
  }

  /** The gateway to return to now, or null for a look at one more. */
  takeTurn(now: number): number | null {
    this.#places = this.#places.filter((it) => it.returns < RETURNS_MAX || now < it.returnAt);
    const place = this.#places.find((it) => it.returnAt <= now);
    if (place) [place.returnAt, place.returns] = [now + RETRY_MS, place.returns + 1];
    else [this.#looks, this.#lookedAt] = [this.#looks + 1, now];
    return place?.gateway ?? null;
  }
}
