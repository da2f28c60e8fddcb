// Every structure of docs/rules.md, under the names it has there.

import * as b from "../borsh.ts";
import { Area } from "../protocol/layouts.ts";
import { ACCOUNT_OUTCOMES, RawRecord, type Account } from "../protocol/records.ts";

// prettier-ignore
export const GOODS = [
  "coin", "wood", "stone", "ore", "herb", "hide", "plank", "brick", "iron", "salve", "tool", "sword", "cloak",
] as const;
const Good = b.oneOf(GOODS);
export type Good = b.Of<typeof Good>;

const Goods = b.struct(Object.fromEntries(GOODS.map((good) => [good, b.u64])) as Record<Good, b.Codec<number>>);
export type Goods = b.Of<typeof Goods>;

const Recipe = b.oneOf(["plank", "brick", "iron", "salve", "tool", "sword", "cloak", "woven_cloak"]);
export type Recipe = b.Of<typeof Recipe>;

const Side = b.oneOf(["buy", "sell"]);
const PublicKey = b.hex(32);

const Tile = b.struct({ x: b.u16, y: b.u16 });
export type Tile = b.Of<typeof Tile>;

const walk = { to: Tile, from_dx: b.i8, from_dy: b.i8, started: b.u32 };
const Walk = b.struct(walk);
export type Walk = b.Of<typeof Walk>;

const speech = { at: b.u32, text: b.string };
const Speech = b.struct(speech);
export type Speech = b.Of<typeof Speech>;

const resource = { kind: b.oneOf(["tree", "quarry", "vein", "herbs"]), tile: Tile, full_at: b.u32 };
const creature = { kind: b.oneOf(["hare", "boar", "wolf"]), den: Tile, wounds: b.u8, struck_at: b.u32 };
const plot = { tile: Tile, owner: b.option(b.u32), size: b.u32 };
const stash = { vault: b.u32, good: Good, amount: b.u64 };

/** The top three bits of a tag, plus one, are the verb's price in units of work. Joins and keys are the engine's. */
// prettier-ignore
const VERB_TAGS = {
  join: 0xe0, move: 0x01, travel: 0x22, say: 0x83, gather: 0x04, craft: 0x05, attack: 0x06, trade: 0x27,
  cancel: 0x28, deposit: 0x89, withdraw: 0x8a, build: 0x8b, add_key: 0x4c, revoke_key: 0x4d, replace_key: 0x4e,
};

const verbs = {
  join: { name: b.string },
  move: { to: Tile },
  travel: { area: Area },
  say: { text: b.string },
  gather: { resource: b.u32 },
  craft: { recipe: Recipe },
  attack: { creature: b.u32 },
  trade: { side: Side, good: Good, price: b.u32, amount: b.u32 },
  cancel: { good: Good, order: b.u64 },
  deposit: stash,
  withdraw: stash,
  build: { plot: b.u32, material: Good },
  add_key: { key: PublicKey, owner: b.bool },
  revoke_key: { key: PublicKey },
  replace_key: { key: PublicKey },
};
export const Verb = b.union(verbs, VERB_TAGS);
export type Verb = b.Of<typeof Verb>;

// prettier-ignore
const FAILURES = [
  "malformed", "bad_text", "blocked", "no_such_target", "out_of_reach", "exhausted", "unknown_recipe", "not_enough",
  "already_slain", "too_weak", "bad_amount", "wrong_good", "no_such_order", "no_such_vault", "plot_taken", "has_other_plot",
] as const;
export type Failure = (typeof FAILURES)[number] | Exclude<(typeof ACCOUNT_OUTCOMES)[number], "keys_changed">;

const outcomes = {
  failed: { failure: b.oneOf<Failure>(FAILURES) },
  joined: { at: Tile, inherited: b.bool },
  moved: walk,
  said: {},
  gathered: { good: Good, amount: b.u8 },
  crafted: { recipe: Recipe },
  fought: {
    dealt: b.u8,
    taken: b.u8,
    health: b.u8,
    coins_won: b.u8,
    hides_won: b.u8,
    salve_used: b.bool,
    coins_lost: b.u64,
  },
  traded: { side: Side, good: Good, price: b.u32, filled: b.u32, coins: b.u64, resting: b.u32, order: b.u64 },
  cancelled: { good: Good, amount: b.u64 },
  deposited: { ...stash, holds: Goods },
  withdrew: { ...stash, holds: Goods },
  built: { plot: b.u32, material: Good, claimed: b.bool, size: b.u32 },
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

const Order = b.struct({ number: b.u64, citizen: b.u32, price: b.u32, amount: b.u32 });
export type Order = b.Of<typeof Order>;

export const Sight = b.union({ citizen: { walk: Walk }, resource, creature, plot, name: { text: b.string }, speech });
export type Sight = b.Of<typeof Sight>;

const belongings = { healed_at: b.u32, bag: Goods, plot: b.option(b.u32), vaults: b.u32 };
const book = { good: Good, next_order: b.u64, bids: b.list(Order), asks: b.list(Order) };
const Body = b.union({ citizen: belongings, book }, { citizen: 0, book: 4 });
type Body = b.Of<typeof Body>;
const SPEECH_TICKS = 20;

/** With its account. */
export type Citizen = Extract<Body, { type: "citizen" }> & {
  name: string;
  walk: Walk;
  speech: Speech | null;
} & Account;

/** `Record` in the rules; that name is taken in TypeScript. */
export type EntityRecord = Citizen | Extract<Body | Sight, { type: "resource" | "creature" | "plot" | "book" }>;
export const EntityRecord = b.mapped(RawRecord, assemble, layOut);

function assemble({ sights, body, account }: RawRecord): EntityRecord {
  const [first, name, said] = sights.map(({ bytes }) => b.decode(Sight, bytes));
  if (first?.type === "resource" || first?.type === "creature" || first?.type === "plot") return first;
  const rest = b.decode(Body, body);
  if (rest.type === "book") return rest;
  b.check(first?.type === "citizen" && name?.type === "name" && account, "a citizen's record lacks a part");
  const speech = said?.type === "speech" ? { at: said.at, text: said.text } : null;
  return { ...rest, name: name.text, walk: first.walk, speech, ...account };
}

function layOut(record: EntityRecord): RawRecord {
  const areaOf = ({ x, y }: Tile) => ({ x: x >> 5, y: y >> 5 });
  const seen = (sight: Sight, until: number | null = null) => ({ until, bytes: b.encode(Sight, sight) });
  if (record.type === "book") return { area: null, sights: [], body: b.encode(Body, record), account: null };
  if (record.type !== "citizen") {
    const area = areaOf(record.type === "creature" ? record.den : record.tile);
    return { area, sights: [seen(record)], body: new Uint8Array(), account: null };
  }
  const { walk, name, speech } = record;
  const sights = [seen({ type: "citizen", walk }), seen({ type: "name", text: name })];
  if (speech) sights.push(seen({ type: "speech", ...speech }, speech.at + SPEECH_TICKS));
  return { area: areaOf(walk.to), sights, body: b.encode(Body, record), account: record };
}

export type Resource = Extract<EntityRecord, { type: "resource" }>;
export type Creature = Extract<EntityRecord, { type: "creature" }>;
export type Plot = Extract<EntityRecord, { type: "plot" }>;

const scroll = { written: b.u32, scroll: b.bytes };
export const Page = b.union({ vault: { holds: Goods, ...scroll }, journal: scroll, house: scroll });
export type Page = b.Of<typeof Page>;
