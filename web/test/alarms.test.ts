// What the page tells owners, guardians and requesters, also when its lookups fail. In real Chromium against real witness
// processes.

import { expect, onTestFinished, test } from "vitest";
import { claimRecovery, fingerprint, isRecoverable, Key, liveKey, lookUpGuard } from "../src/client/index.ts";
import { NO_GUARDIANS, readRequest, recover, requestFor, type Client } from "../src/client/index.ts";
import { LIFE_TICKS } from "../src/client/protocol/actions.ts";
import { CLOCK_ID } from "../src/client/protocol/recovery.ts";
import { friend } from "./guarded.ts";
import { failLookups, pageOf } from "./members.ts";
import { DESKTOP } from "./player.ts";
import { button, mayForget, secretsIn } from "./secrets.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();
const CLOCK = `**/v1/entities/${CLOCK_ID}`;
const DAY_TICKS = 144_000;

const guardOf = (ward: Client) => lookUpGuard(stage.world, ward.citizen, ward.tick!.tick);

/** A ward whose one guardian has taken over. */
async function guarded(): Promise<{ ward: Client; guardian: Client }> {
  const [ward, guardian] = await Promise.all([friend(stage, "Ada"), friend(stage, "Eve")]);
  await ward.act({ type: "name_guardians", citizens: [guardian.citizen], needed: 1, delay_ticks: 16 });
  await expect.poll(async () => (await guardOf(ward)).guardians.needed).toBe(1);
  return { ward, guardian };
}

test("without the clock the page claims no change, calls none off, and still cancels a recovery", async () => {
  const { ward, guardian } = await guarded();
  const ada = await pageOf(stage, ward);
  const mend = await failLookups(ada, CLOCK);
  await ada.page.reload();
  await button(ada, "Call the change off").waitFor();
  expect.soft(await ada.page.locator(".alerts").textContent()).toContain("No witness could prove whether");
  await ada.shoot("guardians-unsure");
  await ada.press("Call the change off");
  await ada.page.getByText("No witness can answer that").or(ada.page.locator(".deeds .certified")).waitFor();
  expect(await guardOf(ward)).toMatchObject({ change: null, guardians: { needed: 1 } });

  await guardian.act({ type: "approve_recovery", ward: ward.citizen, key: new Key().public });
  await ada.press("Cancel it");
  await expect.poll(() => guardOf(ward)).toMatchObject({ change: null, guardians: { needed: 1 }, recoveries: [] });
  await mend();
  await expect.poll(() => ada.page.locator(".alert").count()).toBe(0);
});

test("a second change of guardians raises no alarm about the first", async () => {
  const { url, proxy } = await stage.behindProxy();
  const [ada, bram] = await Promise.all([stage.enter("Ada", url), friend(stage, "Bram")]);
  const shown = await ada.noteText();
  await ada.press("Keys");
  await ada.press("Guardians");
  await ada.page.getByLabel("A friend's handle or number").fill(`${bram.citizen}`);
  await ada.press("Add");
  await ada.press("Name these guardians");
  await ada.sees("That begins in about 3 days");
  const held = new Promise<() => void>((resolve) => (proxy.passesAction = (_, pass) => (resolve(pass), false)));
  await ada.page.getByLabel("Your time to cancel").selectOption(`${DAY_TICKS}`);
  await ada.press("Name these guardians");
  const pass = await held;
  proxy.passesAction = () => true;
  pass();
  await ada.sees("can add a key after 1 day");
  await ada.seesTicks(2);
  expect(await shown()).not.toContain("not from this browser");
});

test("an owner who was away for a whole recovery is told of the new key until it is revoked", async () => {
  const [{ ward, guardian }, thief] = [await guarded(), new Key()];
  const ada = await pageOf(stage, ward);
  await ada.page.goto("about:blank");
  await guardian.act({ type: "approve_recovery", ward: ward.citizen, key: thief.public });
  await expect.poll(async () => isRecoverable(await guardOf(ward), thief.public)).toBe(true);
  const stolen = await claimRecovery(stage.world, ward.citizen, thief);
  onTestFinished(() => stolen!.close());
  for (const open of [() => ada.page.goto(stage.url), () => ada.page.reload()]) {
    await open();
    await ada.page.getByLabel("Your citizen", { exact: true }).waitFor();
    await expect.poll(() => ada.page.locator(".alerts").textContent()).toContain(fingerprint(thief.public));
  }
  await ada.shoot("new-owner");
  await ada.press("Revoke that key");
  await expect.poll(() => ada.page.locator(".alert").count()).toBe(0);
  expect(liveKey(await stage.recordOf(ada), thief.public)).toBeUndefined();
});

test("a request's key stays while it can claim, and requester and guardian are told when it is stopped", async () => {
  const [{ ward, guardian }, second] = [await guarded(), new Key()];
  await ward.act({ type: "add_key", key: second.public, owner: false });
  const phone = await stage.open(`${stage.url}#key/${ward.citizen}-${second.secret}-${ward.safeUntil}`, {
    ...DESKTOP,
    permissions: ["clipboard-read", "clipboard-write"],
  });
  phone.page.on("dialog", (dialog) => dialog.accept());
  await phone.press("Sign in");
  await phone.press("Keys");
  await phone.press("Ask my guardians");
  await phone.page.getByLabel("Your handle or number").fill(`${ward.citizen}`);
  await phone.press("Ask");
  await phone.press("Copy request");
  await phone.sees("Copied");
  const { key } = readRequest(await phone.page.evaluate(() => navigator.clipboard.readText()))!;
  expect.soft(await mayForget(phone)).toBe(false);

  // The requester's page hears of the approval late.
  await phone.page.evaluate(`{
    const post = Worker.prototype.postMessage;
    let held = [];
    Worker.prototype.postMessage = function (call) {
      if (held && call.name === "guard") window.isHolding = held.push(() => post.call(this, call));
      else post.call(this, call);
    };
    window.release = () => (held.forEach((send) => send()), (held = null));
  }`);
  await phone.page.waitForFunction(() => "isHolding" in window);
  const eve = await pageOf(stage, guardian);
  await eve.page.goto(`${stage.url}#${requestFor(ward.citizen, key)}`);
  await eve.page.getByLabel("I have spoken to my friend").check();
  await eve.press("Approve");
  await eve.sees("You have approved this key");
  await expect.poll(async () => (await guardOf(ward)).recoveries.length).toBe(1);
  await phone.sees("Somebody is recovering your citizen");
  await phone.press("Give up");
  await phone.page.evaluate("release()");
  await phone.sees("This request is approved, so its key is kept");
  await phone.sees(/Approved\. Come back|Take my citizen back/);
  expect(await secretsIn(phone)).toHaveLength(2);

  await ward.act({ type: "cancel_recovery" });
  await eve.sees("that approval has ended");
  expect(await button(eve, "Approve").isDisabled()).toBe(true);
  await eve.shoot("approval-ended");
  await phone.sees("The approvals have ended");
  await ward.act({ type: "name_guardians", ...NO_GUARDIANS });
  await phone.sees("An owner has removed the guardians");
  await button(phone, "Give up").scrollIntoViewIfNeeded();
  await phone.shoot("request-ended");
  await phone.press("Give up");
  await expect.poll(() => secretsIn(phone)).toEqual([second.secret]);
  await expect.poll(() => mayForget(phone)).toBe(true);
});

test("a strange owner's key is reported on storage that 0.2.0 wrote", async () => {
  const [ward, thief] = [await friend(stage, "Ada"), new Key()];
  const ada = await pageOf(stage, ward);
  await ada.page.goto(`${stage.url}world.json`);
  await ada.page.evaluate((name) => localStorage.removeItem(name), `hollowmere:${stage.dev.id}:owners:${ward.citizen}`);
  await ward.act({ type: "add_key", key: thief.public, owner: true });
  await ada.page.goto(stage.url);
  await ada.sees("has a new owner's key");
  expect(await ada.page.locator(".alerts").textContent()).toContain(fingerprint(thief.public));
});

test.each([
  ["Replace this key", "Only this browser has your new key"],
  ["Add a second key", "Save file"],
])("after %s, a key that the browser has seen is reported once it is made an owner's", async (deed, done) => {
  const { ward, guardian } = await guarded();
  const ada = await pageOf(stage, ward);
  await ada.press("Keys");
  await ada.press(deed);
  await ada.sees(done);
  const lent = (await secretsIn(ada)).find((it) => it !== ward.key!.secret);
  const key = deed === "Add a second key" ? new Key(lent) : ward.key!;
  ward.close();
  await guardian.act({ type: "approve_recovery", ward: ward.citizen, key: key.public });
  (await recover(stage.world, ward.citizen, key)).close();
  await ada.sees("has a new owner's key");
  expect(await ada.page.locator(".alerts").textContent()).toContain(fingerprint(key.public));
  await ada.press("That key is mine");
  await expect.poll(() => ada.page.locator(".alerts").textContent()).not.toContain(fingerprint(key.public));
});

test("a second key from elsewhere is reported, unless it was there at the sign-in", async () => {
  const [ward, own, thief] = [await friend(stage, "Ada"), new Key(), new Key()];
  const { tick } = await ward.act({ type: "add_key", key: own.public, owner: false });
  // The page asks for a record that is no older than the tick that it shows.
  const ada = await stage.open(`${stage.url}#key/${ward.citizen}-${ward.key!.secret}-${ward.safeUntil}`);
  await expect.poll(() => ada.tick()).toBeGreaterThan(tick);
  await ada.press("Sign in");
  await ada.page.getByLabel("Your citizen", { exact: true }).waitFor();
  await ward.act({ type: "add_key", key: thief.public, owner: false });
  await ada.sees("has a new second key");
  const alerts = await ada.page.locator(".alerts").textContent();
  expect([thief, own].map((key) => alerts!.includes(fingerprint(key.public)))).toEqual([true, false]);
});

test("a tab that sees the player's change done leaves its note for tabs whose clocks are older", async () => {
  const { ward } = await guarded();
  const [ada, name] = [await pageOf(stage, ward), `hollowmere:${stage.dev.id}:guardians:${ward.citizen}`];
  await ada.press("Keys");
  await ada.press("Guardians");
  await ada.sees(/^You have.*can add a key/);
  const note = JSON.stringify({ ...(await guardOf(ward)).guardians, tick: 0 });
  await ada.page.evaluate(({ name, note }) => localStorage.setItem(name, note), { name, note });
  await ada.seesTicks(2);
  expect(await ada.page.evaluate((name) => localStorage.getItem(name), name)).toBe(note);
});

test("a wish that a tab of 0.2.0 notes before its action is kept for that action's life", async () => {
  const ward = await friend(stage, "Ada");
  const [ada, name] = [await pageOf(stage, ward), `hollowmere:${stage.dev.id}:guardians:${ward.citizen}`];
  const note = JSON.stringify({ citizens: [7], needed: 1, delay_ticks: DAY_TICKS });
  const asked = await ada.tick();
  await ada.page.evaluate(({ name, note }) => localStorage.setItem(name, note), { name, note });
  await ada.seesTicks(3);
  const isKept = (await ada.page.evaluate((name) => localStorage.getItem(name), name)) === note;
  expect(isKept || (await ada.tick()) >= asked + 2 * LIFE_TICKS).toBe(true);
});
