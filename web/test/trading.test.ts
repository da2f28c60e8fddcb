// What the page tells a player about its orders and offers, in real Chromium against real witness processes.

import { expect, test } from "vitest";
import { earn } from "./patron.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

test("what was earned while the gift is in the vault is not called a gift, and the market says why it is held", async () => {
  const ada = await stage.enter("Ada");
  const twin = await stage.twinOf(ada);
  await earn(twin, { good: "wood", amount: 1 });
  const { wood } = twin.me.bag;
  await twin.act({ type: "deposit", vault: 0, good: "wood", amount: wood - 1 });
  await expect.poll(() => ada.carries("wood")).toBe(1);
  await ada.press("Market");
  const market = ada.page.getByRole("region", { name: "Market" });
  expect(await market.textContent()).toMatch(/welcome gifts \(30 coins, 6 wood\).*in your vault too: withdraw them/);
  const selling = market.getByRole("listitem", { name: "Selling" });
  expect(await selling.textContent()).toMatch(/1 wood for at least 5 coins.*You can spare 0 wood/);
  await twin.act({ type: "withdraw", vault: 0, good: "wood", amount: wood - 1 });
  await ada.press("Sell");
  await ada.sees("Offered 1 wood at 5");
});
