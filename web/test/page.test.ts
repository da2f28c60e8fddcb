// What players expect of any game's page, in real Chromium against real witness processes.

import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import type { Browser } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect, onTestFinished, test } from "vitest";
import { RULES_VERSION, World } from "../src/client/index.ts";
import { HOLLOWMERE, startDevWorld, WEB, type DevWorld } from "./dev-world.ts";
import { DESKTOP, launch, Player } from "./player.ts";
import { hostPage, startProxy } from "./servers.ts";

let dev: DevWorld;
let world: World;
let browser: Browser;
const players: Player[] = [];

beforeAll(async () => {
  dev = await startDevWorld("--bots", "0", "--rules-version", "1");
  [world, browser] = await Promise.all([World.open(dev.url, dev.id), launch()]);
});

afterAll(async () => {
  await browser?.close();
  await dev?.stop();
});

afterEach(async () => {
  const errors = players.flatMap((player) => player.errors);
  await Promise.all(players.splice(0).map(({ page }) => page.context().close()));
  await dev.control("heal");
  await dev.control("start", { witnesses: dev.witnesses.map(({ id }) => id) });
  await dev.allListen();
  expect(errors).toEqual([]);
});

async function enter(name: string, url = dev.url): Promise<Player> {
  players.push(await Player.open(browser, url));
  return players.at(-1)!.join(name);
}

test("a witness serves the page compressed to those who ask for that", async () => {
  const get = (codings: string) => fetch(dev.witnesses[0]!.url, { headers: { "accept-encoding": codings } });
  const answers = await Promise.all(["br, gzip", "identity", "gzip;q=0"].map(get));
  expect(answers.map(({ headers }) => headers.get("content-encoding"))).toEqual(["gzip", null, null]);
  const page = await readFile(join(WEB, "dist/index.html"), "utf8");
  for (const answer of answers) expect(await answer.text()).toBe(page);
});

test("a held key keeps walking, typing does not walk, and the minimap takes clicks", async () => {
  const ada = await enter("Ada");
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
  const ada = await Player.open(browser, dev.url);
  players.push(ada);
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
  const [ada, bram] = [await enter("Ada"), await enter("Bram")];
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
  const ada = await enter("Ada");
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

test("two tabs act at once, and neither action is lost", async () => {
  const ada = await enter("Ada");
  const tab = await ada.openTab(dev.url);
  await tab.page.getByLabel("Your citizen").waitFor();
  // Once both tabs have seen the same action, they would give the same number to their next.
  await tab.say("From the second tab");
  await ada.hears("From the second tab");
  await dev.control("stop", { witnesses: [2, 3] });
  // A start can take longer than an action lives, so they start now, and a split keeps the world halted.
  await dev.control("split", { sides: [[0, 1], [2, 3]] }); // prettier-ignore
  await dev.control("start", { witnesses: [2, 3] });
  await dev.allListen();
  for (const each of [ada, tab]) {
    await each.press("Bank");
    await each.page.getByLabel("Amount of coin").fill(each === ada ? "1" : "2");
  }
  const coins = await ada.carries("coin");
  const presses = [await ada.aimAt("Deposit"), await tab.aimAt("Deposit")];
  await Promise.all(presses.map((press) => press()));
  await dev.control("heal");
  await expect.poll(() => ada.carries("coin")).toBe(coins - 3);
});

test("two tabs that do the same in one tick make two actions, though the first shuts the second out", async () => {
  const only = await startProxy(dev.witnesses[0]!.url);
  const host = await hostPage({ world: dev.id, witnesses: [only.url] });
  onTestFinished(() => [only, host].forEach(({ close }) => close()));
  const ada = await enter("Ada", `${host.url}/game/`);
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
  const [first, second] = [dev.witnesses[0]!, dev.witnesses[1]!];
  const ada = await enter("Ada", first.url);
  await ada.page.evaluate(() => navigator.serviceWorker.ready);
  await dev.control("stop", { witnesses: [first.id] });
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
  const link = `${dev.witnesses[0]!.url}/?witness=${forged.witnesses[0]!.url}`;
  players.push(await Player.open(browser, `${link}#tick/0`));
  const permanent = players[0]!.page.getByRole("link", { name: "Permanent link" });
  expect(await permanent.getAttribute("href")).toContain(`world=${dev.id}`);
  players.push(await Player.open(browser, `${link}&world=${forged.id}#tick/0`));
  await players[1]!.sees("This link is for another world");
});

test("another site cannot frame the page", async () => {
  const ada = await enter("Ada");
  await ada.page.goto(`${dev.witnesses[0]!.url}/v1/status`);
  await ada.page.evaluate(
    (src) => void document.body.append(Object.assign(document.createElement("iframe"), { src })),
    dev.url,
  );
  await ada.page.frameLocator("iframe").getByText("does not run inside another page").waitFor();
});

test("logging out ends every tab, and a key is forgotten only once it has been saved", async () => {
  const ada = await enter("Ada");
  const tab = await ada.openTab(dev.url);
  await tab.page.getByLabel("Your citizen").waitFor();
  await ada.press("Keys");
  expect(await ada.page.getByRole("button", { name: "forget key" }).isDisabled()).toBe(true);
  await ada.press("Log out");
  await tab.page.getByLabel("Your name").waitFor();
  await ada.page.getByText("Play as citizen").click();
  await ada.press("Keys");
  const { citizen, secret } = JSON.parse(
    await readFile(await ada.save("Save key file", join(dev.folder, "key")), "utf8"),
  );
  await ada.press("Log out and forget key");
  await ada.press("I have played before");
  expect(await ada.page.evaluate(() => JSON.stringify(localStorage))).not.toContain(secret);
  await ada.page.getByLabel("Your code").fill(`${citizen}-${secret}`);
  await ada.press("Sign in");
  await ada.page.getByLabel("Your citizen").getByText("Ada").waitFor();
});

test("a page that has logged out plays no more, however long its reload takes", async () => {
  const host = await hostPage({ world: dev.id, witnesses: dev.witnesses.map(({ url }) => url) });
  onTestFinished(host.close);
  players.push(await Player.open(browser, `${host.url}/game/`, { ...DESKTOP, serviceWorkers: "block" }));
  const ada = await players[0]!.join("Ada");
  await ada.press("Keys");
  // With this status a browser stays on the page that it has.
  await ada.page.route(`${host.url}/game/`, (route) => route.fulfill({ status: 204 }));
  await Promise.all([ada.page.waitForResponse(`${host.url}/game/`), ada.press("Log out")]);
  const { tick } = await world.tick();
  await expect.poll(async () => (await world.tick()).tick).toBeGreaterThan(tick + 3);
  expect(ada.errors).toEqual([]);
  expect(await ada.page.getByLabel("Your citizen").count()).toBe(0);
});

/** After `holdReloads`, a tab stays on the page that it has. */
async function enterWithoutReloads() {
  const host = await hostPage({ world: dev.id, witnesses: dev.witnesses.map(({ url }) => url) });
  onTestFinished(host.close);
  const url = `${host.url}/game/`;
  players.push(await Player.open(browser, url, { ...DESKTOP, serviceWorkers: "block" }));
  const holdReloads = ({ page }: Player) => page.route(url, (route) => route.fulfill({ status: 204 }));
  return { ada: await players[0]!.join("Ada"), url, holdReloads };
}

test("nor does its other tab", async () => {
  const { ada, url, holdReloads } = await enterWithoutReloads();
  const tab = await ada.openTab(url);
  await tab.page.getByLabel("Your citizen").waitFor();
  await holdReloads(tab);
  await ada.press("Keys");
  await Promise.all([tab.page.waitForResponse(url), ada.press("Log out")]);
  expect([await tab.page.getByLabel("Your citizen").count(), tab.errors]).toEqual([0, []]);
});

test("nor does a sign-in that was still being checked bring it back", async () => {
  const { ada, url, holdReloads } = await enterWithoutReloads();
  const saved = async () => JSON.parse(await ada.page.evaluate((key) => localStorage[key], `hollowmere:${dev.id}`));
  const { citizen, secret } = await saved();
  await holdReloads(ada);
  // The lookup's answer is kept from the page until it is released.
  await ada.page.evaluate(`{
    const post = Worker.prototype.postMessage;
    Worker.prototype.postMessage = function (call) {
      const handle = this.onmessage;
      if (call.name === "entity")
        this.onmessage = (event) => event.data.number === call.number ? (window.release = () => handle(event)) : handle(event);
      post.call(this, call);
    };
  }`);
  await ada.press("Keys");
  await ada.page.getByLabel("Your code").fill(`${citizen}-${secret}`);
  await ada.press("Sign in");
  await ada.page.waitForFunction(() => "release" in window);
  await Promise.all([ada.page.waitForResponse(url), ada.press("Log out")]);
  await ada.page.evaluate(() => (window as any).release());
  expect((await saved()).secret).toBeUndefined();
});

test("a chat that scrolls as the player logs out breaks nothing", async () => {
  const { ada, url, holdReloads } = await enterWithoutReloads();
  await holdReloads(ada);
  await ada.press("Keys");
  const logOut = ada.page
    .getByRole("button", { name: "Log out", exact: true })
    .evaluate(async (button: HTMLElement) => {
      const list = document.querySelector(".chat ol")!;
      list.insertAdjacentHTML("beforeend", "<li>A line</li>".repeat(100));
      // The browser reports this in the next frame, when the chat has gone.
      list.scrollTop = 50;
      button.click();
      await new Promise(requestAnimationFrame);
    });
  await Promise.all([ada.page.waitForResponse(url), logOut]);
  expect(ada.errors).toEqual([]);
});

test("an amendment opens its recipe, and a page that does not know it says that it is outdated", async () => {
  // The page as it would be had it been built before the newest version.
  const host = await hostPage({ world: dev.id, witnesses: dev.witnesses.map(({ url }) => url) }, (text) =>
    text.replace(/(this\.rulesVersion>)[\w$]+/, `$1${RULES_VERSION - 1}`),
  );
  onTestFinished(host.close);
  const [ada, old] = [await enter("Ada"), await enter("Old", `${host.url}/game/`)];
  await ada.press("Craft");
  const notYet = ada.page.getByText("adopt rules 2").first();
  await notYet.waitFor();
  const bot = await world.join("Bot");
  onTestFinished(() => bot.close());
  await bot.act({ type: "travel", area: bot.land.middle });
  expect((await bot.actAsSeen({ type: "claim" })).outcome).toEqual({ type: "rewarded", quest: "first_steps" });
  // Votes that come too late for the notice count for nothing, so on a slow machine the witnesses vote again.
  for (let ahead = 16; (await world.rules()).value.after < RULES_VERSION; ahead *= 2) {
    const change = ["--rules-version", `${RULES_VERSION}`, "--first-tick", `${(await world.tick()).tick + ahead}`];
    const vote = (name: string) =>
      promisify(execFile)(HOLLOWMERE, ["amend", ...change], { cwd: join(dev.folder, "world", name) });
    const votes = await Promise.allSettled(dev.witnesses.map(({ name }) => vote(name)));
    expect(ahead, JSON.stringify(votes)).toBeLessThan(200);
  }
  await notYet.waitFor({ state: "detached" });
  await old.sees("This page is outdated");
  expect(await old.page.locator("[data-good]").count()).toBe(0);
  expect(await ada.page.locator(".health").first().textContent()).not.toBe("Outdated");
});
