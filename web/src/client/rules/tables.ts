// The numbers of docs/rules.md, and what follows from them and the tick alone.

import type { FoundingRecord } from "../protocol/layouts.ts";
import { CREATURES, ITEMS, RESOURCES } from "./content.ts";
import { GOODS, type Citizen, type Creature, type Good, type Resource } from "./layouts.ts";

export const AREA_TILES = 32;
export const REACH = 8;
export const CLAIM_COINS = 10;
export const NAME_BYTES_MAX = 24;
export const SPEECH_BYTES_MAX = 100;

/** How much one piece adds to a house. */
export const MATERIALS: Partial<Record<Good, number>> = Object.fromEntries(
  GOODS.filter((good) => ITEMS[good].builds > 0).map((good) => [good, ITEMS[good].builds]),
);

export function stock({ kind, full_at }: Resource, now: number): number {
  const { stock_max, regrowth_ticks } = RESOURCES[kind];
  return Math.max(0, stock_max - Math.ceil(Math.max(0, full_at - now) / regrowth_ticks));
}

/** 0 while it is slain. */
export function creatureHealth({ kind, wounds, struck_at }: Creature, now: number): number {
  const { health_max, respawn_ticks } = CREATURES[kind];
  const left = health_max - wounds;
  return now - struck_at >= (left === 0 ? respawn_ticks : 50) ? health_max : left;
}

/** How many are fighting a creature that takes a party. */
export const partySize = ({ party }: Creature, now: number) =>
  party?.filter((foe) => foe && now - foe.at < 10).length ?? 0;

export const liveKey = (citizen: Citizen, key: string) =>
  citizen.keys.find((entry) => entry.public === key && entry.revoked_at === null);

export const bookId = ({ world }: FoundingRecord, good: Good) =>
  world.citizen_slots + world.entities - world.citizens + GOODS.indexOf(good);

export function isValidText(text: string, bytesMax: number): boolean {
  const bytes = new TextEncoder().encode(text);
  return bytes.length >= 1 && bytes.length <= bytesMax && bytes.every((byte) => byte >= 32 && byte !== 127);
}

export const lapseTicks = (citizenSlots: number) => Math.max(4 * citizenSlots, 100);

/** Whether a newcomer who earned nothing has been idle for so long that a join may take its slot in `tick`. */
export const hasLapsed = (citizen: Citizen, tick: number, citizenSlots: number) =>
  !citizen.has_earned && tick - citizen.allowance.at > lapseTicks(citizenSlots);

/** The last tick in which no newcomer can have replaced a citizen who acted in `tick`. Tick 0 gives what holds for all. */
export const safeAfter = (tick: number, citizenSlots: number) => tick + lapseTicks(citizenSlots);

/** The last tick in which no newcomer can have taken this citizen's id, whatever it does from now on. */
export const safeUntilOf = ({ has_earned, allowance }: Citizen, citizenSlots: number) =>
  has_earned ? Number.MAX_SAFE_INTEGER : safeAfter(allowance.at, citizenSlots);

export const hasActed = ({ keys }: Citizen, key: string) =>
  keys.some((entry) => entry.public === key && /[^0]/.test(entry.window.used));

/**
 * Whether this is still the citizen that had the key, and that was safe until that tick. The next holder of a lapsed id
 * can add any public key. But its join is an action in a later tick, and it cannot use that key's numbers.
 */
export const isStillOf = (citizen: Citizen, key: string, safeUntil: number) =>
  citizen.allowance.at <= safeUntil || hasActed(citizen, key);

/**
 * Whether a join has made a citizen that is this key's alone. Whoever takes an id first can add any key to its own, so
 * a key that is live proves nothing.
 */
export const isSoleKey = ({ keys }: Citizen, key: string) => keys.length === 1 && keys[0]!.public === key;

/**
 * Whether a stranger may have made this citizen and added the key, as a witness can with the id and key of a join.
 * Passing that join on then uses the key's number 0, so only a higher number shows that its holder plays here.
 */
export const mayBeSquatted = (citizen: Citizen, key: string) =>
  liveKey(citizen, key)?.window.highest === 0n &&
  citizen.keys.some((other) => other.public !== key && other.revoked_at === null);
