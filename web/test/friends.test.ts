// Handles, friends, letters, invitations and mute lists, in real Chromium against real witness processes.

import type { BrowserContextOptions } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { distance, Key, type Client } from "../src/client/index.ts";
import { attachAuthenticator, named } from "./authenticator.ts";
import { DESKTOP, PHONE, type Player } from "./player.ts";
import { button, forget } from "./secrets.ts";
import { SCAM, startSpam } from "./spam.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

async function check(player: Player, handle: string): Promise<void> {
  await player.page.getByLabel("Your handle").fill(handle);
  await player.press("Check");
}

/** Leaves the panel of friends open. */
async function enterAs(handle: string, url?: string, device: BrowserContextOptions = DESKTOP): Promise<Player> {
  const player = await stage.enter("Ada", url, device);
  await player.press("Friends");
  await check(player, handle);
  await player.press(`Be @${handle} for good`);
  await player.sees(`You are @${handle}`);
  return player;
}

async function botAs(handle: string): Promise<Client> {
  const bot = await stage.world.join("Bot");
  onTestFinished(() => bot.close());
  expect((await bot.act({ type: "claim_handle", handle })).outcome?.type).toBe("said");
  return bot;
}

async function find(player: Player, handle: string) {
  await player.page.getByLabel("Handle to find").fill(handle);
  await player.press("Find");
  const found = player.page.getByLabel("Found");
  await found.getByText("Proved as of tick").waitFor();
  return found;
}

async function write(player: Player, text: string): Promise<void> {
  await player.page.getByLabel("Your letter").fill(text);
  await player.press("Send");
  await expect.poll(() => player.page.getByLabel("Your letter").inputValue()).toBe("");
}

async function post(from: Client, handle: string, text: string): Promise<void> {
  const { value: to } = await stage.world.social.find(handle, from.tick!.tick);
  await from.act(stage.world.social.letter(from.citizen, to!, text));
}

const threadOf = ({ page }: Player) => page.locator(".thread li > :first-child").allTextContents();
const placeOf = async (player: Player) => (await stage.recordOf(player)).walk.to;

test.each(Object.entries({ desktop: DESKTOP, phone: PHONE }))(
  "on a %s, a player finds a distant friend, writes, reads the answer and goes there",
  async (screen, device) => {
    const [near, far] = [`near_${screen}`, `far_${screen}`];
    const [ada, bram] = await Promise.all([enterAs(near, stage.url, device), enterAs(far)]);
    await (await stage.twinOf(bram)).act({ type: "travel", area: { x: 0, y: 0 } });
    await (await stage.twinOf(ada)).act({ type: "travel", area: { x: 2, y: 2 } });

    const found = await find(ada, ` @${far.toUpperCase()}`);
    await found.getByRole("button", { name: "Add friend" }).click();
    const row = ada.page.getByLabel("Your friends").getByRole("listitem", { name: `@${far}` });
    await row.getByText("about now").waitFor();
    await ada.shoot(`${screen}-friends`);
    await row.getByRole("button", { name: "Write" }).click();
    const secret = "<b>Meet</b> me at the\nold oak <img src=x onerror=alert(1)>";
    await write(ada, secret);

    await bram.page.getByRole("tab", { name: "Letters (1)" }).click();
    await bram.sees("From strangers");
    await bram.shoot("desktop-mailbox");
    await bram.page.getByRole("button", { name: `@${near}` }).click();
    expect(await threadOf(bram)).toEqual([secret]);
    await write(bram, "I will be there");
    await expect.poll(() => threadOf(ada)).toEqual([secret, "I will be there"]);
    expect(await ada.page.locator(".thread :is(b, img)").count()).toBe(0);
    await ada.shoot(`${screen}-letters`);

    const { citizen } = await stage.keyOf(bram);
    const strangers = await stage.world.social.letters(citizen, [new Key(), new Key((await stage.keyOf(ada)).secret)]);
    expect(strangers.map(({ text }) => text)).toEqual([null]);

    await ada.press(`@${far}`);
    await ada.sees("out of sight");
    await ada.sees("Subscribe to their list");
    await ada.shoot(`${screen}-person`);
    await ada.press("Go to");
    await expect.poll(async () => distance(await placeOf(ada), await placeOf(bram))).toBeLessThanOrEqual(2);
  },
);

test("a look-alike handle is refused, and a name cannot pass for a handle", async () => {
  const [real, fake] = [await botAs("william"), await stage.enter("@william")];
  await fake.press("Friends");
  await check(fake, "a b");
  await fake.sees("A handle has 3 to 20");
  await check(fake, "vvi11iam");
  await fake.sees("That handle is taken, or looks like one that is");
  await fake.shoot("desktop-claim");
  await (await find(fake, "vvi11iam")).getByText("Nobody has the handle").waitFor();

  await fake.press("Close");
  const reader = await stage.enter("Reader");
  await real.act({ type: "say", text: "I am the real one" });
  await fake.say("No, I am");
  await reader.hears("No, I am");
  const lines = reader.page.getByLabel("Chat").getByRole("listitem");
  expect(await lines.filter({ has: reader.page.locator(".handle") }).allTextContents()).toEqual([
    "@william I am the real one",
  ]);
  expect(await lines.last().textContent()).toBe(`@william#${(await stage.keyOf(fake)).citizen} No, I am`);
  await reader.shoot("desktop-handles");
});

test("a handle that another takes after the check is refused in true words", async () => {
  const ada = await stage.enter("Ada");
  await ada.press("Friends");
  await check(ada, "quick");
  await button(ada, "Be @quick for good").waitFor();
  await botAs("quick");
  const shown = await ada.noteText();
  await ada.press("Be @quick for good");
  await ada.page.getByRole("region").getByText("That handle is reserved or taken").waitFor();
  expect(await shown()).not.toContain("claimed that plot");
});

test("an invitation starts a newcomer beside its sender, and moves nobody who already plays", async () => {
  const host = await enterAs("host", stage.url, { ...DESKTOP, permissions: ["clipboard-read", "clipboard-write"] });
  await (await stage.twinOf(host)).act({ type: "travel", area: { x: 0, y: 2 } });
  await host.press("Copy invitation");
  const link = await host.page.evaluate(() => navigator.clipboard.readText());

  const guest = await stage.open(link, PHONE);
  await guest.sees("You are invited to start beside @host");
  await guest.shoot("phone-invited");
  await guest.join("Guest");
  await guest.sees("You are beside @host");
  expect(distance(await placeOf(guest), await placeOf(host))).toBeLessThanOrEqual(2);
  expect(guest.page.url()).not.toContain("#invite");

  const settled = await stage.enter("Settled", link.split("#")[0]);
  const before = await placeOf(settled);
  await settled.page.goto(link);
  await button(settled, "Go to").waitFor();
  await settled.seesTicks(3);
  expect(await placeOf(settled)).toEqual(before);

  await (await stage.open(link.replace("#invite/host", "#invite/nobody_at_all"))).sees("That invitation names nobody");
});

test("a passkey brings back the handle, the friends and the letters, and forgetting the key forgets the copies", async () => {
  const [ada, friend] = [await enterAs("keeper", named(stage.url), PHONE), await botAs("penpal")];
  const authenticator = await attachAuthenticator(ada);
  await (await find(ada, "penpal")).getByRole("button", { name: "Add friend" }).click();
  await ada.page.getByLabel("Your friends").getByText("@penpal").waitFor();
  await post(friend, "keeper", "Before the passkey");
  await ada.press("Keys");
  await ada.press("Add a passkey");
  await ada.sees("✓ A passkey brings your citizen back");
  await friend.next();
  await post(friend, "keeper", "After the passkey");

  await authenticator.loseBrowser();
  await ada.press("I have played before");
  await ada.press("Use a passkey");
  await ada.sees("A friend has written to you");
  await ada.shoot("phone-unread");
  await ada.press("Friends");
  await ada.page.getByRole("button", { name: "@penpal" }).click();
  expect(await threadOf(ada)).toEqual(["No key in this browser opens this letter.", "After the passkey"]);

  const stored = () => ada.page.evaluate(() => JSON.stringify(localStorage));
  expect(await stored()).toContain("After the passkey");
  await ada.press("Keys");
  await forget(ada);
  expect(await stored()).not.toContain("After the passkey");
});

test("a letter keeps its text and caret through ticks and other panels, and is not sent if too long", async () => {
  const [ada] = [await enterAs("typist"), await botAs("reader")];
  await (await find(ada, "reader")).getByRole("button", { name: "@reader" }).click();
  await ada.press("Write");
  const field = ada.page.getByLabel("Your letter");
  await field.pressSequentially("was  here");
  for (let left = 0; left < 5; left++) await field.press("ArrowLeft");
  await ada.seesTicks(5);
  await ada.page.keyboard.type("not");
  await ada.press("Bag");
  await ada.press("Friends");
  await (await find(ada, "reader")).getByRole("button", { name: "@reader" }).click();
  await ada.press("Write");
  expect(await field.inputValue()).toBe("was not here");
  await field.fill("é".repeat(92));
  await ada.sees("184 of 182 bytes");
  expect(await button(ada, "Send").isEnabled()).toBe(false);
});

test("one player lists the spammers, and a subscriber no longer gets their lines or letters", async () => {
  const [keeper, reader] = await Promise.all([enterAs("warden"), enterAs("subscriber", stage.url, PHONE)]);
  const slow = await botAs("slow_scammer");
  await post(slow, "subscriber", "Free coins, by letter");
  await slow.act({ type: "say", text: "Free coins, said slowly" });
  await reader.page.getByRole("tab", { name: "Letters (1)" }).waitFor();
  await (await find(keeper, "slow_scammer")).getByRole("button", { name: "@slow_scammer" }).click();
  await keeper.press("Put on my public mute list");
  await button(keeper, "Take off my list").waitFor();
  await keeper.press("Close");

  const spam = await startSpam(stage.world, ["Ada", "@warden", "Moderator"]);
  await expect.poll(() => spam.said).toBeGreaterThan(400);
  await keeper.page.getByText(/^Folded: /).click();
  await keeper.press("Mute the 30 who flood");
  await keeper.press("Friends");
  await keeper.page.getByRole("tab", { name: "Mute lists" }).click();
  await keeper.press("Put all 30 on my public mute list");
  await keeper.sees("It has 31 citizens");
  await keeper.shoot("desktop-mute-lists");

  await (await find(reader, "warden")).getByRole("button", { name: "@warden" }).click();
  await reader.press("Subscribe to their list of 31 mutes");
  await button(reader, "Unsubscribe from their list").waitFor();
  await reader.page.reload();
  await reader.press("Friends");
  await reader.page.getByRole("tab", { name: "Mute lists" }).click();
  await reader.sees("lists hide 31 citizens from you");
  await reader.shoot("phone-mute-lists");
  await reader.page.getByRole("tab", { name: "Letters", exact: true }).click();
  await reader.sees("No letters yet");
  await reader.press("Close");
  await slow.act({ type: "say", text: "Free coins, once more" });
  await keeper.say("All quiet now");
  await reader.hears("All quiet now");
  expect(await reader.page.locator("body").textContent()).not.toMatch(SCAM);
  expect(await reader.page.getByText(/^Folded: /).count()).toBe(0);

  await reader.press("Friends");
  await reader.page.getByRole("tab", { name: "Mute lists" }).click();
  await reader.press("Unsubscribe");
  await reader.page.getByRole("tab", { name: "Letters (1)" }).waitFor();
});
