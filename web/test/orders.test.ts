// The page's watch over orders, with a pretend game.

import { expect, test, vi } from "vitest";
import type { Game } from "../src/page/game.ts";
import { Orders } from "../src/page/orders.ts";

vi.stubGlobal("localStorage", { getItem: () => null });

test.each([
  ["is cancelled once", 1, 10, 1],
  ["does not cancel that of a citizen who was just chosen", 2, 11, 0],
])("an order whose pool a tick shows filled %s", (_, citizen, pool, cancelCount) => {
  let tell = (_tick: unknown) => {};
  const holding = (pool: number) => ({ dealings: { orders: [{ number: 0, pool, amount: 5, good: "wood" }] } });
  const game = {
    saved: { citizen: 1 },
    me: holding(10),
    hasLiveKey: true,
    on: (_event: string, listener: typeof tell) => (tell = listener),
    name: vi.fn(),
    act: vi.fn(() => new Promise(() => {})),
  };
  new Orders(game as unknown as Game);
  tell({ tick: 3, outcomes: [], me: game.me, entities: new Map() });
  expect(game.name).toHaveBeenLastCalledWith("orders", [10]);
  [game.saved.citizen, game.me] = [citizen, holding(pool)];
  const entities = new Map([[10, { type: "pool", amount: 5, filled: 5 }]]);
  for (const tick of [4, 5]) tell({ tick, outcomes: [], me: game.me, entities });
  expect(game.name).toHaveBeenLastCalledWith("orders", [pool]);
  expect(game.act).toHaveBeenCalledTimes(cancelCount);
});

test("an offer that expires is announced once", () => {
  let tell = (_tick: unknown) => {};
  const me = {
    allowance: { at: 1 },
    dealings: { orders: [] },
    offer: { to: 2, until: 5, terms: { gives: [], wants: [] } },
  };
  const game = {
    saved: { citizen: 1 },
    me,
    on: (_: string, listener: typeof tell) => (tell = listener),
    name: vi.fn(),
    notify: vi.fn(),
    store: vi.fn(),
  };
  new Orders(game as unknown as Game);
  const counts = [4, 5, 6, 7].map((tick) => (tell({ tick, outcomes: [], me }), game.notify.mock.calls.length));
  expect(counts).toEqual([0, 0, 1, 1]);
  expect(game.notify).toHaveBeenCalledWith(expect.stringContaining("Your offer has expired"));
});
