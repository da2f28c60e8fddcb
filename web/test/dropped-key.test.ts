// What the page says of a key that was revoked long ago, in real Chromium against real witness processes.

import { expect, onTestFinished, test } from "vitest";
import { Key, type Client } from "../src/client/index.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

const codeOf = (owner: Client, key: Key) => `${owner.citizen}-${key.secret}-${owner.safeUntil}`;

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
  expect.soft([await changed.maySaveKey(), await changed.page.getByText("being replaced").count()]).toEqual([true, 0]);

  await left.page.goto(stage.url);
  await left.page.getByLabel("Your name").waitFor();
  expect(await left.page.locator(".alerts").textContent()).toContain("This key was revoked.");
});
