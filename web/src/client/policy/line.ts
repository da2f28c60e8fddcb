// The places that a client holds in the lines of full gateways.

import { clamp, LONG_AGO, NEVER } from "./types.ts";

const FIRST_LOOKS = 3;
/** Until the second place is taken. Each further one takes twice as long. */
const LOOK_MS = 20_000;
const PLACES_MAX = 6;
const [RETURN_MS_MIN, RETURN_MS_MAX] = [2_000, 60_000];
/** A return that gets no answer is repeated after this long, and so often. */
const [RETRY_MS, RETURNS_MAX] = [3_000, 3];
/** A gateway keeps a turn for 5 s beyond the time that it named. The calls that come before a return share this much. */
const DELAY_MS_MAX = 4_000;

export class Line {
  /** `ahead` is `NEVER` at a new gateway that has named no place yet. */
  #places: { gateway: number; ahead: number; returnMs: number; returnAt: number; returns: number }[] = [];
  #looks = 0;
  #lookedAt = 0;
  #calledAt = 0;

  get best(): number | null {
    const least = Math.min(...this.#places.map(({ ahead }) => ahead));
    return this.#places.find(({ ahead }) => ahead === least && ahead < NEVER)?.gateway ?? null;
  }

  has(gateway: number): boolean {
    return this.#places.some((it) => it.gateway === gateway);
  }

  handleWait(gateway: number, ahead: number, returnMs: number, now: number): void {
    returnMs = clamp(returnMs, RETURN_MS_MIN, RETURN_MS_MAX);
    const place = { gateway, ahead, returnMs, returnAt: now + returnMs, returns: 0 };
    this.#places = [...this.#places.filter((it) => it.gateway !== gateway), place];
    const { best } = this;
    if (this.#looks < FIRST_LOOKS) this.#places = this.#places.filter((it) => it.gateway === best);
  }

  /** A gateway that is not ready keeps its line. */
  handleNotReady(gateway: number, now: number): void {
    const place = this.#places.find((it) => it.gateway === gateway);
    if (place) [place.returnAt, place.returns] = [now + place.returnMs, 0];
  }

  /** A new seat is the likeliest to have room, so a waiter asks there until it opens. */
  handleNew(gateway: number): void {
    if (this.#places.length === 0) return;
    const most = Math.max(...this.#places.map(({ ahead }) => ahead));
    this.#places = this.#places.filter((it) => it.gateway !== gateway);
    const worst = this.#places.findIndex(({ ahead }) => ahead === most);
    if (this.#places.length >= PLACES_MAX) this.#places.splice(worst, 1);
    this.#places.push({ gateway, ahead: NEVER, returnMs: LOOK_MS, returnAt: LONG_AGO, returns: 0 });
  }

  /** When to dial next. Null if the client is in no line. */
  get dueAt(): number | null {
    if (this.#places.length === 0) return null;
    const count = Math.max(1, this.#places.filter((it) => it.ahead < NEVER).length);
    const laterAt = count >= PLACES_MAX ? NEVER : this.#lookedAt + (LOOK_MS << (count - 1));
    return Math.min(this.#looks + 1 < FIRST_LOOKS ? LONG_AGO : laterAt, ...this.#places.map((it) => it.returnAt));
  }

  /** When a call that is still unanswered must give way, lest a turn lapse at a gateway that answers. */
  get urgentAt(): number {
    const named = this.#places.filter((it) => it.ahead < NEVER);
    const returnAt = Math.min(NEVER, ...named.filter((it) => it.returns === 0).map((it) => it.returnAt));
    return Math.max(returnAt, this.#calledAt + Math.floor(DELAY_MS_MAX / Math.max(1, named.length)));
  }

  /** The gateway to return to now, or null for a look at one more. */
  takeTurn(now: number): number | null {
    this.#places = this.#places.filter((it) => it.returns < RETURNS_MAX || now < it.returnAt);
    this.#calledAt = now;
    // A turn lapses, so new seats and silent gateways wait for it.
    const due = this.#places.filter((it) => it.returnAt <= now);
    const [place] = due.sort(
      (one, other) =>
        +(one.ahead === NEVER) - +(other.ahead === NEVER) ||
        one.returns - other.returns ||
        one.returnAt - other.returnAt,
    );
    if (place) [place.returnAt, place.returns] = [now + RETRY_MS, place.returns + 1];
    else [this.#looks, this.#lookedAt] = [this.#looks + 1, now];
    return place?.gateway ?? null;
  }
}
