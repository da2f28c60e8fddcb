// How the page puts the game's values into words.

import type { Citizen, CreatureKind, Failure, Fate, Good, Goods, Harm, Lot } from "../client/index.ts";
import type { Outcome, Thing, Verb } from "../client/index.ts";
import {
  creatureHealth,
  CREATURES,
  isFree,
  ITEMS,
  level,
  QUESTS,
  RECIPES,
  refusalOf,
  RESOURCES,
  stock,
} from "../client/index.ts";
import { HOUSE_STAGES, houseStage } from "./art/scenery.ts";
import type { Deed } from "./deeds.ts";
import { isolated } from "./direction.ts";

export const figure = (value: number) => value.toLocaleString("en");
/** At most five characters, and never more than the value. */
export const compact = (value: number): string =>
  value < 10_000 ? figure(value) : value.toLocaleString("en", { notation: "compact", roundingMode: "floor" });
export const some = (amount: number, thing: string) => `${figure(amount)} ${thing}${amount === 1 ? "" : "s"}`;
export const short = (hex: string) => `${hex.slice(0, 8)}…`;

/** Typed or pasted text as the rules take it: a control character, such as a tab, becomes a space. */
export const plainText = (text: string) => text.replace(/\p{Cc}/gu, " ").trim();

export const capital = (text: string) => text[0]!.toUpperCase() + text.slice(1);
export const nameOf = (good: Good) => ITEMS[good].title.toLowerCase();

export function pluralOf(good: Good): string {
  const name = nameOf(good);
  return /(wood|stone|ore|oak|coal|wort|mail)$/.test(name) ? name : `${name}s`.replace("tooths", "teeth");
}

export const count = (amount: number, good: Good) =>
  `${figure(amount)} ${amount === 1 ? nameOf(good) : pluralOf(good)}`;

/** Empty if there are none. */
export const goodsInWords = (goods: Partial<Goods>) =>
  Object.entries(goods)
    .flatMap(([good, amount]) => (amount ? count(amount, good as Good) : []))
    .join(" and ");

export const lotsInWords = (lots: Lot[]) =>
  lots.map(({ good, amount }) => count(amount, good)).join(" and ") || "nothing";

export const isDangerous = (kind: CreatureKind, me: Citizen) => CREATURES[kind].level > level(me.career.xp.combat) + 2;

export function duration(ms: number): string {
  const seconds = Math.max(0, ms) / 1000;
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${figure(Math.floor(seconds / 3600))} h`;
}

const FAILURES: Record<Failure, string> = {
  malformed: "The world did not understand that",
  already_joined: "You have joined already",
  bad_text: "That text is not allowed",
  blocked: "The way is blocked",
  no_such_target: "There is no such thing",
  out_of_reach: "Too far away",
  exhausted: "Nothing left: it will grow back",
  unskilled: "Your level is too low for that",
  not_enough: "You do not have enough",
  already_slain: "Someone got there first",
  winded: "Out of breath: wait a moment",
  bad_amount: "That amount will not do",
  wrong_good: "Not with that good",
  no_such_order: "That order is gone",
  no_such_vault: "There is no such vault",
  plot_taken: "Someone has claimed that plot",
  has_other_plot: "You have a plot already",
  too_many_orders: "You have too many orders: cancel one",
  bound: "You can part only with what your bag holds beyond your welcome gift",
  no_such_offer: "That offer no longer stands",
  too_much_said: "You said too much at once",
  not_owner: "Only an owner's key may do that",
  bad_key: "That key cannot be added",
  no_such_key: "There is no such key",
  too_many_keys: "Too many keys",
  last_owner: "The last owner's key must stay",
  rules_panicked: "The game's rules crashed on that, so it was undone",
  over_budget: "That needed more work than its price allows, so it was undone",
  broken_limit: "The game's rules broke a limit, so that was undone",
  settlement_failed: "That was done, but its settlement met a bug in the game's rules",
};

export function verbInWords(verb: Verb): string {
  switch (verb.type) {
    case "move":
      return `Walk to ${verb.to.x}, ${verb.to.y}`;
    case "craft":
      return `Craft ${nameOf(RECIPES[verb.recipe].makes)}`;
    case "equip":
    case "swap":
      return `Put on the ${nameOf(verb.good)}`;
    case "claim":
    case "finish":
      return "Finish the quest";
    case "trade":
      return `${verb.side === "buy" ? "Buy" : "Sell"} ${count(verb.amount, verb.good)} at ${figure(verb.price)}`;
    case "cancel":
      return "Close an order";
    case "deposit":
    case "withdraw":
      return `${verb.type === "deposit" ? "Deposit" : "Withdraw"} ${count(verb.amount, verb.good)}`;
    case "claim_handle":
      return `Take the handle @${verb.handle}`;
    case "befriend":
      return verb.is_on ? "Add a friend" : "Remove a friend";
    case "mute":
      return `${verb.is_on ? "List" : "Unlist"} ${some(verb.citizens.length, "muted citizen")}`;
    case "subscribe":
      return verb.is_on ? "Subscribe to a mute list" : "Unsubscribe from a mute list";
    case "letter":
      return "Send a letter";
    case "visit":
      return `Go to citizen ${verb.citizen}`;
    default:
      return verb.type[0]!.toUpperCase() + verb.type.slice(1).replace("_", " ");
  }
}

function harmInWords(harm: Harm | null): string {
  if (!harm?.taken) return "";
  return harm.health === 0 ? ", and fainted" : `, took ${harm.taken}`;
}

export function outcomeInWords(outcome: Outcome): string {
  switch (outcome.type) {
    case "failed":
      return FAILURES[outcome.failure];
    case "joined":
      return "Joined the world";
    case "moved":
      // A travel sets the citizen down at once, so its walk has no length.
      return `${outcome.from_dx || outcome.from_dy ? "Set off for" : "Arrived at"} ${outcome.to.x}, ${outcome.to.y}`;
    case "said":
      return "Said it";
    case "gathered":
      return `Gathered ${count(outcome.amount, outcome.good)}${harmInWords(outcome.harm)}`;
    case "crafted":
      return `Crafted ${count(outcome.times, RECIPES[outcome.recipe].makes)}`;
    case "fought":
      return `Hit a ${CREATURES[outcome.kind].title.toLowerCase()} for ${outcome.dealt}${harmInWords(outcome.harm)}`;
    case "equipped":
      return `Put on the ${nameOf(outcome.good)}`;
    case "mended":
      return `Mended the ${outcome.slot} for ${count(outcome.coins, "coin")}`;
    case "rewarded":
      return `Finished “${QUESTS[outcome.quest].title}”`;
    case "traded": {
      const { side, good, filled, coins, resting, price } = outcome;
      const done = `${side === "buy" ? "Bought" : "Sold"} ${count(filled, good)} for ${count(coins, "coin")}`;
      if (filled) return resting ? `${done}; ${figure(resting)} waiting` : done;
      return `${side === "buy" ? "Bid for" : "Offered"} ${count(resting, good)} at ${figure(price)}`;
    }
    case "cancelled": {
      const { side, good, price, filled, coins, returned } = outcome;
      const back = side === "buy" ? count(price * returned, "coin") : count(returned, good);
      const done = `${side === "buy" ? "Bought" : "Sold"} ${count(filled, good)} for ${count(coins, "coin")}`;
      if (filled) return returned ? `${done}; got back ${back}` : done;
      return `Got back ${back}`;
    }
    case "offered":
      return "Made an offer";
    case "accepted":
      return `Got ${lotsInWords(outcome.terms.gives)} for ${lotsInWords(outcome.terms.wants)}`;
    case "retracted":
      return "Took the offer back";
    case "deposited":
      return `Deposited ${count(outcome.amount, outcome.good)}`;
    case "withdrew":
      return `Withdrew ${count(outcome.amount, outcome.good)}`;
    case "built":
      return outcome.claimed ? "Claimed a plot" : `Built up to size ${figure(outcome.size)}`;
    case "keys_changed":
      return "Keys changed";
  }
}

/** The verbs of recovery share their outcomes with changes of keys. Each has its words for success and for failure. */
const RECOVERY: Partial<Record<Verb["type"], [string, string]>> = {
  name_guardians: ["Your choice of guardians is saved", "Those guardians cannot be named"],
  approve_recovery: ["Approved the new key", "That key cannot be approved now"],
  withdraw_approval: ["Took the approval back", "There was no approval to take back"],
  cancel_recovery: ["Cancelled it", "Nothing was left to cancel. Check your keys and your guardians"],
};

/** The verbs of handles, lists and letters borrow the outcomes of others, so the verb decides what one means. */
export function resultInWords(verb: Verb | null | undefined, outcome: Outcome): string {
  const recovery = verb && RECOVERY[verb.type];
  if (recovery) return recovery[outcome.type === "failed" ? 1 : 0];
  if (verb && verb.type !== "say" && outcome.type === "said") return `Done: ${verbInWords(verb).toLowerCase()}`;
  return (verb && refusalOf(verb, outcome)) ?? outcomeInWords(outcome);
}

export const REVOKED = "its key was revoked";
export const USELESS_PASSKEY = "It restores nothing, so delete it if your passkey manager lists it, and add another";

/** For the page's own actions, of which only a passkey's adds an owner. */
export function notDoneInWords(verb: Verb, why: string): string {
  if (verb.type === "add_key" && verb.owner) return `Your passkey was not added: ${why}. ${USELESS_PASSKEY}`;
  return `“${verb.type === "say" ? `Say: ${isolated(verb.text)}` : verbInWords(verb)}” was not done: ${why}`;
}

export function rejectionInWords({ type }: Fate, isKeyRevoked = false): string {
  if (type === "displaced") return "another tab was quicker";
  return isKeyRevoked ? REVOKED : "it did not reach the witnesses in time";
}

export const fateInWords = (fate: Fate, verb?: Verb): string =>
  fate.type === "applied" ? resultInWords(verb, fate.outcome) : `Not done: ${rejectionInWords(fate)}`;

/** An outcome says what was asked for, and a rejection does not. */
export function deedInWords({ verb, fate, isKeyRevoked }: Deed): string {
  if (!fate) return verbInWords(verb);
  if (fate.type === "applied") return resultInWords(verb, fate.outcome);
  return notDoneInWords(verb, rejectionInWords(fate, isKeyRevoked));
}

const OTHER_WORLD = "the founding record is another world's";

/** The library's message lists the witnesses that it asked, each with its trouble. */
export function openingTroubleInWords(message: string): string {
  return message.split("; ").every((trouble) => trouble.includes(OTHER_WORLD))
    ? `These witnesses do not run the world that was asked for: ${OTHER_WORLD}. Check the link.`
    : `${message} Still trying.`;
}

export function thingInWords(thing: Thing, now: number, me?: Citizen | null): string {
  switch (thing.type) {
    case "citizen":
      return isolated(thing.name);
    case "resource": {
      const { gives, skill, level: least, guard } = RESOURCES[thing.kind];
      const isLocked = me && level(me.career.xp[skill]) < least;
      const guarded = guard ? ` · a ${CREATURES[guard].title.toLowerCase()} guards it` : "";
      return `Gather ${pluralOf(gives)} · ${isLocked ? `needs ${skill} ${least}` : `${stock(thing, now)} left`}${guarded}`;
    }
    case "creature": {
      const { title, level, strength } = CREATURES[thing.kind];
      return `Hunt ${title.toLowerCase()} · level ${level} · ${creatureHealth(thing, now)} health · hits up to ${strength}`;
    }
    case "plot":
      if (thing.owner === null) return "Free plot · build here";
      if (isFree(thing, now)) return "Abandoned plot · build here";
      return `The ${HOUSE_STAGES[houseStage(thing.size)]!.name} of citizen ${thing.owner}`;
  }
}
