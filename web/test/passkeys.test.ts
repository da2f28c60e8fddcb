// Keeping a citizen when its browser is lost, and adding a phone, in real Chromium against real witness processes.

import jsQR from "jsqr";
import { expect, test } from "vitest";
import { fingerprint, Key, liveKey } from "../src/client/index.ts";
import { attachAuthenticator, named } from "./authenticator.ts";
import { DESKTOP, PHONE, type Player } from "./player.ts";
import { button, forget, secretsIn } from "./secrets.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

const liveKeysOf = async (player: Player) => (await stage.recordOf(player)).keys.filter((key) => !key.revoked_at);

async function addPasskey(player: Player, label = "Add a passkey"): Promise<void> {
  await player.press(label);
  await player.sees("✓ A passkey brings your citizen back");
  await button(player, "Add another passkey").and(player.page.locator(":not(.pending)")).waitFor();
}

async function usePasskey(player: Player): Promise<void> {
  await player.press("I have played before");
  await player.press("Use a passkey");
}

test.each(Object.entries({ desktop: DESKTOP, phone: PHONE }))(
  "on a %s, a passkey brings a lost citizen back, as an owner who can revoke the lost browser's key",
  async (screen, device) => {
    const ada = await stage.enter("Ada", named(stage.url), device);
    const authenticator = await attachAuthenticator(ada);
    const lost = await stage.keyOf(ada);
    await ada.press("Keys");
    await addPasskey(ada);
    await ada.shoot(`${screen}-passkey-added`);
    expect(await secretsIn(ada)).toEqual([lost.secret]);

    await authenticator.loseBrowser();
    expect(await secretsIn(ada)).toEqual([]);
    await ada.press("I have played before");
    await ada.shoot(`${screen}-passkey-welcome`);
    await ada.press("Use a passkey");
    expect(await ada.citizen()).toBe(lost.citizen);
    await ada.press("Keys");
    await ada.sees("owner, passkey, this browser");
    await ada.press("Revoke");
    await expect.poll(async () => liveKey(await stage.recordOf(ada), new Key(lost.secret).public)).toBeUndefined();
    await ada.page.reload();
    await ada.say("Back again");
    await ada.hears("Back again");
  },
);

test("a second passkey leaves the first, and with one the browser may forget its key", async () => {
  const ada = await stage.enter("Ada", named(stage.url));
  const authenticator = await attachAuthenticator(ada, { isSynced: false });
  // A citizen who has earned something is safe for ever, so both passkeys say the same about it.
  await ada.say("Hello");
  await ada.hears("Hello");
  const { citizen } = await stage.keyOf(ada);
  await ada.press("Keys");
  expect(await button(ada, "Log out and forget key").isEnabled()).toBe(false);
  await addPasskey(ada);
  await ada.sees("This passkey is not synced");
  await addPasskey(ada, "Add another passkey");
  await expect.poll(async () => (await liveKeysOf(ada)).length).toBe(3);
  expect(await authenticator.count()).toBe(2);
  await forget(ada);
  await usePasskey(ada);
  expect(await ada.citizen()).toBe(citizen);
});

test("a passkey that was revoked restores nothing", async () => {
  const ada = await stage.enter("Ada", named(stage.url));
  const authenticator = await attachAuthenticator(ada);
  await ada.press("Keys");
  await addPasskey(ada);
  await ada.press("Revoke");
  await button(ada, "Add a passkey").waitFor();
  expect(await button(ada, "Log out and forget key").isEnabled()).toBe(false);
  await authenticator.loseBrowser();
  await usePasskey(ada);
  await ada.sees("That key may not act for this citizen");
  expect(await secretsIn(ada)).toEqual([]);
});

test("a revoked passkey that becomes an owner's key again is reported", async () => {
  const ada = await stage.enter("Ada", named(stage.url));
  await attachAuthenticator(ada);
  await ada.press("Keys");
  await addPasskey(ada);
  const own = new Key((await stage.keyOf(ada)).secret);
  const key = (await liveKeysOf(ada)).find((it) => it.public !== own.public)!.public;
  await ada.press("Revoke");
  await button(ada, "Add a passkey").waitFor();
  const elsewhere = await stage.twinOf(ada);
  expect((await elsewhere.act({ type: "add_key", key, owner: true })).outcome?.type).toBe("keys_changed");
  await ada.sees("has a new owner's key");
  expect(await ada.page.locator(".alerts").textContent()).toContain(fingerprint(key));
  await ada.press("That key is mine");
  await expect.poll(() => ada.page.locator(".alerts").textContent()).not.toContain(fingerprint(key));
});

test("another witness's page cannot use the passkey, and says where it works", async () => {
  const ada = await stage.enter("Ada", named(stage.url, "one.localhost"));
  await attachAuthenticator(ada);
  await ada.press("Keys");
  await addPasskey(ada);
  await ada.page.goto(named(stage.url, "two.localhost"));
  await usePasskey(ada);
  await ada.sees("A passkey works only at the address where it was made");
  await ada.page.goto(stage.url);
  await ada.press("I have played before");
  await ada.sees("Passkeys need a host name: use localhost in place of 127.0.0.1");
});

test("a passkey that cannot hold a key is refused and removed, and no key is added", async () => {
  const ada = await stage.enter("Ada", named(stage.url));
  const authenticator = await attachAuthenticator(ada, { hasPrf: false });
  await ada.press("Keys");
  await ada.press("Add a passkey");
  await ada.sees("That passkey cannot hold a key");
  await expect.poll(authenticator.count).toBe(0);
  await ada.seesTicks(3);
  expect(await liveKeysOf(ada)).toHaveLength(1);
  expect(await button(ada, "Log out and forget key").isEnabled()).toBe(false);
});

test("a phone that scans the QR code plays the citizen with a key of its own", async () => {
  const ada = await stage.enter("Ada");
  await ada.press("Keys");
  await ada.press("Add a second key");
  await ada.press("Show QR code");
  const photo = (await ada.page.getByAltText("QR code").screenshot()).toString("base64");
  await ada.shoot("qr-code");
  const { pixels, width, height } = await ada.page.evaluate(async (photo) => {
    const image = await createImageBitmap(new Blob([Uint8Array.from(atob(photo), (it) => it.charCodeAt(0))]));
    const { width, height } = image;
    const context = new OffscreenCanvas(width, height).getContext("2d")!;
    context.drawImage(image, 0, 0);
    return { pixels: [...context.getImageData(0, 0, width, height).data], width, height };
  }, photo);
  const phone = await stage.open(jsQR(Uint8ClampedArray.from(pixels), width, height)!.data, PHONE);
  await phone.press("Sign in");
  await phone.say("From my phone");
  await ada.hears("From my phone");
  const [own, lent] = [await stage.keyOf(ada), await stage.keyOf(phone)];
  expect(lent.citizen).toBe(own.citizen);
  expect(liveKey(await stage.recordOf(phone), new Key(lent.secret).public)?.owner).toBe(false);
});

test.each([
  [true, "This browser has agreed to keep your key"],
  [false, "This browser has not agreed to keep your key"],
])("the page asks for persistent storage once it has a key, and tells the answer %s", async (isGranted, words) => {
  const ada = await stage.open();
  await ada.page.getByLabel("Your name").waitFor();
  await ada.page.evaluate(`navigator.storage.persist = async () => ((window.wasAsked = true), ${isGranted})`);
  await ada.join("Ada");
  await ada.press("Keys");
  await ada.sees(words);
  expect(await ada.page.evaluate("window.wasAsked")).toBe(true);
});
