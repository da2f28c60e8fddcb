// A replaced key goes on opening its letters. In real Chromium against real witness processes.

import { expect, test } from "vitest";
import { Key, type Client } from "../src/client/index.ts";
import { member, openThread, pageOf, post, threadOf } from "./members.ts";
import type { Player } from "./player.ts";
import { forget, mayForget, openKeyFile, saveKey } from "./secrets.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

/** A page that came in by a code, was sent a letter by `${handle}pal`, and has replaced its key. */
async function replacer(handle: string): Promise<{ ada: Player; own: Client }> {
  const [own, pal] = await Promise.all([member(stage, handle), member(stage, `${handle}pal`)]);
  const ada = await pageOf(stage, own);
  await post(stage, pal, handle, "Under the mat");
  await ada.press("Keys");
  await ada.press("Replace this key");
  await ada.sees("Only this browser has your new key");
  return { ada, own };
}

test("a copy from before a replacement does not let the key go, and still opens its letters", async () => {
  const { ada, own } = await replacer("copier");
  const { citizen, secret } = await stage.keyOf(ada);
  await ada.page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await ada.press("Copy code");
  await ada.page.getByText("Only this browser has your new key").waitFor({ state: "detached" });
  expect.soft(await mayForget(ada)).toBe(false);
  await saveKey(stage, ada);
  await forget(ada);

  await ada.press("I have played before");
  await openKeyFile(ada, { citizen, secret, safe_until: own.safeUntil });
  await ada.press("Keys");
  await openKeyFile(ada, { citizen, secret: own.key!.secret });
  await ada.sees("That key may not act for this citizen");
  await openThread(ada, "copierpal");
  await expect.poll(() => threadOf(ada)).toEqual(["Under the mat"]);
});

test("a replaced key outlives its entry, which an open tab of 0.2.0 deletes", async () => {
  const { ada, own } = await replacer("upgrader");
  const [database, key] = [`hollowmere:${stage.dev.id}`, new Key(own.key!.secret).public];
  const name = `${database}:key:${own.citizen}:${key}`;
  await ada.page.waitForFunction((name) => JSON.parse(localStorage[name]).isDead, name);
  await ada.page.evaluate(`new Promise((resolve) => {
    indexedDB.open("${database}").onsuccess = ({ target }) => {
      const transaction = target.result.transaction("keys", "readwrite");
      transaction.objectStore("keys").delete("${name}").onsuccess = () => localStorage.removeItem("${name}");
      transaction.oncomplete = () => resolve();
    };
  })`);
  await ada.page.reload();
  await ada.page.getByLabel("Your citizen", { exact: true }).waitFor();
  await ada.press("Keys");
  expect((await saveKey(stage, ada)).past_keys).toEqual([own.key!.secret]);
  await openThread(ada, "upgraderpal");
  await expect.poll(() => threadOf(ada)).toEqual(["Under the mat"]);
});
