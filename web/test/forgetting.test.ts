// When a key may be saved or forgotten, in real Chromium against real witness processes.

import { expect, test } from "vitest";
import { Key, liveKey } from "../src/client/index.ts";
import { Player } from "./player.ts";
import { button, forget, saveKey, secretsIn } from "./secrets.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

test("a second key's link does not demote its owner's browser, and forgetting leaves neither key", async () => {
  const ada = await stage.enter("Ada");
  const { secret } = await stage.keyOf(ada);
  await ada.press("Keys");
  await ada.press("Add a second key");
  const [page] = await Promise.all([ada.page.context().waitForEvent("page"), ada.press("Open")]);
  const tab = new Player(page);
  await tab.page.getByLabel("Your citizen").waitFor();
  await tab.press("Sign in");
  await tab.page.getByLabel("Your code").waitFor({ state: "detached" });
  await tab.press("Keys");
  expect((await saveKey(stage, tab)).secret).toBe(secret);
  expect(await secretsIn(tab)).toHaveLength(2);
  await forget(tab);
  await ada.page.getByLabel("Your name").waitFor();
  expect(await secretsIn(tab)).toEqual([]);
});

test("a key that is being replaced can be neither saved nor forgotten, also in a tab that is opened in the halt", async () => {
  const ada = await stage.enter("Ada");
  const { secret } = await stage.keyOf(ada);
  await ada.press("Keys");
  await saveKey(stage, ada);
  await stage.halt(ada);
  await ada.press("Replace this key");
  await ada.page.locator(".deeds .pending").waitFor();
  async function expectLocked(player: Player): Promise<void> {
    for (const name of ["Save key file", "Log out and forget key"])
      expect(await button(player, name).isDisabled(), name).toBe(true);
    expect(await button(player, "Copy code").count()).toBe(0);
  }
  await expectLocked(ada);
  const tab = await ada.openTab(stage.url);
  await tab.page.getByRole("button", { name: /^Keys/ }).click();
  await expectLocked(tab);
  await tab.page.close();

  await stage.dev.control("heal");
  const saved = await saveKey(stage, ada);
  expect(saved.secret).not.toBe(secret);
  expect(liveKey(await stage.recordOf(ada), new Key(saved.secret).public)?.owner).toBe(true);
});

test("nor can a key whose replacement the page of 93ed34e left pending", async () => {
  const ada = await stage.enter("Ada");
  await ada.press("Keys");
  await saveKey(stage, ada);
  const [twin, next] = [await stage.twinOf(ada), new Key()];
  const name = `hollowmere:${stage.dev.id}:key:${twin.citizen}:${next.public}`;
  const entry = JSON.stringify({ ...next, citizen: twin.citizen, safeUntil: twin.safeUntil });
  await ada.page.evaluate(([name, entry]) => localStorage.setItem(name!, entry!), [name, entry]);
  await ada.page.reload();
  await ada.page.getByLabel("Your citizen").waitFor();
  await ada.press("Keys");
  await ada.seesTicks(3);
  for (const name of ["Save key file", "Log out and forget key"])
    expect(await button(ada, name).isDisabled(), name).toBe(true);
  // Had the replacement been lost, the wait would end at this tick.
  const awaitedUntil = () => ada.page.evaluate((name) => JSON.parse(localStorage[name]).awaitedUntil, name);
  await expect.poll(awaitedUntil).toBeGreaterThan(twin.tick!.tick + 100);

  await twin.act({ type: "replace_key", key: next.public });
  expect((await saveKey(stage, ada)).secret).toBe(next.secret);
});

test("a key that was saved may be forgotten, in another tab too, and after another key was saved", async () => {
  const ada = await stage.enter("Ada");
  const { citizen } = await stage.keyOf(ada);
  const tab = await ada.openTab(stage.url);
  for (const each of [ada, tab]) await each.press("Keys");
  await saveKey(stage, ada);
  await expect.poll(() => button(tab, "Log out and forget key").isEnabled(), { timeout: 90_000 }).toBe(true);
  await tab.page.close();
  await ada.press("Log out");
  await ada.join("Bram");
  await ada.press("Keys");
  const { secret } = await saveKey(stage, ada);
  await ada.press("Log out");
  await ada.press(`Play as citizen ${citizen}`);
  await ada.press("Keys");
  await forget(ada);
  expect(await secretsIn(ada)).toEqual([secret]);
});

test("a page that gets no tick still lets the player save the key and forget it", async () => {
  const { url, proxy } = await stage.behindProxy();
  const ada = await stage.enter("Ada", url);
  const { secret } = await stage.keyOf(ada);
  proxy.isMute = true;
  await ada.page.reload();
  await ada.press("Keys and log out");
  await ada.shoot("keys-without-a-tick");
  expect((await saveKey(stage, ada)).secret).toBe(secret);
  await forget(ada);
  expect(await secretsIn(ada)).toEqual([]);
});

test("also after a replacement that was rejected while no tab was open", async () => {
  const { url, proxy } = await stage.behindProxy();
  const ada = await stage.enter("Ada", url);
  const [{ citizen, secret }, next] = [await stage.keyOf(ada), new Key()];
  const name = `hollowmere:${stage.dev.id}:key:${citizen}:${next.public}`;
  const entry = JSON.stringify({ ...next, citizen, awaitedUntil: await ada.tick() });
  await ada.page.evaluate(([name, entry]) => localStorage.setItem(name!, entry!), [name, entry]);
  await ada.page.waitForFunction((name) => JSON.parse(localStorage[name]).awaitedUntil === 0, name);
  proxy.isMute = true;
  await ada.page.reload();
  await ada.press("Keys and log out");
  expect((await saveKey(stage, ada)).secret).toBe(secret);
});
