// The numbers of docs/rules.md, and what follows from them and the tick alone.

import type { FoundingRecord } from "../protocol/layouts.ts";
import { GOODS, type Citizen, type Creature, type Good, type Goods, type Recipe, type Resource } from "./layouts.ts";

/** The newest version of the rules that these tables and layouts describe. */
export const RULES_VERSION = 2;
export const AREA_TILES = 32;
export const REACH = 8;
export const HEALTH_MAX = 30;
export const CLAIM_COINS = 10;
export const NAME_BYTES_MAX = 24;
export const SPEECH_BYTES_MAX = 100;

export const RECIPES: Record<Recipe, { takes: Partial<Goods>; makes: Good; since: number }> = {
  plank: { takes: { wood: 2 }, makes: "plank", since: 1 },
  brick: { takes: { stone: 2 }, makes: "brick", since: 1 },
  iron: { takes: { ore: 2, wood: 1 }, makes: "iron", since: 1 },
  salve: { takes: { herb: 2 }, makes: "salve", since: 1 },
  tool: { takes: { plank: 1, stone: 2 }, makes: "tool", since: 1 },
  sword: { takes: { iron: 2, plank: 1 }, makes: "sword", since: 1 },
  cloak: { takes: { hide: 3 }, makes: "cloak", since: 1 },
  woven_cloak: { takes: { herb: 6 }, makes: "cloak", since: 2 },
};

export const RESOURCES = {
  tree: { gives: "wood", stockMax: 8, regrowthTicks: 2 },
  quarry: { gives: "stone", stockMax: 8, regrowthTicks: 2 },
  vein: { gives: "ore", stockMax: 5, regrowthTicks: 4 },
  herbs: { gives: "herb", stockMax: 5, regrowthTicks: 2 },
} as const;

export const CREATURE_HEALTH = { hare: 12, boar: 30, wolf: 60 } as const;

/** How much one piece adds to a house. */
export const MATERIALS = { wood: 1, stone: 1, plank: 3, brick: 3 } as const;

export function stock({ kind, full_at }: Resource, now: number): number {
  const { stockMax, regrowthTicks } = RESOURCES[kind];
  return Math.max(0, stockMax - Math.ceil(Math.max(0, full_at - now) / regrowthTicks));
}

/** 0 while it is slain. */
export function creatureHealth({ kind, wounds, struck_at }: Creature, now: number): number {
  const left = CREATURE_HEALTH[kind] - wounds;
  return now - struck_at >= (left === 0 ? 8 : 50) ? CREATURE_HEALTH[kind] : left;
}

export const citizenHealth = ({ healed_at }: Pick<Citizen, "healed_at">, now: number) =>
  HEALTH_MAX - Math.ceil(Math.max(0, healed_at - now) / 2);

export const liveKey = (citizen: Citizen, key: string) =>
  citizen.keys.find((entry) => entry.public === key && entry.revoked_at === null);

export const bookId = ({ world }: FoundingRecord, good: Good) => world.citizen_slots + GOODS.indexOf(good) - 1;

export function isValidText(text: string, bytesMax: number): boolean {
  const bytes = new TextEncoder().encode(text);
  return bytes.length >= 1 && bytes.length <= bytesMax && bytes.every((byte) => byte >= 32 && byte !== 127);
}

/** Whether a newcomer who earned nothing has been idle for so long that a join may take its slot in `tick`. */
export const hasLapsed = (citizen: Citizen, tick: number, citizenSlots: number) =>
  !citizen.has_earned && tick - citizen.allowance.at > Math.max(4 * citizenSlots, 100);
