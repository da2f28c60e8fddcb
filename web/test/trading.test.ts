// What the page tells a player about its orders and offers, in real Chromium against real witness processes.

import { expect, onTestFinished, test } from "vitest";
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
  const selling = market.getByRole("listitem", { name: "Sell" });
  expect(await selling.textContent()).toMatch(/1 wood for at least 5 coins.*You can spare 0 wood/);
  await twin.act({ type: "withdraw", vault: 0, good: "wood", amount: wood - 1 });
  await ada.press("Sell");
  await ada.sees("Offered 1 wood at 5");
});

test("a part-filled order shows what has sold, and both tabs are told when it is filled", async () => {
  const { url, proxy } = await stage.behindProxy();
  const [ada, bram] = [await stage.enter("Ada", url), await stage.world.join("Bram")];
  onTestFinished(() => bram.close());
  const [tab, twin] = [await ada.openTab(url), await stage.twinOf(ada)];
  await Promise.all([earn(twin, { good: "stone", amount: 2 }), earn(bram, { good: "coin", amount: 2 })]);
  const order = { type: "trade", good: "stone", price: 1 } as const;
  await twin.act({ ...order, side: "sell", amount: 2 });
  await bram.act({ ...order, side: "buy", amount: 1 });
  await ada.press("Market");
  await ada.sees("Sold 1 stone for 1 coin so far");
  expect(await ada.page.getByLabel("stone", { exact: true }).innerText()).toContain("stone");
  await ada.shoot("part-filled");

  for (const each of [ada, tab]) await each.page.getByLabel("Your citizen").waitFor();
  const shown = await Promise.all([ada, tab].map((each) => each.noteText()));
  // Both tabs try to collect it before either has.
  const held = new Map<bigint, () => void>();
  proxy.passesAction = ({ body }, pass) => (held.set(body.sequence, pass), false);
  await bram.act({ ...order, side: "buy", amount: 1 });
  await expect.poll(() => held.size).toBeGreaterThanOrEqual(2);
  proxy.passesAction = () => true;
  held.forEach((pass) => pass());
  await expect.poll(() => ada.storedActions()).toBe(0);
  await ada.seesTicks(2);
  for (const text of shown) {
    expect(await text()).not.toContain("That order is gone");
    expect(await text()).toContain("Your order was filled. Sold 2 stone for 2 coins");
  }
});

test.each(["accepted", "taken back"])("a page that was closed tells rightly of an offer that was %s", async (fate) => {
  const [ada, bram] = [await stage.enter("Ada"), await stage.world.join("Bram")];
  onTestFinished(() => bram.close());
  const twin = await stage.twinOf(ada);
  await earn(bram, { good: "wood", amount: 1 });
  await bram.walkTo(twin.position, 2);
  const terms = { gives: [], wants: [{ good: "wood" as const, amount: 1 }] };
  const offered = await twin.act({ type: "offer", to: bram.citizen, terms });
  await expect.poll(() => ada.tick()).toBeGreaterThan(offered.tick);
  await ada.page.goto("about:blank");
  const ended = await (fate === "accepted"
    ? bram.act({ type: "accept", from: twin.citizen, terms })
    : twin.act({ type: "retract" }));
  await ada.page.goto(stage.url);
  const shown = await ada.noteText();
  await ada.page.getByLabel("Your citizen").waitFor();
  await expect.poll(() => ada.tick()).toBeGreaterThan(ended.tick);
  expect((await shown()).includes("Your offer was accepted: nothing for 1 wood")).toBe(fate === "accepted");
});
