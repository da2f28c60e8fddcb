// Levels, health, stamina, gear and quests (docs/reference/rules.md, "Careers").

import { ITEMS, QUESTS, RECIPES } from "./content.ts";
import { areaOf, type Land } from "./land.ts";
import { namesOf, type Citizen, type Good, type Recipe, type Verb, type Worn } from "./layouts.ts";

export const LEVEL_MAX = 30;
export const STAMINA_MAX = 4;
/** As `times`, this makes as many as the bag allows. */
export const MAKE_ALL = 65_535;

/** The experience at which a level begins. */
export const xpFor = (level: number) => (level - 1) ** 4 + 30 * (level - 1) ** 2;

export function level(xp: number): number {
  let level = 1;
  while (level < LEVEL_MAX && xp >= xpFor(level + 1)) level++;
  return level;
}

export const healthMax = ({ career }: Pick<Citizen, "career">) => 28 + 2 * level(career.xp.combat);

export const citizenHealth = (citizen: Pick<Citizen, "career" | "healed_at">, now: number) =>
  Math.max(0, healthMax(citizen) - Math.max(0, citizen.healed_at - now));

/** How many times the citizen can gather or attack in this tick. */
export const stamina = ({ career }: Pick<Citizen, "career">, now: number) =>
  Math.max(0, STAMINA_MAX - Math.max(0, career.rested_at - now));

export function mendCoins({ good, uses }: Worn): number {
  const whole = ITEMS[good].gear?.uses ?? 1;
  return Math.ceil((ITEMS[good].worth * (whole - uses)) / whole);
}

/** How many times the bag allows a recipe, whatever the level. */
export const craftable = ({ bag }: Pick<Citizen, "bag">, recipe: Recipe) =>
  Math.min(...Object.entries(RECIPES[recipe].takes).map(([good, each]) => Math.floor(bag[good as Good] / each)));

/** Null once the line is finished. Send `claim` when `done` has reached `count`. */
export function currentQuest(citizen: Pick<Citizen, "career" | "bag" | "walk">, land: Land) {
  const { career, bag, walk } = citizen;
  const name = namesOf(QUESTS)[career.quest];
  if (!name) return null;
  const { goal, count } = QUESTS[name];
  let done = career.progress;
  if (goal.type === "visit") done = Number(land.region(areaOf(walk.to)) === goal.of);
  if (goal.type === "level") done = level(career.xp[goal.of]);
  if (goal.type === "bring") done = bag[goal.of];
  if (goal.type === "wear") {
    const { slot, tier } = ITEMS[goal.of].gear;
    const worn = career.gear[slot];
    done = Number(worn !== null && (ITEMS[worn.good].gear?.tier ?? 0) >= tier);
  }
  return { name, ...QUESTS[name], done: Math.min(done, count) };
}

/** The first version of the rules with the verbs that `asSeen` gives. */
export const AS_SEEN_SINCE = 3;

/**
 * The same wish, naming the quest or the worn piece that its sender sees, so that it fails if another device changes that
 * first. Null if the verb leaves nothing unnamed.
 */
export function asSeen(verb: Verb, { career }: Pick<Citizen, "career">): Verb | null {
  const quest = namesOf(QUESTS)[career.quest];
  if (verb.type === "claim" && quest) return { type: "finish", quest };
  if (verb.type !== "equip") return null;
  const { gear } = ITEMS[verb.good];
  return gear && { type: "swap", good: verb.good, worn: career.gear[gear.slot]?.good ?? null };
}
