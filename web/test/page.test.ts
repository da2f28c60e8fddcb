// What players expect of any game's page, in real Chromium against real witness processes.

import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import { expect, onTestFinished, test } from "vitest";
import { RULES_VERSION } from "../src/client/index.ts";
import { HOLLOWMERE, startDevWorld, WEB } from "./dev-world.ts";
import { Player } from "./player.ts";
import { hostPage, startProxy } from "./servers.ts";
import { Stage } from "./stage.ts";

const stage = new Stage("dev", "--rules-version", "1");

test("a witness serves the page compressed to those who ask for that", async () => {
  const get = (codings: string) => fetch(stage.dev.witnesses[0]!.url, { headers: { "accept-encoding": codings } });
  const answers = await Promise.all(["br, gzip", "identity", "gzip;q=0"].map(get));
  expect(answers.map(({ headers }) => headers.get("content-encoding"))).toEqual(["gzip", null, null]);
  const page = await readFile(join(WEB, "dist/index.html"), "utf8");
  for (const answer of answers) expect(await answer.text()).toBe(page);
});

test("a held key keeps walking, typing does not walk, and the minimap takes clicks", async () => {
  const ada = await stage.enter("Ada");
  const { page } = ada;
  const place = async () => (await page.locator("[data-place]").textContent())!.split(", ").map(Number);
  const start = await place();
  await page.keyboard.press("Enter");
  await page.keyboard.type("wasd was said");
  await page.keyboard.press("Enter");
  await ada.hears("wasd was said");
  expect(await place()).toEqual(start);
  // Newcomers arrive on a road, and one press goes at most 6 tiles.
  const [key, axis] = start[1]! % 32 === 16 ? (["d", 0] as const) : (["ArrowDown", 1] as const);
  await page.keyboard.down(key);
  await expect.poll(async () => (await place())[axis]).toBeGreaterThan(start[axis]! + 7);
  await page.keyboard.up(key);
  await page.getByLabel("Minimap").click({ position: axis === 0 ? { x: 20, y: 76 } : { x: 76, y: 20 } });
  await expect.poll(async () => (await place())[axis]).toBeLessThan(start[axis]! + 6);
});

test("Enter leads to the chat from the moment that it is shown", async () => {
  const ada = await stage.open();
  // The key is pressed before the next frame, as it may be on a slow device.
  await ada.page.evaluate(() =>
    new MutationObserver((_, observer) => {
      if (!document.querySelector(".chat")) return;
      observer.disconnect();
      document.body.dispatchEvent(new KeyboardEvent("keydown", { key: "Enter", bubbles: true }));
    }).observe(document.body, { childList: true, subtree: true }),
  );
  await ada.join("Ada");
  expect(await ada.page.evaluate(() => document.activeElement?.ariaLabel)).toBe("Say something");
});

test("the chat scrolls back, and a muted citizen stays unheard", async () => {
  const [ada, bram] = [await stage.enter("Ada"), await stage.enter("Bram")];
  for (const line of [1, 2, 3]) {
    await bram.say(`${line} ${"and so on ".repeat(9)}`);
    await ada.page.getByLabel("Chat").getByText(`${line} and so on`).waitFor({ state: "attached" });
  }
  await ada.page.getByLabel("Chat").hover();
  await ada.page.mouse.wheel(0, -500);
  await ada.press("↓ Newest");
  await ada.page.getByLabel("Chat").getByText("Bram").last().click();
  await ada.press("Mute");
  await ada.page.reload();
  await bram.say("Listen to me");
  await bram.hears("Listen to me");
  await ada.say("Peace at last");
  await ada.hears("Peace at last");
  expect(await ada.page.locator("body").textContent()).not.toMatch(/and so on|Listen to me/);
});

test("a result outlasts a rush of ticks, and a page whose checker has died is not live", async () => {
  const ada = await stage.enter("Ada");
  // With the page's clock stopped, all ticks come at once, as they do after a halt.
  await ada.page.evaluate("{ const now = performance.now(); performance.now = () => now; }");
  await ada.say("Remember this");
  await ada.hears("Remember this");
  const said = await ada.tick();
  await expect.poll(() => ada.tick()).toBeGreaterThan(said + 10);
  expect(await ada.page.locator(".deeds .certified").count()).toBe(1);
  await ada.page.workers()[0]!.evaluate("setTimeout(close)");
  await ada.page.locator(".health.connecting").waitFor();
});

test("two tabs that do the same in one tick make two actions, though the first shuts the second out", async () => {
  const only = await startProxy(stage.dev.witnesses[0]!.url);
  const host = await hostPage({ world: stage.dev.id, witnesses: [only.url] });
  onTestFinished(() => [only, host].forEach(({ close }) => close()));
  const ada = await stage.enter("Ada", `${host.url}/game/`);
  const tabs = [ada, await ada.openTab(`${host.url}/game/`)];
  const coins = await ada.carries("coin");
  const held = new Map<bigint, () => void>();
  only.passesAction = ({ body }, passLater) => (held.set(body.sequence, passLater), false);
  for (const each of tabs) {
    await each.press("Bank");
    await each.page.getByLabel("Amount of coin").fill("1");
  }
  await Promise.all(tabs.map((each) => each.press("Deposit")));
  // With one number and one expiry, the two would be one action.
  await expect.poll(() => held.size).toBe(2);
  const [lower, higher] = [...held.keys()].sort((one, other) => Number(one - other));
  only.passesAction = ({ body }) => body.sequence !== lower;
  held.get(higher!)!();
  await expect.poll(() => ada.carries("coin")).toBe(coins - 2);
});

test("a citizen outlives the witness that served its page, and moves to another's by a link", async () => {
  const [first, second] = [stage.dev.witnesses[0]!, stage.dev.witnesses[1]!];
  const ada = await stage.enter("Ada", first.url);
  await ada.page.evaluate(() => navigator.serviceWorker.ready);
  await stage.dev.control("stop", { witnesses: [first.id] });
  await ada.page.reload();
  await ada.press("Keys");
  await ada.press("Add a second key");
  await ada.page.getByLabel("Play at").selectOption(`${second.url.replace(/\/$/, "")}/`);
  const [page] = await Promise.all([ada.page.context().waitForEvent("page"), ada.press("Open")]);
  const there = new Player(page);
  await there.sees("This link signs you in");
  expect([page.url().includes("#"), await page.evaluate(() => window.opener)]).toEqual([false, null]);
  await there.press("Sign in");
  await there.say("Same citizen, other host");
  await expect.poll(() => ada.page.locator(".chat .own").allTextContents()).toEqual(["Ada Same citizen, other host"]);
  await there.press("Keys");
  expect(await page.getByRole("button", { name: "Replace this key" }).isDisabled()).toBe(true);
});

test("a link cannot make a witness's page show another world as proved", async () => {
  const forged = await startDevWorld("--bots", "0");
  onTestFinished(forged.stop);
  const link = `${stage.dev.witnesses[0]!.url}/?witness=${forged.witnesses[0]!.url}`;
  const ada = await stage.open(`${link}#tick/0`);
  const permanent = ada.page.getByRole("link", { name: "Permanent link" });
  expect(await permanent.getAttribute("href")).toContain(`world=${stage.dev.id}`);
  const bram = await stage.open(`${link}&world=${forged.id}#tick/0`);
  await bram.sees("This link is for another world");
});

test("another site cannot frame the page", async () => {
  const ada = await stage.enter("Ada");
  await ada.page.goto(`${stage.dev.witnesses[0]!.url}/v1/status`);
  await ada.page.evaluate(
    (src) => void document.body.append(Object.assign(document.createElement("iframe"), { src })),
    stage.dev.url,
  );
  await ada.page.frameLocator("iframe").getByText("does not run inside another page").waitFor();
});

test("an amendment opens its recipe, and a page that does not know it says that it is outdated", async () => {
  // The page as it would be had it been built before the newest version.
  const host = await hostPage({ world: stage.dev.id, witnesses: stage.dev.witnesses.map(({ url }) => url) }, (text) =>
    text.replace(/(this\.rulesVersion>)[\w$]+/, `$1${RULES_VERSION - 1}`),
  );
  onTestFinished(host.close);
  const [ada, old] = [await stage.enter("Ada"), await stage.enter("Old", `${host.url}/game/`)];
  await ada.press("Craft");
  const notYet = ada.page.getByText("adopt rules 2").first();
  await notYet.waitFor();
  const bot = await stage.world.join("Bot");
  onTestFinished(() => bot.close());
  await bot.act({ type: "travel", area: bot.land.middle });
  expect((await bot.actAsSeen({ type: "claim" })).outcome).toEqual({ type: "rewarded", quest: "first_steps" });
  // Votes that come too late for the notice count for nothing, so on a slow machine the witnesses vote again.
  for (let ahead = 16; (await stage.world.rules()).value.after < RULES_VERSION; ahead *= 2) {
    const change = [
      "--rules-version",
      `${RULES_VERSION}`,
      "--first-tick",
      `${(await stage.world.tick()).tick + ahead}`,
    ];
    const vote = (name: string) =>
      promisify(execFile)(HOLLOWMERE, ["amend", ...change], { cwd: join(stage.dev.folder, "world", name) });
    const votes = await Promise.allSettled(stage.dev.witnesses.map(({ name }) => vote(name)));
    expect(ahead, JSON.stringify(votes)).toBeLessThan(200);
  }
  await notYet.waitFor({ state: "detached" });
  await old.sees("This page is outdated");
  expect(await old.page.locator("[data-good]").count()).toBe(0);
  expect(await ada.page.locator(".health").first().textContent()).not.toBe("Outdated");
});
