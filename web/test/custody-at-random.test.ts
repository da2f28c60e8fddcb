// Random sequences of key changes, letters, halts, reloads and failed lookups, in real Chromium against real witness
// processes. When the page lets its player forget the citizen, the player often does. What is left outside the browser must
// then own the citizen and open every letter.

import { sha256 } from "@noble/hashes/sha2.js";
import { readFile } from "node:fs/promises";
import type { Download } from "playwright-core";
import { expect, test } from "vitest";
import { toHex, toUtf8 } from "../src/client/borsh.ts";
import { Key, liveKey, type Citizen } from "../src/client/index.ts";
import type { Action } from "../src/client/protocol/layouts.ts";
import { attachAuthenticator, named } from "./authenticator.ts";
import { offer } from "./halts.ts";
import { failLookups, member, post } from "./members.ts";
import { button, forget, openKeyFile, secretsIn } from "./secrets.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();
const STEPS = 20;
/** A replacement that a reload cut short is awaited for two minutes. */
const LONG = { timeout: 400_000 };
const SEEDS = (process.env.SEEDS ?? "1 2 3 4").split(" ").map(Number);

test.each(SEEDS)("no last secret is deleted, with the seed %i", { timeout: 900_000 }, async (seed) => {
  let draws = 0;
  const pick = <T>(all: T[]): T => all[sha256(toUtf8(`${seed} ${draws++}`))[0]! % all.length]!;
  // Without a handle there are no letters, and only then can a passkey stand in for a key.
  const handle = seed % 2 ? `storm${"x".repeat(seed % 7)}${seed}` : undefined;
  const { url, proxy } = await stage.behindProxy();
  const ada = await stage.enter("Ada", named(url));
  const { page } = ada;
  const [{ citizen }, writer] = [await stage.keyOf(ada), await member(stage, `writer${seed}`)];
  const twin = await stage.twinOf(ada);
  if (handle) await twin.act({ type: "claim_handle", handle });
  twin.close();
  await attachAuthenticator(ada);
  page.on("dialog", (dialog) => dialog.accept());

  const [files, passkeys, story] = [new Set<string>(), new Set<string>(), [] as string[]];
  await page.exposeFunction("notePasskey", (secret: number[]) => void passkeys.add(toHex(Uint8Array.from(secret))));
  await page.addInitScript(`{
    const { getClientExtensionResults: results } = PublicKeyCredential.prototype;
    PublicKeyCredential.prototype.getClientExtensionResults = function () {
      const first = results.call(this).prf?.results?.first;
      if (first) notePasskey([...new Uint8Array(first)]);
      return results.call(this);
    };
  }`);

  /** In a halt, the witness keeps this page's actions, and passes them on afterwards. */
  let held = null as Map<bigint, Action> | null;
  proxy.passesAction = (action) => (held?.set(action.body.sequence, action), !held);
  async function resume(): Promise<void> {
    const actions = [...(held?.values() ?? [])];
    held = null;
    for (const action of actions) await offer(stage.dev, action);
  }
  let mend = null as (() => Promise<void>) | null;
  const recordNow = async () => (await stage.world.entity(citizen, (await writer.next()).tick)).value as Citizen;

  async function openKeys(): Promise<void> {
    await page.getByRole("button", { name: /^Keys/ }).click();
    await page.locator("[data-citizen]").waitFor();
  }
  /** Returns whether the button was there and took the click. */
  const tryPress = (name: string | RegExp) =>
    page
      .getByRole("button", { name, exact: true })
      .evaluateAll(([first]: HTMLButtonElement[]) => first?.disabled === false && (first.click(), true));
  const downloads: Download[] = [];
  page.on("download", (download) => downloads.push(download));
  async function trySave(): Promise<boolean> {
    if (!(await tryPress("Save key file"))) return false;
    await expect.poll(() => downloads.length).toBe(1);
    const { secret, past_keys = [] } = JSON.parse(await readFile(await downloads.pop()!.path(), "utf8"));
    for (const each of [secret, ...past_keys]) files.add(each);
    return true;
  }

  const steps = {
    replace: () => tryPress("Replace this key"),
    passkey: () => tryPress(/^Add (a|another) passkey$/),
    revoke: () => tryPress("Revoke"),
    save: trySave,
    letter: async () => (await writer.next(), await post(stage, writer, handle!, `Letter ${story.length}`)),
    lookups: async () => void (mend = mend ? (await mend(), null) : await failLookups(ada)),
    reload: async () => (await page.reload(), await page.getByLabel("Your citizen").waitFor(), openKeys()),
  };
  const choices: (keyof typeof steps)[] = handle
    ? ["replace", "replace", "letter", "letter", "passkey", "revoke", "save", "lookups", "reload"]
    : ["passkey", "passkey", "revoke", "revoke", "revoke", "replace", "lookups", "reload"];

  async function expectNothingLost(secrets: () => string[]): Promise<string> {
    const keys = () => secrets().map((secret) => new Key(secret));
    const ownerIn = (me: Citizen) => keys().find((key) => liveKey(me, key.public)?.owner);
    await writer.next();
    const me = await recordNow();
    expect(ownerIn(me), `no owner's key is left after: ${story.join(", ")}`).toBeDefined();
    const letters = await stage.world.social.letters(citizen, keys(), writer.tick!.tick);
    expect(
      letters.map(({ text }) => text),
      story.join(", "),
    ).not.toContain(null);
    return ownerIn(me)!.secret;
  }

  await steps.reload();
  for (let step = 0; step < STEPS; step++) {
    const [name, isHalted] = [pick(choices), pick([true, false])];
    story.push(isHalted ? `${name} in a halt` : name);
    if (isHalted) held ??= new Map();
    else await resume();
    await steps[name]();
    await ada.seesTicks(pick([1, 3]));
    // Always while an action is held. Otherwise seldom, or no passkey would last until its revocation.
    if (!(pick([true, false, false, false, false, false]) || held?.size)) continue;
    if (!(await tryPress("Log out and forget key"))) continue;
    await page
      .getByLabel("Your name")
      .or(button(ada, "Log out and forget key").and(page.locator(":disabled")))
      .waitFor();
    if (!(await page.getByLabel("Your name").isVisible())) continue;
    story.push("forget");
    await resume();
    await mend?.();
    mend = null;
    await expect.poll(() => ada.storedActions(), LONG).toBe(0);
    const left = await secretsIn(ada);
    const secret = await expectNothingLost(() => [...files, ...passkeys, ...left]);
    if (await button(ada, "I have played before").isVisible()) await ada.press("I have played before");
    const past_keys = [...files].filter((it) => it !== secret);
    await openKeyFile(ada, { citizen, secret, safe_until: Number.MAX_SAFE_INTEGER, past_keys });
    await openKeys();
    // The key in use has a copy now, and so could not be lost.
    await steps.replace();
    await ada.seesTicks(3);
  }

  // A lock must also end: a player who saves what the page offers may forget the rest.
  await resume();
  await mend?.();
  await expect.poll(() => ada.storedActions(), LONG).toBe(0);
  await expect.poll(trySave, LONG).toBe(true);
  await forget(ada);
  await expectNothingLost(() => [...files, ...passkeys]);
});
