// One click is one action, and the player learns what became of it. In real Chromium against real witness processes.

import { expect, onTestFinished, test } from "vitest";
import { decode, encode, toHex } from "../src/client/borsh.ts";
import { Key, Verb } from "../src/client/index.ts";
import { Action } from "../src/client/protocol/layouts.ts";
import { deliver, lastSigned, postdate } from "./halts.ts";
import { earn } from "./patron.ts";
import type { Player } from "./player.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

async function deposit(player: Player, amount: number): Promise<void> {
  await player.page.getByLabel("Amount of coin").fill(`${amount}`);
  await player.press("Deposit");
}

test("what was pending at a reload is reported, as applied or by name as rejected", async () => {
  const { url, proxy } = await stage.behindProxy();
  const ada = await stage.enter("Ada", url);
  const sent = new Set<bigint>();
  // The first action is passed on, and the others are lost.
  proxy.passesAction = ({ body }) => [...sent.add(body.sequence)][0] === body.sequence;
  // An action that waits out a halt may expire. So the first applies before it, and the page is not told.
  const twin = await stage.twinOf(ada);
  const coins = twin.me.bag.coin;
  await ada.press("Bank");
  proxy.isMute = true;
  await Promise.all([twin.next(({ me }) => me && me.bag.coin < coins), deposit(ada, 1)]);
  await stage.split();
  await deposit(ada, 2);
  await ada.press("Keys");
  await ada.press("Replace this key");
  await expect.poll(() => ada.storedActions()).toBe(3);
  // A fourth is to apply after the halt. The test signs and stores it, so that it can expire as late as in two minutes.
  const [{ body }, { id, record }] = [await lastSigned(ada), stage.world.founding];
  const expiry = Math.floor((Date.now() + 120_000 - record.founded_at_ms) / record.tick_ms);
  const verb = encode(Verb, { type: "deposit", vault: 0, good: "coin", amount: 4 });
  const fourth = twin.key!.sign(id, { citizen: twin.citizen, sequence: body.sequence + 1n, expiry, verb });
  const entry = [`hollowmere:${id}:action:${Date.now()}`, JSON.stringify(toHex(encode(Action, fourth)))] as const;
  await ada.page.evaluate(([name, value]) => localStorage.setItem(name, value), entry);
  await ada.page.reload();
  // The page lists only the newest three.
  await expect.poll(() => ada.page.locator(".deeds .pending").count()).toBe(3);
  expect(await ada.storedActions()).toBe(4);

  proxy.dropStreams();
  proxy.isMute = false;
  await stage.dev.control("heal");
  await ada.press("Proofs");
  await deliver(stage.dev, fourth);
  await ada.sees("Deposited 1 coin");
  await ada.sees("Deposited 4 coins");
  await ada.sees("“Deposit 2 coins” was not done: it did not reach the witnesses in time");
  await ada.sees("“Replace key” was not done");
  await ada.page.reload();
  await ada.page.getByLabel("Your citizen").waitFor();
  expect([await ada.page.locator(".deeds li").count(), await ada.rejections()]).toEqual([0, []]);
});

test("each rejection names its action and its true reason", async () => {
  const ada = await stage.enter("Ada");
  await (await stage.twinOf(ada)).act({ type: "replace_key", key: new Key().public });
  await ada.sees("This key was revoked");
  await ada.press("Bank");
  const amounts = [2, 3, 4, 5, 6];
  for (const amount of amounts) await deposit(ada, amount);
  await expect
    .poll(async () => (await ada.rejections()).sort())
    .toEqual(amounts.map((amount) => `“Deposit ${amount} coins” was not done: its key was revoked.`));
});

test("a double click is one action, and so is a click on a button that is still pending", async () => {
  const ada = await stage.enter("Ada");
  const make = ada.page.getByRole("listitem", { name: "plank", exact: true }).getByRole("button", { name: "Make" });
  await ada.press("Craft");
  await make.dblclick();
  await ada.sees("Crafted 1 plank");
  await ada.seesTicks(3);
  expect(await ada.carries("plank")).toBe(1);

  await make.evaluate((button: HTMLElement) => (button.click(), button.click()));
  await expect.poll(() => ada.carries("plank")).toBeGreaterThan(1);
  await ada.seesTicks(3);
  expect(await ada.carries("plank")).toBe(2);
});

test("after a click on a button, Enter leads to the chat", async () => {
  const ada = await stage.enter("Ada");
  await ada.press("Bank");
  await deposit(ada, 1);
  await ada.sees("Deposited 1 coin");
  await ada.page.keyboard.press("Enter");
  expect(await ada.page.evaluate(() => document.activeElement?.ariaLabel)).toBe("Say something");
});

test("a player without a mouse joins, banks and talks", async () => {
  const ada = await stage.open();
  const { keyboard } = ada.page;
  async function tabTo(name: string): Promise<void> {
    const focused = () =>
      ada.page.evaluate(() => document.activeElement!.ariaLabel ?? document.activeElement!.textContent);
    for (let presses = 0; (await focused()) !== name; presses++) {
      expect(presses, name).toBeLessThan(60);
      await keyboard.press("Tab");
    }
  }
  await ada.page.getByLabel("Your name").waitFor();
  await tabTo("Your name");
  await keyboard.type("Ada\n");
  await ada.page.getByLabel("Your citizen").waitFor();
  for (const name of ["Bank", "Deposit"]) {
    await tabTo(name);
    await keyboard.press("Enter");
  }
  await ada.sees("Deposited 10 coins");
  await keyboard.press("Escape");
  await ada.page.locator(".panel").waitFor({ state: "detached" });
  await keyboard.type("\nNo mouse\n");
  await ada.hears("No mouse");
});

test("the vault follows a deposit from another device", async () => {
  const ada = await stage.enter("Ada");
  await ada.press("Bank");
  await deposit(ada, 2);
  const vault = () => ada.page.locator(".vault").textContent();
  await expect.poll(vault).toBe("2 coins");
  await (await stage.twinOf(ada)).act({ type: "deposit", vault: 0, good: "coin", amount: 3 });
  await expect.poll(vault).toBe("5 coins");
});

test("a key's link signs in a tab that is open, and the last citizen's actions are not listed as the new one's", async () => {
  const [ada, bram] = [await stage.enter("Ada"), await stage.world.join("Bram")];
  bram.close();
  await ada.press("Bank");
  await deposit(ada, 2);
  await ada.press("Proofs");
  const listed = ada.page.locator(".entries").getByText("Deposited 2 coins");
  await listed.waitFor();
  await ada.page.goto(`${stage.url}#key/${bram.citizen}-${bram.key!.secret}`);
  await ada.sees("This link signs you in");
  expect(ada.page.url()).toBe(stage.url);
  await ada.press("Sign in");
  await ada.page.getByLabel("Your citizen").getByText("Bram").waitFor();
  await ada.press("Proofs");
  await ada.sees("The newest ticks");
  expect(await listed.count()).toBe(0);
});

const TELLERS = {
  // A page has no locks unless it comes over https or from localhost.
  storage: () => void delete (Navigator.prototype as { locks?: unknown }).locks,
  // On a busy machine, what one tab stores reaches another late.
  "a lock": () => void (Storage.prototype.setItem = () => {}),
};

test.each([
  ["storage", "applies"],
  ["storage", "is lost"],
  ["a lock", "is lost"],
] as const)("a click sends no claim while %s shows another tab's, which %s after the halt", async (teller, fate) => {
  const { url, proxy } = await stage.behindProxy();
  const ada = await stage.enter("Ada", url);
  const tab = await ada.openTab(url);
  // Another device finishes the quest, so neither tab claims it by itself.
  const twin = await stage.twinOf(ada);
  await twin.act({ type: "travel", area: { ...twin.land.middle, x: twin.land.middle.x + 1 } });
  for (const each of [ada, tab]) await each.sees("Finish the quest");
  await stage.halt(ada);
  for (const { page } of [ada, tab]) await page.evaluate(TELLERS[teller]);
  const [claims, others] = [new Set<bigint>(), new Set<bigint>()];
  // Whether an action outlives a halt depends on the machine's speed, so none is passed on.
  proxy.passesAction = ({ body }) => !(decode(Verb, body.verb).type === "finish" ? claims : others).add(body.sequence);
  const restoreClock = fate === "applies" ? await postdate(ada) : null;
  await ada.press("Finish the quest");
  await expect.poll(() => claims.size).toBe(1);
  await restoreClock?.();
  // Without a lock, the other tab can know of the claim only once the browser has passed the write on.
  if (teller === "storage")
    await tab.page.waitForFunction(() => Object.keys(localStorage).some((name) => name.includes(":action:")));
  const claim = fate === "applies" ? await lastSigned(ada) : null;
  await tab.press("Finish the quest");
  // A tab sends its actions in order.
  await tab.say("That was all");
  await expect.poll(() => others.size).toBe(1);
  expect(claims.size).toBe(1);
  await stage.dev.control("heal");
  if (claim) await deliver(stage.dev, claim);
  else {
    await ada.sees("was not done: it did not reach the witnesses in time");
    proxy.passesAction = () => true;
    await tab.page.locator(".deeds .pending").first().waitFor({ state: "detached" });
    await tab.press("Finish the quest");
  }
  for (const { page } of [ada, tab]) await page.getByRole("heading", { name: "Firewood" }).waitFor();
});

test("a line that is too long in bytes names the limit", async () => {
  const ada = await stage.enter("Ada");
  await ada.say("я".repeat(68));
  await ada.sees("Too long: 136 bytes, and a line holds 100");
  await ada.say("я".repeat(50));
  await ada.hears("я".repeat(50));
});

test("a trade says why it cannot be accepted, what a second offer replaces, and what a deposit takes", async () => {
  const ada = await stage.enter("Ada");
  const [twin, bram, cleo] = await Promise.all([stage.twinOf(ada), stage.world.join("Bram"), stage.world.join("Cleo")]);
  onTestFinished(() => [bram, cleo].forEach((each) => each.close()));
  await Promise.all([bram, cleo].map((each) => each.walkTo(twin.position, 2)));
  const terms = { gives: [], wants: [{ good: "coin" as const, amount: 5 }] };
  await twin.act({ type: "offer", to: cleo.citizen, terms });
  await bram.act({ type: "offer", to: twin.citizen, terms });
  await ada.press("See offer");
  await ada.sees("This takes 5 coins, and you can spare only 0 coins");
  await ada.sees(`This one takes back your offer to citizen ${cleo.citizen}`);
  await ada.shoot("trade-explained");
  await ada.press("Bank");
  await ada.sees("A deposit takes what you earned first");
});

test("an offer whose goods were banked is no longer pointed to, once it was accepted in vain", async () => {
  const ada = await stage.enter("Ada");
  const [twin, bram] = await Promise.all([stage.twinOf(ada), stage.world.join("Bram")]);
  onTestFinished(() => bram.close());
  const wood = { good: "wood", amount: 1 } as const;
  await earn(bram, wood);
  await bram.walkTo(twin.position, 2);
  const offer = () => bram.act({ type: "offer", to: twin.citizen, terms: { gives: [wood], wants: [] } });
  await offer();
  await bram.act({ type: "deposit", vault: 0, ...wood, amount: bram.me.bag.wood });
  await ada.press("See offer");
  await ada.press("Accept");
  await ada.sees("their bag no longer had all that they offer");
  await ada.press("Close");
  await ada.page.locator(".panel").waitFor({ state: "detached" });
  expect(await ada.page.getByText("See offer").count()).toBe(0);

  await bram.act({ type: "withdraw", vault: 0, ...wood });
  await earn(bram, wood);
  await bram.walkTo(twin.position, 2);
  await offer();
  await ada.sees("See offer");
});

test("a short code, a file that holds null, a future tick and a sign-in without witnesses each get a plain sentence", async () => {
  const { url, proxy } = await stage.behindProxy();
  const ada = await stage.open(`${url}#tick/999999`);
  await ada.sees("Tick 999,999 has not come yet");
  await ada.press("Close");
  await ada.press("I have played before");
  await ada.page.getByLabel("Your code").fill(`7-${"a".repeat(63)}`);
  await ada.sees("That is not a whole code");
  const file = { name: "key.json", mimeType: "application/json", buffer: Buffer.from("null") };
  await ada.page.locator("[type=file]").setInputFiles(file);
  await ada.sees("That is not a key file");

  await stage.halt(ada);
  proxy.isShut = true;
  await ada.page.getByLabel("Your code").fill(`7-${"a".repeat(64)}`);
  await ada.press("Sign in");
  const trouble = ada.page.getByText("No witness can answer that just now");
  await trouble.waitFor();
  proxy.isShut = false;
  await stage.dev.control("heal");
  await trouble.waitFor({ state: "detached" });
});

test("a page that was reloaded while its dev world was down has the controls when that is back", async () => {
  const ada = await stage.enter("Ada", stage.dev.url);
  await ada.page.context().route("**/{dev,world.json}", (route) => route.abort());
  await ada.page.reload();
  await ada.page.getByLabel("Your citizen").waitFor();
  await ada.page.context().unrouteAll();
  await ada.press("Witnesses");
  await ada.press("Split the network");
  await ada.sees("Heal the network");
});
