// The market's prices, and what a citizen may part with. See "The market" and "The gift" in docs/reference/rules.md.

import type { Citizen, Good, Order, Pool } from "./layouts.ts";

export const ORDERS_MAX = 8;
export const OFFER_TICKS = 200;
export const OFFER_LOTS_MAX = 4;
export const DAY_TICKS = 144_000;
export const PRICE_MAX = 20_000;

// prettier-ignore
const PRICE_STEPS = [[50, 1], [200, 5], [500, 10], [2_000, 50], [5_000, 100], [PRICE_MAX, 500]] as const;

/** The limit that an order at this price gets: the nearest step that is no worse for its owner. */
export function limitFor(side: Order["side"], price: number): number | null {
  if (side === "buy") price = Math.min(price, PRICE_MAX);
  const step = PRICE_STEPS.find(([upTo]) => price <= upTo)?.[1];
  return (step && (side === "buy" ? Math.floor : Math.ceil)(price / step) * step) || null;
}

/** How much of a good in the bag may be sold, bid, offered or paid for a plot. The rest is the newcomer's gift. */
export const spare = ({ bag, dealings }: Pick<Citizen, "bag" | "dealings">, good: Good) =>
  Math.max(0, bag[good] - dealings.bound[good]);

/** How many of an order's goods have changed hands. A fraction is rounded by lot when the order is cancelled. */
export const filledOf = (order: Order, pool: Pool) => (order.amount * pool.filled) / pool.amount;

/** Whether anyone may claim a plot. */
export const isFree = ({ owner, held_until }: { owner: number | null; held_until: number }, now: number) =>
  owner === null || now > held_until;
