// An action outlives a halt, within its usual life and by the client's own retries. In real Chromium against real
// witness processes.

import { expect, test } from "vitest";
import { Stage } from "./stage.ts";

const stage = new Stage("dev");

test("two tabs act at once, and neither action is lost", async () => {
  const [{ dev }, ada] = [stage, await stage.enter("Ada")];
  const tab = await ada.openTab(dev.url);
  await tab.page.getByLabel("Your citizen").waitFor();
  // Once both tabs have seen the same action, they would give the same number to their next.
  await tab.say("From the second tab");
  await ada.hears("From the second tab");
  await dev.control("stop", { witnesses: [2, 3] });
  // A start can take longer than an action lives, so they start now, and a split keeps the world halted.
  await stage.split();
  await dev.control("start", { witnesses: [2, 3] });
  await dev.allListen();
  for (const each of [ada, tab]) {
    await each.press("Bank");
    await each.page.getByLabel("Amount of coin").fill(each === ada ? "1" : "2");
  }
  const coins = await ada.carries("coin");
  const presses = [await ada.aimAt("Deposit"), await tab.aimAt("Deposit")];
  await Promise.all(presses.map((press) => press()));
  await dev.control("heal");
  await expect.poll(() => ada.carries("coin")).toBe(coins - 3);
});

test("a split halts the world, a click stays pending, and a heal goes on without a fork", async () => {
  const ada = await stage.enter("Ada");
  const shown = await ada.noteTicks();
  await ada.press("Witnesses");
  await ada.press("Split the network");
  await ada.sees("Heal the network");
  await ada.sees("No quorum: the world has stopped");

  const haltedAt = await ada.tick();
  // On a busy machine, two whole presses can take longer than an action lives.
  const heal = await ada.aimAt("Heal the network");
  await ada.press("Craft");
  const showWitnesses = await ada.aimAt("Witnesses");
  await ada.pressInRow("plank", "Make");
  await ada.page.locator(".deeds .pending").waitFor();
  expect(await Promise.all([ada.carries("wood"), ada.carries("plank"), ada.tick()])).toEqual([6, 0, haltedAt]);

  await showWitnesses();
  await heal();
  await ada.page.locator(".health.live").waitFor();
  await expect.poll(async () => [await ada.carries("wood"), await ada.carries("plank")]).toEqual([4, 1]);
  await stage.expectTrueTicks(await shown());
});
