// The quest line as the page leads through it: what to do next, worked out from the tables, and news of progress.

import { areaOf, creatureHealth, CREATURES, currentQuest, ITEMS, level, namesOf } from "../client/index.ts";
import { QUESTS, RECIPES, REGIONS, RESOURCES, SKILLS, SLOTS, stock } from "../client/index.ts";
import type { Citizen, CreatureKind, Good, Goods, Recipe, ResourceKind, Skill, Thing, Verb } from "../client/index.ts";
import { exactly } from "./amendments.ts";
import type { Game, Panel } from "./game.ts";
import { read } from "./storage.ts";
import { capital, goodsInWords, nameOf, pluralOf } from "./words.ts";

export const CLAIM = { type: "claim" } as const;
export const isClaim = ({ type }: Verb) => type === "claim" || type === "finish";
export const isClaimPending = (game: Game) => game.deeds.own.some(({ verb, fate }) => !fate && isClaim(verb));

export interface Step {
  text: string;
  /** The map points at the nearest such thing. */
  thing?: (thing: Thing, now: number) => boolean;
  /** This button is lit, and this row of Craft. */
  panel?: Panel | "chat";
  recipe?: Recipe;
}

export const questOf = (game: Game) => game.me && currentQuest(game.me, game.land);
export const levelOf = (me: Citizen, skill: Skill) => level(me.career.xp[skill]);
export const skillFor = (gear: { slot: string }): Skill => (gear.slot === "tool" ? "crafting" : "combat");

export function nextStep(game: Game): Step | undefined {
  const [me, quest] = [game.me!, questOf(game)];
  if (!quest || quest.done >= quest.count || quest.since > game.rulesVersion) return undefined;
  const { goal } = quest;
  switch (goal.type) {
    case "walk":
      return { text: "Click or tap the ground, or hold W, A, S or D." };
    case "say":
      return { text: "Type in the chat box.", panel: "chat" };
    case "deposit":
      return { text: "Open Bank, and deposit something.", panel: "bank" };
    case "trade":
      return { text: "Open Market, and place an order.", panel: "market" };
    case "visit":
      return { text: `Open Travel, and choose ${REGIONS[goal.of].title}.`, panel: "travel" };
    case "level":
      return train(game, goal.of, quest.count);
    case "wound":
      return hunt(game, goal.of);
    case "wear": {
      const { gear } = ITEMS[goal.of];
      if (!me.bag[goal.of]) return obtain(game, goal.of, 1);
      if (levelOf(me, skillFor(gear)) < gear.level) return train(game, skillFor(gear), gear.level);
      return { text: `Open Bag, and put on the ${nameOf(goal.of)}.`, panel: "bag" };
    }
    default:
      return obtain(game, goal.of, quest.count - quest.done);
  }
}

/** The first thing to do towards `amount` more of a good. */
function obtain(game: Game, good: Good, amount: number): Step {
  const me = game.me!;
  const resource = namesOf(RESOURCES).find((kind) => RESOURCES[kind].gives === good);
  const recipe = namesOf(RECIPES).find((name) => RECIPES[name].makes === good);
  if (resource) return gather(game, resource);
  if (!recipe) return hunt(game, namesOf(CREATURES).find((kind) => CREATURES[kind].drops === good) ?? "hare");
  if (levelOf(me, "crafting") < RECIPES[recipe].level) return train(game, "crafting", RECIPES[recipe].level);
  for (const [part, each] of Object.entries(RECIPES[recipe].takes) as [Good, number][]) {
    if (me.bag[part] < each * amount) return obtain(game, part, each * amount - me.bag[part]);
  }
  return { text: `Open Craft, and make ${goodsInWords({ [good]: amount })}.`, panel: "craft", recipe };
}

function train(game: Game, skill: Skill, goal: number): Step {
  const how = skill === "combat" ? "Hunt" : skill === "crafting" ? "Craft anything" : "Gather";
  const text = `${how} until your ${skill} is level ${goal}. It is ${levelOf(game.me!, skill)}.`;
  return { text, panel: skill === "crafting" ? "craft" : "skills" };
}

function gather(game: Game, kind: ResourceKind): Step {
  const { title, gives, skill, level } = RESOURCES[kind];
  if (levelOf(game.me!, skill) < level) return train(game, skill, level);
  return seek(game, kind, `Gather ${pluralOf(gives)}: click the ${title.toLowerCase()} under the arrow.`);
}

const hunt = (game: Game, kind: CreatureKind) =>
  seek(game, kind, `Click the ${CREATURES[kind].title.toLowerCase()} under the arrow, to hunt it.`);

export const isWorkable = (thing: Thing, now: number) =>
  thing.type === "resource" ? stock(thing, now) > 0 : thing.type === "creature" && creatureHealth(thing, now) > 0;

function seek(game: Game, kind: ResourceKind | CreatureKind, text: string): Step {
  const isOfKind = (thing: Thing) => "kind" in thing && thing.kind === kind;
  for (const each of game.things.values()) {
    if (isOfKind(each)) return { text, thing: (thing, now) => isOfKind(thing) && isWorkable(thing, now) };
  }
  const home = Object.values(REGIONS).find(({ resources, prizes, creatures, lair }) =>
    [...resources, ...prizes, ...creatures, lair].includes(kind),
  );
  const { title } = { ...RESOURCES, ...CREATURES }[kind];
  return {
    text: `No ${title.toLowerCase()} is in sight. Travel to ${home?.title ?? "another area"}.`,
    panel: "travel",
  };
}

/** Announces what a tick has brought. */
export function followCareer(game: Game): void {
  let before = game.me;
  game.on("outcome", (outcome) => {
    if (outcome.type === "rewarded") {
      const { title, reward } = QUESTS[outcome.quest];
      const paid = goodsInWords(reward as Partial<Goods>);
      game.notify(`Quest done: ${title}${paid && `. You get ${paid}`}`);
    } else if ("harm" in outcome && outcome.harm?.health === 0) {
      game.notify(`You fainted, and lost ${goodsInWords({ coin: outcome.harm.coins_lost }) || "nothing"}`);
    }
  });
  game.on("tick", () => {
    const [old, me] = [before, (before = game.me)];
    if (me && old?.keys[0]?.public === me.keys[0]?.public) announce(game, old!, me);
  });
  game.deeds.on("fate", ({ verb, fate, citizen }) => {
    if (isClaim(verb) && fate!.outcome) game.store(claimedName(game, citizen), fate!.tick);
  });
  claimQuests(game);
}

const claimedName = (game: Game, citizen = game.saved.citizen): string => `hollowmere:${game.id}:claimed:${citizen}`;

/**
 * Before version 3 of the rules a claim names no quest, so a second one would finish the next quest. None is sent while
 * any tab has one on its way, or has had one applied that this tab's record does not show yet.
 */
export async function claim(game: Game): Promise<boolean> {
  const nameNow = () => `${claimedName(game)}:${game.me?.career.quest}`;
  const name = nameNow();
  async function send(isOurTurn: boolean): Promise<boolean> {
    game.deeds.resume();
    if (!isOurTurn || name !== nameNow()) return false;
    const isBehind = (read<number>(claimedName(game)) ?? 0) > game.tick!.recordTick;
    return !isBehind && !isClaimPending(game) && Boolean(await game.act(exactly(game, CLAIM)));
  }
  // What another tab has stored may reach this one late. Browsers have locks only over https and on localhost.
  return navigator.locks?.request(name, { ifAvailable: true }, (lock) => send(lock !== null)) ?? send(true);
}

/**
 * Claims each quest that this page's own actions have finished, unless it takes goods from the bag.
 * No other device then claims it by itself.
 */
function claimQuests(game: Game): void {
  /** The last record's tick, the quest that was done in it, and how many actions have applied since. */
  let last: { tick: number; done?: string; actions: number } | undefined;
  /** The actions in which the present quest came to be done. */
  let finish: { quest: string; after: number; through: number; actions: number } | undefined;
  let isClaiming = false;
  game.on("tick", ({ tick, me, outcomes }) => {
    if (last) last.actions += outcomes.length;
    if (me === undefined) return;
    const quest = questOf(game);
    const done = quest && quest.done >= quest.count && quest.goal.type !== "bring" ? quest.name : undefined;
    if (done !== last?.done)
      finish = done && last && { quest: done, after: last.tick, through: tick, actions: last.actions };
    last = { tick, done, actions: 0 };
  });
  // Only now are this page's fates known.
  game.on("settled", async () => {
    const [quest, due] = [questOf(game), finish];
    if (!due || quest?.name !== due.quest || quest.since > game.rulesVersion || isClaiming || !game.hasLiveKey) return;
    const own = game.deeds.own.filter(({ fate }) => fate?.outcome && due.after < fate.tick && fate.tick <= due.through);
    if (own.length === 0 || own.length < due.actions) return;
    isClaiming = true;
    // The next quest wants something else, so the work for this one ends.
    if (quest.goal.type === "gather" || quest.goal.type === "wound") game.errands.stop();
    if ((await claim(game)) && finish === due) finish = undefined;
    isClaiming = false;
  });
}

function announce(game: Game, old: Citizen, me: Citizen): void {
  for (const skill of SKILLS) {
    if (levelOf(me, skill) > levelOf(old, skill)) game.notify(`${capital(skill)} is now level ${levelOf(me, skill)}`);
  }
  for (const slot of SLOTS) {
    const worn = me.career.gear[slot];
    if (worn?.uses === 0 && old.career.gear[slot]?.uses) game.notify(`Your ${nameOf(worn.good)} broke. Mend it in Bag`);
  }
  const region = game.land.region(areaOf(me.walk.to));
  if (region !== game.land.region(areaOf(old.walk.to))) game.notify(`Now entering ${REGIONS[region].title}`);
}
