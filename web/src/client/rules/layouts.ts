// Every structure of docs/rules.md, under the names it has there.

import * as b from "../borsh.ts";
import { Area } from "../protocol/layouts.ts";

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

/** The top three bits of a tag, plus one, are the verb's price in units of work. */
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
const Failure = b.oneOf([
  "malformed", "already_joined", "bad_text", "blocked", "no_such_target", "out_of_reach", "exhausted", "unknown_recipe",
  "not_enough", "already_slain", "too_weak", "bad_amount", "wrong_good", "no_such_order", "no_such_vault", "plot_taken",
  "has_other_plot", "not_owner", "bad_key", "no_such_key", "too_many_keys", "last_owner",
]);
export type Failure = b.Of<typeof Failure>;

export const Outcome = b.union({
  failed: { failure: Failure },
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
  keys_changed: {},
});
export type Outcome = b.Of<typeof Outcome>;

const Key = b.struct({
  public: PublicKey,
  owner: b.bool,
  revoked_at: b.option(b.u64),
  window: b.struct({ highest: b.bigU64, used: b.hex(64) }),
});

const Order = b.struct({ number: b.u64, citizen: b.u32, price: b.u32, amount: b.u32 });
export type Order = b.Of<typeof Order>;

/** `Record` in the rules; that name is taken in TypeScript. */
export const EntityRecord = b.union({
  citizen: {
    name: b.string,
    walk: Walk,
    speech: b.option(Speech),
    healed_at: b.u32,
    bag: Goods,
    plot: b.option(b.u32),
    vaults: b.u32,
    has_earned: b.bool,
    allowance: b.struct({ spent: b.u8, at: b.u64 }),
    keys: b.list(Key),
  },
  resource,
  creature,
  plot,
  book: { good: Good, next_order: b.u64, bids: b.list(Order), asks: b.list(Order) },
});
export type EntityRecord = b.Of<typeof EntityRecord>;
export type Citizen = Extract<EntityRecord, { type: "citizen" }>;
export type Resource = Extract<EntityRecord, { type: "resource" }>;
export type Creature = Extract<EntityRecord, { type: "creature" }>;
export type Plot = Extract<EntityRecord, { type: "plot" }>;

const scroll = { written: b.u32, scroll: b.bytes };
export const Page = b.union({ vault: { holds: Goods, ...scroll }, journal: scroll, house: scroll });
export type Page = b.Of<typeof Page>;

export const Sight = b.union({ citizen: { walk: Walk }, resource, creature, plot, name: { text: b.string }, speech });
export type Sight = b.Of<typeof Sight>;
