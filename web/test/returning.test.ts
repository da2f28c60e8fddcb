// Coming back to a citizen, in real Chromium against real witness processes.

import { expect, onTestFinished, test } from "vitest";
import { hasActed, Key } from "../src/client/index.ts";
import { hostPage } from "./servers.ts";
import { Stage } from "./stage.ts";

const stage = new Stage("dev");

test("a lapsed id's new holder is not taken for our citizen, though it added our key", async () => {
  const ada = await stage.enter("Ada");
  const [{ citizen, secret }, heir] = [await stage.keyOf(ada), await stage.world.join("Ada")];
  await heir.act({ type: "add_key", key: new Key(secret).public, owner: true });
  heir.close();
  // A lapse takes too long to wait for, so the page is made to think that Ada had the heir's id.
  await ada.page.evaluate(
    ([own, heirs]) => {
      for (const [name, value] of Object.entries(localStorage)) {
        const renamed = name.replace(`:key:${own}:`, `:key:${heirs}:`);
        localStorage.setItem(renamed, value.replace(`"citizen":${own},`, `"citizen":${heirs},`));
      }
    },
    [citizen, heir.citizen],
  );
  await ada.page.reload();
  await ada.page.getByText("Your key no longer acts").or(ada.page.getByLabel("Your citizen")).waitFor();
  expect(await ada.page.getByLabel("Your citizen").count()).toBe(0);
  // The page cannot tell this from a rightful key that never acted, whose owner must learn how to go on.
  await ada.sees("If you know that the citizen is still yours");
  await ada.press(`Play as citizen ${heir.citizen}`);
  await ada.sees("That key may not act");
});

test("nor at a sign-in with a code or file from before the lapse, unless the player insists", async () => {
  const [heir, key] = [await stage.world.join("Ada"), new Key()];
  await heir.act({ type: "add_key", key: key.public, owner: true });
  heir.close();
  const ada = await stage.open();
  // Both say that the citizen could lapse after tick 0.
  await ada.press("I have played before");
  const file = { citizen: heir.citizen, secret: key.secret, safe_until: 0 };
  const buffer = Buffer.from(JSON.stringify(file));
  await ada.page.locator("[type=file]").setInputFiles({ name: "key.json", mimeType: "application/json", buffer });
  await ada.page.getByText("That key may not act").or(ada.page.getByLabel("Your citizen")).waitFor();
  expect(await ada.page.getByLabel("Your citizen").count()).toBe(0);

  await ada.page.getByLabel("Your code").fill(`${heir.citizen}-${key.secret}-0`);
  const warned = new Promise((resolve) =>
    ada.page.once("dialog", (it) => it.accept().then(() => resolve(it.message()))),
  );
  await ada.press("Sign in");
  expect(await warned).toContain("may have lapsed");
  await ada.page.getByLabel("Your citizen").waitFor();
});

test("a replacement key that has never acted still plays when all its fellow keys have left the account", async () => {
  const ada = await stage.enter("Ada");
  const { citizen, secret } = await stage.keyOf(ada);
  await ada.press("Keys");
  await ada.press("Replace this key");
  await expect.poll(async () => (await stage.keyOf(ada)).secret).not.toBe(secret);
  const [replacement, owner] = [new Key((await stage.keyOf(ada)).secret), new Key()];
  await ada.page.goto("about:blank");
  // A second owner has to be there, and the page's key must not have acted. So that key is put back as a new one.
  const first = await stage.world.rejoin(citizen, replacement);
  await first.act({ type: "add_key", key: owner.public, owner: true });
  first.close();
  const second = await stage.world.rejoin(citizen, owner, { safeUntil: first.safeUntil });
  onTestFinished(() => second.close());
  const { tick } = await second.act({ type: "revoke_key", key: replacement.public });
  // An account forgets a revoked key 100 ticks later, when another is added.
  await second.next((now) => now.tick > tick + 100);
  for (const key of [new Key(), replacement]) await second.act({ type: "add_key", key: key.public, owner: true });
  expect(second.me.keys.map((key) => key.public)).not.toContain(new Key(secret).public);
  expect(hasActed(second.me, replacement.public)).toBe(false);

  await ada.page.goto(stage.dev.url);
  await ada.page.getByText("Your key no longer acts").or(ada.page.getByLabel("Your citizen")).waitFor();
  expect(await ada.page.getByLabel("Your citizen").count()).toBe(1);
});

test("a reload works while the page's host takes connections and answers nothing", async () => {
  let isPaused = false;
  const answer = (text: string) => (isPaused ? (new Promise(() => {}) as never) : text);
  const host = await hostPage({ world: stage.dev.id, witnesses: stage.dev.witnesses.map(({ url }) => url) }, answer);
  onTestFinished(host.close);
  const ada = await stage.enter("Ada", `${host.url}/game/`);
  await ada.page.evaluate(() => navigator.serviceWorker.ready);
  isPaused = true;
  await ada.page.reload();
  await ada.page.getByLabel("Your citizen").waitFor();
});
