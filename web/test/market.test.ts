// A second clearing, which follows "The market" in docs/reference/rules.md step by step, against the vectors of the first.

import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { decode, fromHex } from "../src/client/borsh.ts";
import { limitFor, ORDERS_MAX, Outcome, Verb, type Level, type Order } from "../src/client/index.ts";

const { auctions } = JSON.parse(readFileSync(new URL("../../vectors/rules.json", import.meta.url), "utf8"));

const u64 = (value: bigint) => BigInt.asUintN(64, value);
const splitMix = (state: bigint) => () => {
  let z = (state = u64(state + 0x9e3779b97f4a7c15n));
  z = u64((z ^ (z >> 30n)) * 0xbf58476d1ce4e5b9n);
  z = u64((z ^ (z >> 27n)) * 0x94d049bb133111ebn);
  return z ^ (z >> 31n);
};
const part = (amount: number, n: number, d: number, lot: bigint) =>
  d === 0 ? 0 : Number((BigInt(amount * n) + ((lot * BigInt(d)) >> 64n)) / BigInt(d));

type Side = Order["side"];
type Entry = { citizen: number; order: Order; place: number };
type Tier = { price: number; amount: number; filled: number; level?: Level; entries: Entry[] };
const left = ({ amount, filled }: { amount: number; filled: number }) => amount - filled;

class Market {
  levels: Record<Side, Level[]> = { buy: [], sell: [] };
  lastPrice = 0;
  readonly orders = Array.from({ length: 10 }, () => ({ next: 0, all: new Map<number, Order>() }));
  readonly pools = new Map<number, { amount: number; filled: number; coins: number }>();
  readonly spares = new Map<number, number>();
  outcomes: Outcome[] = [];
  draw = () => 0n;

  constructor(readonly head: number) {}

  run(actions: [number, Verb][]): void {
    this.outcomes = [];
    const entries: Entry[] = [];
    actions.forEach(([citizen, verb], place) => {
      if (verb.type !== "trade") return;
      const own = this.orders[citizen]!;
      if (own.all.size === ORDERS_MAX) return (this.outcomes[place] = { type: "failed", failure: "too_many_orders" });
      const order = { ...verb, price: limitFor(verb.side, verb.price)!, number: own.next++, pool: 0 };
      own.all.set(order.number, order);
      entries.push({ citizen, order, place });
    });
    actions.forEach(([citizen, verb], place) => {
      if (verb.type === "cancel") this.outcomes[place] = this.cancel(citizen, verb.order);
    });
    const [bids, asks] = [this.tiers("buy", entries), this.tiers("sell", entries)];
    this.match(bids, asks);
    for (const tier of bids) this.fill("buy", tier);
    for (const tier of asks) this.fill("sell", tier);
  }

  cancel(citizen: number, number: number): Outcome {
    const order = this.orders[citizen]!.all.get(number);
    if (!order) return { type: "failed", failure: "no_such_order" };
    this.orders[citizen]!.all.delete(number);
    const [{ side, good, price, amount }, pool] = [order, this.pools.get(order.pool)!];
    const filled = part(amount, pool.filled, pool.amount, this.draw());
    const coins = part(filled, pool.coins, pool.filled, this.draw());
    [pool.amount, pool.filled, pool.coins] = [pool.amount - amount, pool.filled - filled, pool.coins - coins];
    this.tidy(side);
    if (pool.amount === 0) this.spares.set(order.pool, this.next(this.head)).set(this.head, order.pool);
    return { type: "cancelled", side, good, price, filled, coins, returned: amount - filled, order: number };
  }

  tiers(side: Side, all: Entry[]): Tier[] {
    const tiers: Tier[] = this.levels[side].map((level) => {
      return { price: level.price, amount: level.open, filled: 0, level, entries: [] };
    });
    for (const entry of all.filter(({ order }) => order.side === side)) {
      const { price, amount } = entry.order;
      let tier = tiers.find((it) => !it.level && it.price === price);
      if (!tier) tiers.push((tier = { price, amount: 0, filled: 0, entries: [] }));
      tier.amount += amount;
      tier.entries.push(entry);
    }
    return tiers.sort(bestFirst(side));
  }

  match(bids: Tier[], asks: Tier[]): void {
    let bid, ask;
    while ((bid = bids.find(left)) && (ask = asks.find(left)) && bid.price >= ask.price) {
      const amount = Math.min(left(bid), left(ask));
      [bid.filled, ask.filled] = [bid.filled + amount, ask.filled + amount];
    }
    const got = (tiers: Tier[]) => tiers.filter((tier) => tier.filled > 0);
    if (got(bids).length === 0) return;
    const low = Math.max(...[...got(asks), ...bids.filter(left)].map(({ price }) => price));
    const high = Math.min(...[...got(bids), ...asks.filter(left)].map(({ price }) => price));
    const hasLevel = (tiers: Tier[]) => got(tiers).some(({ level }) => level);
    this.lastPrice = hasLevel(asks) ? low : hasLevel(bids) ? high : (low + high) >> 1;
  }

  fill(side: Side, tier: Tier): void {
    let [rest, sum, given] = [tier.filled, 0, 0];
    for (const pool of tier.level?.pools.flatMap((id) => this.pools.get(id) ?? []) ?? []) {
      const filled = Math.min(rest, left(pool));
      [rest, pool.filled, pool.coins] = [rest - filled, pool.filled + filled, pool.coins + filled * this.lastPrice];
    }
    const lot = tier.level ? 0n : this.draw();
    for (const { citizen, order, place } of tier.entries) {
      const filled = part((sum += order.amount), tier.filled, tier.amount, lot) - given;
      given += filled;
      order.amount -= filled;
      if (order.amount > 0) this.join(order);
      else this.orders[citizen]!.all.delete(order.number);
      const { good, price, amount: resting, number } = order;
      const coins = filled * this.lastPrice;
      this.outcomes[place] = { type: "traded", side, good, price, filled, coins, resting, order: number };
    }
    this.tidy(side);
  }

  join(order: Order): void {
    let level = this.levels[order.side].find(({ price }) => price === order.price);
    if (!level) this.levels[order.side].push((level = { price: order.price, open: 0, pools: [] }));
    order.pool = level.pools.findLast(Boolean) ?? 0;
    if (this.pools.get(order.pool)?.filled !== 0) {
      order.pool = this.next(this.head);
      this.spares.set(this.head, this.next(order.pool));
      this.pools.set(order.pool, { amount: 0, filled: 0, coins: 0 });
      level.pools = [...level.pools.filter(Boolean), order.pool];
    }
    this.pools.get(order.pool)!.amount += order.amount;
  }

  /** Drops the pools and levels that have nothing open. */
  tidy(side: Side): void {
    for (const level of this.levels[side]) {
      const ids = level.pools.filter((id) => id && left(this.pools.get(id)!));
      level.open = ids.reduce((sum, id) => sum + left(this.pools.get(id)!), 0);
      level.pools = [...ids, 0, 0].slice(0, 2);
    }
    this.levels[side] = this.levels[side].filter(({ open }) => open > 0).sort(bestFirst(side));
  }

  next = (id: number) => this.spares.get(id) ?? id + 1;
}

const bestFirst = (side: Side) => (one: { price: number }, other: { price: number }) =>
  side === "buy" ? other.price - one.price : one.price - other.price;

test("the specification gives the same outcomes and books as the rules", () => {
  const market = new Market(auctions[0].head_id);
  for (const { tick, seed, book_id, citizen_verb_outcome, book } of auctions) {
    const actions: [number, string, string][] = citizen_verb_outcome;
    const last = new DataView(fromHex(seed).buffer).getBigUint64(24, true);
    market.draw = splitMix(splitMix(last ^ BigInt(tick))() ^ BigInt(book_id));
    market.run(actions.map(([citizen, verb]) => [citizen, decode(Verb, fromHex(verb))]));
    expect(market.outcomes).toEqual(actions.map(([, , outcome]) => decode(Outcome, fromHex(outcome))));
    expect({ good: "wood", last_price: market.lastPrice, bids: market.levels.buy, asks: market.levels.sell }).toEqual(
      book,
    );
  }
});

test("a price is rounded to a limit in its owner's favour", () => {
  const limits = (side: Side) => [0, 50, 51, 999, 20_001].map((price) => limitFor(side, price));
  expect(limits("buy")).toEqual([null, 50, 50, 950, 20_000]);
  expect(limits("sell")).toEqual([null, 50, 55, 1_000, null]);
});
