// The numbers of docs/reference/rules.md, and what follows from them and the tick alone.

import type { FoundingRecord } from "../protocol/layouts.ts";
import { CREATURES, ITEMS, RESOURCES } from "./content.ts";
import { GOODS, type Creature, type Good, type Resource } from "./layouts.ts";

export const AREA_TILES = 32;
export const REACH = 8;
export const CLAIM_COINS = 10;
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

export const bookId = ({ world }: FoundingRecord, good: Good) =>
  world.citizen_slots + world.entities - world.citizens + GOODS.indexOf(good);
