// What the page tells a player about keys that were revoked, replaced or lent, in real Chromium.

import { expect, onTestFinished, test } from "vitest";
import { Key, type Client } from "../src/client/index.ts";
import { LIFE_TICKS } from "../src/client/protocol/actions.ts";
import { Player } from "./player.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

const codeOf = (owner: Client, key: Key) => `${owner.citizen}-${key.secret}-${owner.safeUntil}`;
const maySave = ({ page }: Player) => page.getByRole("button", { name: "Save key file" }).isEnabled();

test("a revoked key that the record has dropped is called revoked, and is not taken for a replacement", async () => {
  const [owner, first, second] = [await stage.world.join("Ada"), new Key(), new Key()];
  onTestFinished(() => owner.close());
  for (const key of [first, second]) await owner.act({ type: "add_key", key: key.public, owner: false });
  const [changed, left] = [await stage.open(), await stage.open()];
  for (const device of [changed, left]) {
    await device.page.goto(`${stage.url}#key/${codeOf(owner, first)}`);
    await device.press("Sign in");
    await device.page.getByLabel("Your citizen").waitFor();
  }
  await left.page.goto("about:blank");
  const { tick } = await owner.act({ type: "revoke_key", key: first.public });
  await changed.press("Keys");
  await changed.page.getByLabel("Your code").fill(codeOf(owner, second));
  await changed.press("Sign in");
  await expect.poll(async () => (await stage.keyOf(changed)).secret).toBe(second.secret);

  // An account forgets a revoked key 100 ticks later, when another is added.
  await owner.next((now) => now.tick > tick + 100);
  const dropped = await owner.act({ type: "add_key", key: new Key().public, owner: false });
  expect(owner.me.keys.map((key) => key.public)).not.toContain(first.public);
  await expect.poll(() => changed.tick()).toBeGreaterThan(dropped.tick);
  expect.soft([await maySave(changed), await changed.page.getByText("being replaced").count()]).toEqual([true, 0]);

  await left.page.goto(stage.url);
  await left.page.getByLabel("Your name").waitFor();
  expect(await left.page.locator(".alerts").textContent()).toContain("This key was revoked.");
});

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
  expect(await maySave(ada)).toBe(false);
  Object.assign(proxy, { isMute: false }).dropStreams();
  await ada.sees("“Replace key” was not done");
  await expect.poll(() => maySave(ada)).toBe(true);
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
