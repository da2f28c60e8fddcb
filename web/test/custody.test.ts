// No secret is deleted that may be the last to own a citizen or to open a letter. In real Chromium against real witness
// processes.

import { expect, test } from "vitest";
import { Key, liveKey } from "../src/client/index.ts";
import { attachAuthenticator, named } from "./authenticator.ts";
import { failLookups, member, openThread, pageOf, post, threadOf } from "./members.ts";
import type { Player } from "./player.ts";
import { button, forget, mayForget, openKeyFile, saveKey, secretsIn } from "./secrets.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();
const COVERED = "✓ A passkey brings your citizen back";

async function enterWithPasskey(url = stage.url) {
  const ada = await stage.enter("Ada", named(url));
  const authenticator = await attachAuthenticator(ada);
  await ada.press("Keys");
  await ada.press("Add a passkey");
  await ada.sees("Your passkey can now bring your citizen back");
  return { ada, authenticator };
}

const usesAnotherKey = (player: Player, secret: string) =>
  expect.poll(async () => (await stage.keyOf(player)).secret).not.toBe(secret);

test("a replaced key still opens its letters, here and wherever the next key file is opened", async () => {
  const [own, bram] = await Promise.all([member(stage, "replacer"), member(stage, "scribe")]);
  const ada = await pageOf(stage, own);
  const mend = await failLookups(ada);
  await post(stage, bram, "replacer", "Under the mat");
  await ada.press("Keys");
  await ada.press("Replace this key");
  await usesAnotherKey(ada, own.key!.secret);
  await mend();
  await ada.sees("Only this browser has your new key");
  await button(ada, "Save the new key").scrollIntoViewIfNeeded();
  await ada.shoot("key-replaced");
  const file = await saveKey(stage, ada, "Save the new key");
  expect(file.past_keys).toEqual([own.key!.secret]);
  await openThread(ada, "scribe");
  expect(await threadOf(ada)).toEqual(["Under the mat"]);

  await ada.press("Keys");
  await forget(ada);
  expect(await secretsIn(ada)).toEqual([]);
  await ada.press("I have played before");
  await openKeyFile(ada, file);
  await openThread(ada, "scribe");
  await expect.poll(() => threadOf(ada)).toEqual(["Under the mat"]);
  await ada.press("Keys");
  await ada.press("Add a second key");
  expect((await saveKey(stage, ada, "Save file")).past_keys).toBeUndefined();
  expect((await saveKey(stage, ada)).past_keys).toEqual(file.past_keys);
});

test("a passkey does not stand in for a key that may open earlier letters", async () => {
  const { ada } = await enterWithPasskey();
  expect(await mayForget(ada)).toBe(true);
  await (await stage.twinOf(ada)).act({ type: "claim_handle", handle: "hoarder" });
  await expect.poll(() => mayForget(ada)).toBe(false);
  await ada.sees("some of your letters may open with no key but this browser's");
  await saveKey(stage, ada);
  await forget(ada);
});

test("a passkey whose revocation is pending does not count, in any tab, nor in one that has yet to see it", async () => {
  const { url, proxy } = await stage.behindProxy();
  const { ada } = await enterWithPasskey(url);
  // This tab's worker tells it nothing more.
  await ada.page.context().addInitScript(`{
    const { set } = Object.getOwnPropertyDescriptor(Worker.prototype, "onmessage");
    Object.defineProperty(Worker.prototype, "onmessage", {
      set(handle) { set.call(this, (event) => window.isDeaf || handle(event)); },
    });
  }`);
  const tab = await ada.openTab(named(url));
  await tab.page.getByLabel("Your citizen").waitFor();
  await tab.press("Keys");
  expect(await mayForget(tab)).toBe(true);
  await tab.page.evaluate("window.isDeaf = true");

  const held = new Promise<() => void>((resolve) => (proxy.passesAction = (_, pass) => (resolve(pass), false)));
  await ada.press("Revoke");
  const pass = await held;
  expect(await mayForget(ada)).toBe(false);
  await expect.poll(() => mayForget(tab)).toBe(false);
  proxy.passesAction = () => true;
  pass();
  await expect.poll(() => tab.storedActions()).toBe(0);
  await tab.press("Close");
  await tab.press("Keys");
  expect([await mayForget(ada), await mayForget(tab)]).toEqual([false, false]);
});

test("a passkey that gives another secret at each use is refused, even if its removal is never answered", async () => {
  const ada = await stage.enter("Ada", named(stage.url));
  await attachAuthenticator(ada);
  await ada.page.evaluate(`{
    const { getClientExtensionResults: results } = PublicKeyCredential.prototype;
    window.mend = () => (PublicKeyCredential.prototype.getClientExtensionResults = results);
    PublicKeyCredential.prototype.getClientExtensionResults = function () {
      return (this.results ??= { prf: { enabled: true, results: { first: crypto.getRandomValues(new Uint8Array(32)).buffer } } });
    };
    PublicKeyCredential.signalUnknownCredential = () => new Promise(() => {});
  }`);
  await ada.press("Keys");
  await ada.press("Add a passkey");
  await ada.page.getByText("gave another secret when it was read back").or(ada.page.getByText(COVERED)).waitFor();
  expect([await mayForget(ada), (await stage.recordOf(ada)).keys.length]).toEqual([false, 1]);
  await ada.page.evaluate("void mend()");
  await ada.press("Add a passkey");
  await ada.sees(COVERED);
  expect(await ada.page.getByText("Nothing was added").count()).toBe(0);
});

test("a passkey that the page of 0.2.0 made counts once it has been read back", async () => {
  const { ada } = await enterWithPasskey();
  await ada.page.evaluate((name) => {
    const { checkedPasskeys: _, keysChangedAt: __, ...old } = JSON.parse(localStorage[name]);
    localStorage[name] = JSON.stringify(old);
  }, `hollowmere:${stage.dev.id}`);
  await ada.page.reload();
  await ada.page.getByLabel("Your citizen").waitFor();
  await ada.press("Keys");
  await ada.sees("owner, passkey");
  expect(await mayForget(ada)).toBe(false);
  await ada.press("Try my passkey");
  await ada.sees(COVERED);
  expect(await mayForget(ada)).toBe(true);
});

test("a passkey's key is replaced only after a question, and the page then asks for a copy of the new one", async () => {
  const { ada, authenticator } = await enterWithPasskey();
  await authenticator.loseBrowser();
  await ada.press("I have played before");
  await ada.press("Use a passkey");
  await ada.press("Keys");
  const [{ secret }, questions] = [await stage.keyOf(ada), [] as string[]];
  ada.page.on("dialog", (dialog) => (questions.push(dialog.message()) > 1 ? dialog.accept() : dialog.dismiss()));
  await ada.press("Replace this key");
  await ada.seesTicks(3);
  expect(questions).toEqual([expect.stringContaining("ends that passkey")]);
  expect(liveKey(await stage.recordOf(ada), new Key(secret).public)?.owner).toBe(true);
  await ada.press("Replace this key");
  await usesAnotherKey(ada, secret);
  await ada.press("Close");
  await ada.sees("Only this browser has your key");
});

test("a passkey that a reload kept from being added is called useless", async () => {
  const { url, proxy } = await stage.behindProxy();
  const ada = await stage.enter("Ada", named(url));
  await attachAuthenticator(ada);
  // First between its making and its reading back.
  await ada.page.evaluate("void (navigator.credentials.get = () => new Promise(() => (window.isAsking = true)))");
  await ada.press("Keys");
  await ada.press("Add a passkey");
  await ada.page.waitForFunction(() => "isAsking" in window);
  await ada.page.reload();
  await ada.sees("The passkey was not added. It restores nothing");

  proxy.passesAction = () => false;
  await ada.page.getByLabel("Your citizen").waitFor();
  await ada.press("Keys");
  await ada.press("Add a passkey");
  await expect.poll(() => ada.storedActions()).toBe(1);
  await ada.page.reload();
  await expect
    .poll(() => ada.rejections(), { timeout: 200_000 })
    .toEqual([expect.stringMatching(/passkey was not added.*restores nothing/)]);
});
