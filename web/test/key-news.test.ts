// What the page tells a player about keys that were replaced, lent or signed in with, in real Chromium.

import { expect, onTestFinished, test } from "vitest";
import { LIFE_TICKS } from "../src/client/protocol/actions.ts";
import { Player } from "./player.ts";
import { hostPage } from "./servers.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

test("a replacement that a reloaded page finds rejected no longer keeps the key from being saved", async () => {
  const { url, proxy } = await stage.behindProxy();
  const ada = await stage.enter("Ada", url);
  await ada.press("Keys");
  proxy.passesAction = () => ((proxy.isMute = true), false);
  const asked = await ada.tick();
  await ada.press("Replace this key");
  await expect.poll(() => ada.storedActions()).toBe(1);
  await ada.page.reload();
  await ada.press("Keys and log out");
  expect(await ada.maySaveKey()).toBe(false);
  Object.assign(proxy, { isMute: false }).dropStreams();
  await ada.sees("“Replace key” was not done");
  await expect.poll(() => ada.maySaveKey()).toBe(true);
  // A page that does not know the fate waits for two lives.
  expect(await ada.tick()).toBeLessThan(asked + 2 * LIFE_TICKS);
});

test("a second key's link says so where the owner's key is used, and stays under Keys", async () => {
  const ada = await stage.enter("Ada");
  await ada.press("Keys");
  await ada.press("Add a second key");
  const [page] = await Promise.all([ada.page.context().waitForEvent("page"), ada.press("Open")]);
  const tab = new Player(page);
  await page.getByLabel("Your citizen").waitFor();
  await tab.press("Sign in");
  await page.getByLabel("Your code").waitFor({ state: "detached" });
  await tab.press("Keys");
  await tab.seesTicks(3);
  for (const each of [ada, tab]) expect.soft(await each.page.getByText("Copy link").count()).toBe(1);
  expect(await page.locator(".alerts").textContent()).toContain("You are playing with your owner's key");
});

test("a sign-in says that it is being checked, and leaves no code in its field", async () => {
  const ada = await stage.enter("Ada");
  const { citizen, secret } = await stage.keyOf(ada);
  await ada.press("Keys");
  const [field, shown] = [ada.page.getByLabel("Your code"), await ada.noteText()];
  await field.fill(`${citizen}-${secret}`);
  await ada.press("Sign in");
  await expect.poll(() => field.inputValue()).toBe("");
  expect(await shown()).toContain("Asking the witnesses about this key");
});

test("a key's link is offered once a host that was silent at the first visit answers", async () => {
  let isUp = false;
  const world = { world: stage.dev.id, witnesses: stage.dev.witnesses.map(({ url }) => url) };
  const host = await hostPage(world, undefined, ({ url }) => isUp || !url!.endsWith("world.json"), 503);
  onTestFinished(() => void host.close());
  const ada = await stage.open(`${host.url}/game/#key/7-${"1".repeat(64)}`);
  await ada.sees("The page's host does not answer");
  isUp = true;
  await ada.sees("This link signs you in as citizen 7");
});
