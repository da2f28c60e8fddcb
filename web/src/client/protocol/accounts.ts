// What follows from a citizen's account, whatever the game (docs/reference/protocol.md, "Records and accounts").

import type { Account } from "./records.ts";

export const NAME_BYTES_MAX = 24;

export const liveKey = (citizen: Account, key: string) =>
  citizen.keys.find((entry) => entry.public === key && entry.revoked_at === null);

export function isValidText(text: string, bytesMax: number): boolean {
  const bytes = new TextEncoder().encode(text);
  return bytes.length >= 1 && bytes.length <= bytesMax && bytes.every((byte) => byte >= 32 && byte !== 127);
}

export const lapseTicks = (citizenSlots: number) => Math.max(4 * citizenSlots, 100);

/** Whether a newcomer who earned nothing has been idle for so long that a join may take its slot in `tick`. */
export const hasLapsed = (citizen: Account, tick: number, citizenSlots: number) =>
  !citizen.has_earned && tick - citizen.allowance.at > lapseTicks(citizenSlots);

/** The last tick in which no newcomer can have replaced a citizen who acted in `tick`. Tick 0 gives what holds for all. */
export const safeAfter = (tick: number, citizenSlots: number) => tick + lapseTicks(citizenSlots);

/** The last tick in which no newcomer can have taken this citizen's id, whatever it does from now on. */
export const safeUntilOf = ({ has_earned, allowance }: Account, citizenSlots: number) =>
  has_earned ? Number.MAX_SAFE_INTEGER : safeAfter(allowance.at, citizenSlots);

export const hasActed = ({ keys }: Account, key: string) =>
  keys.some((entry) => entry.public === key && /[^0]/.test(entry.window.used));

/**
 * Whether this is still the citizen that had the key, and that was safe until that tick. The next holder of a lapsed id
 * can add any public key. But its join is an action in a later tick, and it cannot use that key's numbers.
 */
export const isStillOf = (citizen: Account, key: string, safeUntil: number) =>
  citizen.allowance.at <= safeUntil || hasActed(citizen, key);

/**
 * Whether a join has made a citizen that is this key's alone. Whoever takes an id first can add any key to its own, so
 * a key that is live proves nothing.
 */
export const isSoleKey = ({ keys }: Account, key: string) => keys.length === 1 && keys[0]!.public === key;

/**
 * Whether a stranger may have made this citizen and added the key, as a witness can with the id and key of a join.
 * Passing that join on then uses the key's number 0, so only a higher number shows that its holder plays here.
 */
export const mayBeSquatted = (citizen: Account, key: string) =>
  liveKey(citizen, key)?.window.highest === 0n &&
  citizen.keys.some((other) => other.public !== key && other.revoked_at === null);
