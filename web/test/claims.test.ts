// Two tabs never claim one quest twice. In real Chromium against real witness processes.

import { expect, test } from "vitest";
import { decode } from "../src/client/borsh.ts";
import { Verb } from "../src/client/index.ts";
import { deliver, lastSigned, postdate } from "./halts.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

const TELLERS = {
  // A page has no locks unless it comes over https or from localhost.
  storage: () => void delete (Navigator.prototype as { locks?: unknown }).locks,
  // On a busy machine, what one tab stores reaches another late.
  "a lock": () => void (Storage.prototype.setItem = () => {}),
};

test.each([
  ["storage", "applies"],
  ["storage", "is lost"],
  ["a lock", "is lost"],
] as const)("a click sends no claim while %s shows another tab's, which %s after the halt", async (teller, fate) => {
  const { url, proxy } = await stage.behindProxy();
  const ada = await stage.enter("Ada", url);
  const tab = await ada.openTab(url);
  // Another device finishes the quest, so neither tab claims it by itself.
  const twin = await stage.twinOf(ada);
  await twin.act({ type: "travel", area: { ...twin.land.middle, x: twin.land.middle.x + 1 } });
  for (const each of [ada, tab]) await each.sees("Finish the quest");
  await stage.halt(ada);
  for (const { page } of [ada, tab]) await page.evaluate(TELLERS[teller]);
  const [claims, others] = [new Set<bigint>(), new Set<bigint>()];
  // Whether an action outlives a halt depends on the machine's speed, so none is passed on.
  proxy.passesAction = ({ body }) => !(decode(Verb, body.verb).type === "finish" ? claims : others).add(body.sequence);
  const restoreClock = fate === "applies" ? await postdate(ada) : null;
  await ada.press("Finish the quest");
  await expect.poll(() => claims.size).toBe(1);
  await restoreClock?.();
  // Without a lock, the other tab can know of the claim only once the browser has passed the write on.
  if (teller === "storage")
    await tab.page.waitForFunction(() => Object.keys(localStorage).some((name) => name.includes(":action:")));
  const claim = fate === "applies" ? await lastSigned(ada) : null;
  await tab.press("Finish the quest");
  // A tab sends its actions in order.
  await tab.say("That was all");
  await expect.poll(() => others.size).toBe(1);
  expect(claims.size).toBe(1);
  await stage.dev.control("heal");
  if (claim) await deliver(stage.dev, claim);
  else {
    await ada.sees("was not done: it did not reach the witnesses in time");
    proxy.passesAction = () => true;
    await tab.page.locator(".deeds .pending").first().waitFor({ state: "detached" });
    await tab.press("Finish the quest");
  }
  for (const { page } of [ada, tab]) await page.getByRole("heading", { name: "Firewood" }).waitFor();
});
