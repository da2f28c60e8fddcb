// Every structure of docs/reference/rules.md, under the names it has there.

import * as b from "../borsh.ts";
import { Area } from "../protocol/layouts.ts";
import { ACCOUNT_OUTCOMES, ACCOUNT_VERB_TAGS, ACCOUNT_VERBS, RawRecord, type Account } from "../protocol/records.ts";
import { SOCIAL_BODIES, SOCIAL_BODY_TAGS, SOCIAL_PAGE_TAGS, SOCIAL_PAGES } from "../social/layouts.ts";
import { frozen } from "../values.ts";
import { CREATURES, ITEMS, QUESTS, RECIPES, REGIONS, RESOURCES } from "./content.ts";

/** A table's names, in the order of their tags. */
export const namesOf = <T extends object>(table: T) => Object.keys(table) as (keyof T)[];

export const GOODS = frozen(namesOf(ITEMS));
const Good = b.oneOf(GOODS);
export type Good = b.Of<typeof Good>;

/** Every good is there, also those of which there are none. */
export type Goods = Record<Good, number>;
export const goodsOf = (some: Partial<Goods>) => Object.fromEntries(GOODS.map((it) => [it, some[it] ?? 0])) as Goods;
const Goods = b.mapped(
  b.list(b.struct({ good: Good, amount: b.u64 }), b.u8),
  (held) => goodsOf(Object.fromEntries(held.map(({ good, amount }) => [good, amount]))),
  (goods) => GOODS.filter((good) => goods[good] > 0).map((good) => ({ good, amount: goods[good] })),
);

const Recipe = b.oneOf(namesOf(RECIPES));
export type Recipe = b.Of<typeof Recipe>;
const CreatureKind = b.oneOf(namesOf(CREATURES));
export type CreatureKind = keyof typeof CREATURES;
export type ResourceKind = keyof typeof RESOURCES;
export type Region = keyof typeof REGIONS;
export type Quest = keyof typeof QUESTS;

export const SKILLS = ["woodcraft", "mining", "herbalism", "crafting", "combat"] as const;
export type Skill = (typeof SKILLS)[number];
export const SLOTS = ["tool", "weapon", "armour"] as const;
export type Slot = (typeof SLOTS)[number];
const Slot = b.oneOf(SLOTS);

const each = <K extends string, T>(names: readonly K[], codec: b.Codec<T>) =>
  b.struct(Object.fromEntries(names.map((name) => [name, codec])) as Record<K, b.Codec<T>>);

const Worn = b.struct({ good: Good, uses: b.u16 });
export type Worn = b.Of<typeof Worn>;
const Look = each(SLOTS, b.option(Good));
export type Look = b.Of<typeof Look>;
const Career = b.struct({
  rested_at: b.u32,
  strokes: b.u8,
  xp: each(SKILLS, b.u32),
  gear: each(SLOTS, b.option(Worn)),
  quest: b.u8,
  progress: b.u16,
});
export type Career = b.Of<typeof Career>;

const Harm = b.struct({ taken: b.u8, health: b.u8, remedy: b.option(Good), coins_lost: b.u64 });
export type Harm = b.Of<typeof Harm>;

const Side = b.oneOf(["buy", "sell"]);

const Tile = b.struct({ x: b.u16, y: b.u16 });
export type Tile = b.Of<typeof Tile>;

const walk = { to: Tile, from_dx: b.i8, from_dy: b.i8, started: b.u32 };
const Walk = b.struct(walk);
export type Walk = b.Of<typeof Walk>;

const speech = { at: b.u32, text: b.string };
const Speech = b.struct(speech);
export type Speech = b.Of<typeof Speech>;

const resource = { kind: b.oneOf(namesOf(RESOURCES)), tile: Tile, full_at: b.u32 };
const party = b.option(b.array(b.option(b.struct({ citizen: b.u32, at: b.u32 })), 3));
const creature = { kind: CreatureKind, den: Tile, wounds: b.u16, struck_at: b.u32, party };
const plot = { tile: Tile, owner: b.option(b.u32), size: b.u32, held_until: b.u32 };
const stash = { vault: b.u32, good: Good, amount: b.u64 };

const Lot = b.struct({ good: Good, amount: b.u64 });
export type Lot = b.Of<typeof Lot>;
const Terms = b.struct({ gives: b.list(Lot), wants: b.list(Lot) });
export type Terms = b.Of<typeof Terms>;
const offer = { to: b.u32, until: b.u32, terms: Terms };
export type Offer = b.Of<ReturnType<typeof b.struct<typeof offer>>>;
const limit = { side: Side, good: Good, price: b.u32 };

/** The top three bits of a tag, plus one, are the verb's price in units of work. Joins and keys are the engine's. */
// prettier-ignore
const VERB_TAGS = {
  move: 0x01, travel: 0x22, say: 0x83, gather: 0x04, craft: 0x05, attack: 0x06, trade: 0x27,
  cancel: 0x28, deposit: 0x89, withdraw: 0x8a, build: 0x8b, ...ACCOUNT_VERB_TAGS,
  equip: 0x10, mend: 0x11, claim: 0x12, offer: 0x33, accept: 0x34, retract: 0x15, finish: 0x16, swap: 0x17,
  claim_handle: 0xf8, befriend: 0xf9, mute: 0xfa, subscribe: 0xfb, letter: 0xfc, visit: 0x3d,
};

const verbs = {
  ...ACCOUNT_VERBS,
  move: { to: Tile },
  travel: { area: Area },
  say: { text: b.string },
  gather: { resource: b.u32 },
  craft: { recipe: Recipe, times: b.u16 },
  attack: { creature: b.u32 },
  trade: { ...limit, amount: b.u32 },
  cancel: { order: b.u32 },
  deposit: stash,
  withdraw: stash,
  build: { plot: b.u32, material: Good },
  equip: { good: Good },
  mend: { slot: Slot },
  claim: {},
  offer: { to: b.u32, terms: Terms },
  accept: { from: b.u32, terms: Terms },
  retract: {},
  finish: { quest: b.oneOf(namesOf(QUESTS)) },
  swap: { good: Good, worn: b.option(Good) },
  claim_handle: { handle: b.string },
  befriend: { citizen: b.u32, is_on: b.bool },
  mute: { citizens: b.list(b.u32), is_on: b.bool },
  subscribe: { citizen: b.u32, is_on: b.bool },
  letter: { to: b.u32, sealed: b.bytes },
  visit: { citizen: b.u32 },
};
export const Verb = b.union(verbs, VERB_TAGS);
export type Verb = b.Of<typeof Verb>;

// prettier-ignore
const FAILURES = [
  "malformed", "bad_text", "blocked", "no_such_target", "out_of_reach", "exhausted", "unskilled", "not_enough",
  "already_slain", "winded", "bad_amount", "wrong_good", "no_such_order", "no_such_vault", "plot_taken", "has_other_plot",
  "too_many_orders", "bound", "no_such_offer", "too_much_said",
] as const;
export type Failure = (typeof FAILURES)[number] | Exclude<(typeof ACCOUNT_OUTCOMES)[number], "keys_changed">;

const outcomes = {
  failed: { failure: b.oneOf<Failure>(FAILURES) },
  joined: { at: Tile, inherited: b.bool },
  moved: walk,
  said: {},
  gathered: { good: Good, amount: b.u8, harm: b.option(Harm) },
  crafted: { recipe: Recipe, times: b.u16 },
  fought: { kind: CreatureKind, dealt: b.u8, coins_won: b.u16, drops: b.u8, harm: b.option(Harm) },
  traded: { ...limit, filled: b.u32, coins: b.u64, resting: b.u32, order: b.u32 },
  cancelled: { ...limit, filled: b.u32, coins: b.u64, returned: b.u32, order: b.u32 },
  deposited: { ...stash, holds: b.u64 },
  withdrew: { ...stash, holds: b.u64 },
  built: { plot: b.u32, material: Good, claimed: b.bool, size: b.u32 },
  equipped: { good: Good },
  mended: { slot: Slot, coins: b.u32 },
  rewarded: { quest: b.oneOf(namesOf(QUESTS)) },
  offered: { to: b.u32, until: b.u32 },
  accepted: { from: b.u32, terms: Terms },
  retracted: {},
  account: { result: b.oneOf(ACCOUNT_OUTCOMES) },
};
const outcomeTags = Object.fromEntries(Object.keys(outcomes).map((name, at) => [name, name === "account" ? 0xfe : at]));
const RawOutcome = b.union(outcomes, outcomeTags as Record<keyof typeof outcomes, number>);
export type Outcome = Exclude<b.Of<typeof RawOutcome>, { type: "account" }> | { type: "keys_changed" };

/** The game's outcomes and the engine's as one type, in which every failure is a `failed`. */
export const Outcome = b.mapped(
  RawOutcome,
  (raw): Outcome => {
    if (raw.type !== "account") return raw;
    return raw.result === "keys_changed" ? { type: raw.result } : { type: "failed", failure: raw.result };
  },
  (outcome): b.Of<typeof RawOutcome> => {
    if (outcome.type === "keys_changed") return { type: "account", result: outcome.type };
    const isEngines = outcome.type === "failed" && !FAILURES.some((failure) => failure === outcome.failure);
    return isEngines ? { type: "account", result: ACCOUNT_OUTCOMES.find((it) => it === outcome.failure)! } : outcome;
  },
);

const Order = b.struct({ number: b.u32, ...limit, amount: b.u32, pool: b.u32 });
export type Order = b.Of<typeof Order>;
const Level = b.struct({ price: b.u32, open: b.u64, pools: b.array(b.u32, 2) });
export type Level = b.Of<typeof Level>;
const Dealings = b.struct({ bound: Goods, packed_house: b.u32, next_order: b.u32, orders: b.list(Order) });

export const Sight = b.union({
  citizen: { walk: Walk },
  resource,
  creature,
  plot,
  name: { text: b.string, look: Look },
  speech,
  offer,
});
export type Sight = b.Of<typeof Sight>;

const belongings = {
  healed_at: b.u32,
  bag: Goods,
  plot: b.option(b.u32),
  vaults: b.u32,
  career: Career,
  dealings: Dealings,
};
const book = { good: Good, last_price: b.u32, bids: b.list(Level), asks: b.list(Level) };
const pool = { ...limit, amount: b.u64, filled: b.u64, coins: b.u64 };
const Body = b.union(
  { citizen: belongings, book, pool, spare: { next: b.u32 }, ...SOCIAL_BODIES },
  { citizen: 0, book: 4, pool: 5, spare: 6, ...SOCIAL_BODY_TAGS },
);
type Body = b.Of<typeof Body>;
const SPEECH_TICKS = 20;

/** Between a name and its handle. No join can put a tab into a name. */
const HANDLE_MARK = "\t@";

/** Parts the text of the sight `name`. */
export function splitName(text: string): { name: string; handle?: string } {
  const at = text.indexOf(HANDLE_MARK);
  return at < 0 ? { name: text } : { name: text.slice(0, at), handle: text.slice(at + HANDLE_MARK.length) };
}

/** With its account. */
export type Citizen = Extract<Body, { type: "citizen" }> & {
  name: string;
  /** Unique, unlike the name. */
  handle?: string;
  walk: Walk;
  speech: Speech | null;
  offer: Offer | null;
} & Account;

/** `Record` in the rules; that name is taken in TypeScript. */
export type EntityRecord =
  Citizen | Extract<Body | Sight, { type: "resource" | "creature" | "plot" | "book" | "pool" | "spare" | "handles" }>;
export const EntityRecord = b.mapped(RawRecord, assemble, layOut);

function assemble({ sights, body, account }: RawRecord): EntityRecord {
  const [first, name, said, offered] = sights.map(({ bytes }) => (bytes.length ? b.decode(Sight, bytes) : null));
  if (first?.type === "resource" || first?.type === "creature" || first?.type === "plot") return first;
  const rest = b.decode(Body, body);
  if (rest.type !== "citizen") return rest;
  b.check(first?.type === "citizen" && name?.type === "name" && account, "a citizen's record lacks a part");
  const speech = said?.type === "speech" ? { at: said.at, text: said.text } : null;
  const offer = offered?.type === "offer" ? { to: offered.to, until: offered.until, terms: offered.terms } : null;
  return { ...rest, ...splitName(name.text), walk: first.walk, speech, offer, ...account };
}

/** What others see of the gear: all that is not broken. */
export const lookOf = ({ gear }: Career) =>
  Object.fromEntries(SLOTS.map((slot) => [slot, gear[slot]?.uses ? gear[slot].good : null])) as Look;

function layOut(record: EntityRecord): RawRecord {
  const areaOf = ({ x, y }: Tile) => ({ x: x >> 5, y: y >> 5 });
  const seen = (sight: Sight, until: number | null = null) => ({ until, bytes: b.encode(Sight, sight) });
  if (record.type === "book" || record.type === "pool" || record.type === "spare" || record.type === "handles")
    return { area: null, sights: [], body: b.encode(Body, record), account: null };
  if (record.type !== "citizen") {
    const area = areaOf(record.type === "creature" ? record.den : record.tile);
    return { area, sights: [seen(record)], body: new Uint8Array(), account: null };
  }
  const { walk, name, handle, speech, offer } = record;
  const text = handle === undefined ? name : name + HANDLE_MARK + handle;
  const sights = [seen({ type: "citizen", walk }), seen({ type: "name", text, look: lookOf(record.career) })];
  if (speech) sights.push(seen({ type: "speech", ...speech }, speech.at + SPEECH_TICKS));
  else if (offer) sights.push({ until: null, bytes: new Uint8Array() });
  if (offer) sights.push(seen({ type: "offer", ...offer }, offer.until + 1));
  return { area: areaOf(walk.to), sights, body: b.encode(Body, record), account: record };
}

export type Resource = Extract<EntityRecord, { type: "resource" }>;
export type Creature = Extract<EntityRecord, { type: "creature" }>;
export type Pool = Extract<EntityRecord, { type: "pool" }>;
export type Plot = Extract<EntityRecord, { type: "plot" }>;

const scroll = { written: b.u32, scroll: b.bytes };
export const Page = b.union(
  { vault: { holds: Goods, ...scroll }, journal: scroll, house: scroll, ...SOCIAL_PAGES },
  { vault: 0, journal: 1, house: 2, ...SOCIAL_PAGE_TAGS },
);
export type Page = b.Of<typeof Page>;
