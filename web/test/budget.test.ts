import { expect, test } from "vitest";
import { Budget } from "../src/client/budget.ts";
import type { Gateways } from "../src/client/gateways.ts";

test("the end of a halt pays for one doubt, and that of a short stall for none", () => {
  const budget = new Budget({ all: () => new Array(8) } as Gateways);
  for (let count = 0; count < 8; count++) budget.spend(0);
  budget.handleTickAfter(3_000, 3_000);
  expect(budget.paysForDoubt(3_000)).toBe(false);
  budget.handleTickAfter(6_000, 9_000);
  expect(budget.paysForDoubt(9_000)).toBe(true);
  budget.spend(9_000);
  expect(budget.paysForDoubt(9_000)).toBe(false);
});
