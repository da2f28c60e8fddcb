// Checks what a caller asks for before any witness is asked. An argument goes into a request and then into the check of
// the answer. Text such as "7" would pass in the first and fail in the second, where it would be taken for a lie.

import { LAST_ID } from "./protocol/listing.ts";

export function checkWhole(what: string, value: number, most = Number.MAX_SAFE_INTEGER, least = 0): void {
  if (typeof value !== "number")
    throw new TypeError(`${what} must be a number, and ${value} is of type ${typeof value}.`);
  if (!Number.isInteger(value) || value < least || value > most)
    throw new RangeError(`${what} must be a whole number from ${least} to ${most}, and is ${value}.`);
}

export const checkId = (id: number): void => checkWhole("An id", id, LAST_ID);

export const checkTick = (tick: number): void => checkWhole("A tick", tick);

/** What a caller's test says. A promise would pass for a yes. */
export function passes(verdict: unknown): boolean {
  if (verdict instanceof Promise) throw new TypeError("A test must answer at once, so it cannot be async.");
  return Boolean(verdict);
}
