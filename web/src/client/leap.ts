// An action is nothing but its key, number, expiry and verb. Two runs that are shown the same record could sign the same
// bytes, and one receipt would then confirm both. So a run leaps to a number of its own.

/** An earlier run with this key may still have actions on their way. */
export const RESTART_GAP = 32n;

/** By up to 2^40. A leap shrinks with the share of its numbers that the key has left, so that they never run out. */
export function leapFrom(highest: bigint): bigint {
  const [draw] = crypto.getRandomValues(new BigUint64Array(1));
  return highest + RESTART_GAP + ((draw! * (2n ** 64n - highest)) >> 88n);
}
