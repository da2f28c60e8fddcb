// The page's watch over orders, with a pretend game.

import { expect, test, vi } from "vitest";
import type { Game } from "../src/page/game.ts";
import { Orders } from "../src/page/orders.ts";

test.each([
  ["is cancelled", 1, false, 1],
  ["does not cancel that of a citizen who was just chosen", 2, false, 0],
  ["does not cancel that of a citizen whose ticks have come", 2, true, 0],
])("an order that a slow lookup finds filled %s", async (_, citizen, hasTick, cancelCount) => {
  let [tell, answer] = [(_tick: unknown) => {}, (_proved: unknown) => {}];
  const holding = (pool: number) => ({ dealings: { orders: [{ number: 0, pool, amount: 5, good: "wood" }] } });
  const game = {
    now: 3,
    saved: { citizen: 1 },
    me: holding(10),
    checker: { call: () => new Promise((resolve) => (answer = resolve)) },
    on: (_event: string, listener: typeof tell) => (tell = listener),
    act: vi.fn(),
    notify: vi.fn(),
    changed: vi.fn(),
  };
  new Orders(game as unknown as Game);
  tell({ tick: 3, outcomes: [] });
  game.saved.citizen = citizen;
  if (hasTick) {
    game.me = holding(11);
    tell({ tick: 4, outcomes: [] });
  }
  answer({ value: { type: "pool", amount: 5, filled: 5 } });
  await new Promise((resolve) => setTimeout(resolve));
  expect(game.act).toHaveBeenCalledTimes(cancelCount);
});

test("an offer that expires is announced once", () => {
  let tell = (_tick: unknown) => {};
  const me = { dealings: { orders: [] }, offer: { to: 2, until: 5, terms: { gives: [], wants: [] } } };
  const game = {
    saved: { citizen: 1 },
    me,
    on: (_: string, listener: typeof tell) => (tell = listener),
    notify: vi.fn(),
  };
  new Orders(game as unknown as Game);
  const counts = [4, 5, 6, 7].map((tick) => (tell({ tick, outcomes: [], me }), game.notify.mock.calls.length));
  expect(counts).toEqual([0, 0, 1, 1]);
  expect(game.notify).toHaveBeenCalledWith(expect.stringContaining("Your offer has expired"));
});
