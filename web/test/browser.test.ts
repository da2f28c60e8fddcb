// The game in real Chromium, against real witness processes.

import { execFile } from "node:child_process";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import type { Browser } from "playwright-core";
import { afterAll, afterEach, beforeAll, describe, expect, onTestFinished, test } from "vitest";
import { concatBytes } from "@noble/hashes/utils.js";
import { encode, toHex, toUtf8, u32 } from "../src/client/borsh.ts";
import { CLAIM_COINS, distance, Land, Outcome, Sight, spare, World, type Thing } from "../src/client/index.ts";
import type { Update } from "../src/client/protocol/layouts.ts";
import { areasAround } from "../src/client/protocol/scenes.ts";
import { keyOf, select } from "../src/client/protocol/trie.ts";
import { isWorkable } from "../src/page/quests.ts";
import { HOLLOWMERE, startDevWorld, type DevWorld } from "./dev-world.ts";
import { present } from "./patron.ts";
import { DESKTOP, launch, PHONE, Player } from "./player.ts";
import { ANY_WORLD, hostPage, startCookieSetter, startProxy } from "./servers.ts";

const MIDDLE = { x: DESKTOP.viewport.width / 2, y: DESKTOP.viewport.height / 2 };
const TILE_PIXELS_ZOOMED_OUT = 26;

let dev: DevWorld;
let world: World;
let browser: Browser;
const players: Player[] = [];

beforeAll(async () => {
  // No bots: they would take the players' orders and fill their chat.
  dev = await startDevWorld("--bots", "0");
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

async function open(url = dev.url, device = DESKTOP): Promise<Player> {
  players.push(await Player.open(browser, url, device));
  return players.at(-1)!;
}

const enter = async (name: string, url?: string, device?: typeof DESKTOP) => (await open(url, device)).join(name);

async function citizenOf(player: Player): Promise<number> {
  await player.press("Keys");
  const id = Number(await player.page.locator("[data-citizen]").textContent());
  await player.press("Close");
  return id;
}

/** What the page displayed only ever went forwards, and is what the witnesses certified. */
async function expectTrueTicks(shown: [number, string][]): Promise<void> {
  expect(shown.length).toBeGreaterThan(1);
  expect(shown.filter(([tick], i) => i > 0 && tick <= shown[i - 1]![0])).toEqual([]);
  for (const [tick, hash] of shown) await expect.poll(async () => (await world.tick(tick)).stateHash).toBe(hash);
}

test("two players, one on a phone, meet, talk and trade", async () => {
  const ada = await enter("Ada");
  const bram = await enter("Bram", dev.url, PHONE);
  await ada.say("Wood for sale");
  await bram.hears("Wood for sale");
  await bram.say("I will take two");
  await ada.hears("I will take two");
  await expect.poll(() => ada.page.getByLabel("Chat").textContent()).toContain("Bram I will take two");

  await Promise.all([
    present(world, ada, await citizenOf(ada), { good: "wood", amount: 2 }),
    present(world, bram, await citizenOf(bram), { good: "coin", amount: 4 }),
  ]);
  for (const [player, side] of [
    [ada, "Sell"],
    [bram, "Buy"],
  ] as const) {
    await player.press("Market");
    if (side === "Buy") await player.page.getByLabel("Sellers of wood").getByText("2 at 2").click();
    else await player.page.getByLabel("Price each").fill("2");
    await player.page.getByLabel("Amount").fill("2");
    await player.shoot(`market-${side}`);
    await player.press(side);
  }
  await ada.sees("Your order was filled. Sold 2 wood for 4 coins");
  const purses = () => Promise.all([ada, bram].flatMap((player) => [player.carries("wood"), player.carries("coin")]));
  await expect.poll(purses).toEqual([6, 34, 8, 30]);

  // Face to face, Ada buys one piece back.
  await ada.page.getByLabel("Chat").getByRole("button", { name: "Bram" }).click();
  await ada.press("Walk over");
  for (const [side, good] of [
    ["You give", "coin"],
    ["You get", "wood"],
  ] as const) {
    await ada.page.getByLabel(side, { exact: true }).selectOption(good);
  }
  await ada.page.getByLabel("You give: coin").fill("3");
  await ada.shoot("trade-offer");
  await ada.press("Offer");
  await bram.press("Close");
  await bram.press("See offer");
  await bram.shoot("trade-accept-phone");
  await bram.press("Accept");
  await expect.poll(purses).toEqual([7, 31, 7, 33]);
});

test("a newcomer is led through the first quests, and reaches every verb", async () => {
  const ada = await enter("Ada");
  const { page } = ada;
  const watcher = world.play(await citizenOf(ada));
  onTestFinished(() => watcher.close());
  await watcher.next();
  await page.mouse.move(MIDDLE.x, MIDDLE.y);
  await page.mouse.wheel(0, 1_000);
  /** Clicks on bare ground towards the nearest such thing, and on the thing once it is near and the page names it. */
  async function clickOn(hint: string, test: (thing: Thing, now: number) => boolean): Promise<void> {
    for (let turn = 0; ; turn++) {
      await watcher.next(({ things }) => things);
      const [here, { at }] = [watcher.position, watcher.nearest(test)!];
      // Both vary, because another thing may stand in the way.
      const [reach, height] = [10 - (turn % 4), (turn % 3) * 0.3];
      const within = (tiles: number) => Math.max(-reach, Math.min(reach, tiles));
      const x = MIDDLE.x + TILE_PIXELS_ZOOMED_OUT * within(at.x - here.x);
      const y = MIDDLE.y + TILE_PIXELS_ZOOMED_OUT * (within(at.y - here.y) - height);
      if (distance(here, at) > reach) await ada.clickIf(x, y, (named) => named === "");
      else if (await ada.clickIf(x, y, (named) => named.startsWith(hint))) return;
    }
  }

  const isA = (kind: string) => (thing: Thing, now: number) =>
    "kind" in thing && thing.kind === kind && isWorkable(thing, now);
  const reaches = (quest: string) => page.getByLabel("Your quest").getByRole("heading", { name: quest }).waitFor();
  async function makeAndPutOn(good: string): Promise<void> {
    await ada.press("Craft");
    await ada.pressInRow(good, "Make");
    await ada.sees("Open Bag, and put on");
    await ada.press("Bag");
    await ada.pressInRow(`spare ${good}`, "Put on");
  }

  await reaches("First steps");
  await ada.shoot("first-quest");
  await ada.press("Travel");
  await ada.press("The Meadows");
  await ada.shoot("travel");
  await ada.press("Go there");
  await ada.press("Close");
  await reaches("Firewood");
  await clickOn("Gather wood", isA("tree"));
  await reaches("Sawdust");
  await ada.press("Craft");
  await ada.shoot("craft");
  await ada.pressInRow("plank", "All");
  await reaches("Flint");
  expect(await ada.carries("plank")).toBeGreaterThanOrEqual(6);
  await ada.press("Close");
  await ada.save("Save my key", join(dev.folder, "newcomer.json"));
  await clickOn("Gather stone", isA("quarry"));
  await reaches("A proper tool");
  await makeAndPutOn("tool");
  await reaches("A stout stick");
  await makeAndPutOn("club");
  await reaches("Cabbage thieves");
  await ada.press("Close");
  // One click is enough for five hares, and the first strokes spend all the stamina at once, as a script's would.
  let strokesMax = 0;
  watcher.on(
    "tick",
    ({ outcomes }) => (strokesMax = Math.max(strokesMax, outcomes.filter(({ type }) => type === "fought").length)),
  );
  await clickOn("Hunt hare", isA("hare"));
  await ada.sees(/[1-9]\d* \/ 60 damage/);
  await ada.shoot("hunt");
  await reaches("Something warm");
  expect(strokesMax).toBeGreaterThan(1);
  await ada.press("Bag");
  await ada.shoot("bag");
  await ada.pressInRow("weapon", "Mend");
  await page.getByRole("listitem", { name: "weapon" }).getByText("200 uses left").waitFor();
  await ada.press("Skills");
  await ada.sees("Quests: 7 of");
  await ada.shoot("skills");

  await ada.press("Close");
  // A plot takes 10 earned coins, which is what five hares leave on average.
  const lacking = CLAIM_COINS - spare(watcher.me, "coin");
  if (lacking > 0) await present(world, ada, watcher.citizen, { good: "coin", amount: lacking });
  await ada.press("Build");
  await ada.press("Walk there and claim it");
  await ada.pressInRow("plank", "Build +3");
  await ada.sees(/has size [46]/);
  await ada.shoot("home");
  await ada.press("Market");
  await page.getByLabel("hide", { exact: true }).click();
  await page.getByLabel("Price each").fill("999");
  await ada.press("Sell");
  await ada.press("Cancel");
  await ada.press("Bank");
  const coins = await ada.carries("coin");
  await ada.press("Deposit");
  await expect.poll(() => ada.carries("coin")).toBe(coins - 10);
  await ada.press("Withdraw");
  await expect.poll(() => ada.carries("coin")).toBe(coins);
  await ada.press("Show me");
  await page.locator(".entries").getByText("Got back 1 hide").click();
  await ada.sees("Proved as of tick");
  await ada.shoot("explorer");
});

test("a reload keeps the citizen, and its key can be taken elsewhere and replaced", async () => {
  const ada = await enter("Ada");
  const id = await citizenOf(ada);
  await ada.press("Craft");
  await ada.pressInRow("plank", "Make");
  await expect.poll(() => ada.carries("plank")).toBe(1);
  await ada.page.reload();
  expect([await citizenOf(ada), await ada.carries("plank")]).toEqual([id, 1]);
  await ada.say("Still me");
  await ada.hears("Still me");

  await ada.press("Keys");
  const file = await ada.save("Save key file", join(dev.folder, "ada.json"));
  await promisify(execFile)(HOLLOWMERE, ["act", "--as", file, "say", "From the command line"]);
  await ada.hears("From the command line");
  const elsewhere = await enter("Bram");
  const bram = await citizenOf(elsewhere);
  await elsewhere.press("Keys");
  await elsewhere.page.locator("input[type=file]").setInputFiles(file);
  await elsewhere.sees(`You are citizen ${id}.`);

  await ada.press("Add a second key");
  await ada.save("Save file", join(dev.folder, "second.json"));
  await ada.press("Revoke");
  const ownKey = () => ada.page.getByRole("listitem").filter({ hasText: "this browser" }).textContent();
  const oldKey = await ownKey();
  await ada.press("Replace this key");
  await expect.poll(ownKey).not.toBe(oldKey);
  await elsewhere.sees("This key was revoked");
  await ada.page.reload();
  await ada.say("With my new key");
  await elsewhere.hears("With my new key");
  await elsewhere.press(`Play as citizen ${bram}`);
  await elsewhere.sees(`You are citizen ${bram}.`);
});

test("their witness is killed, and play goes on", async () => {
  const [ada, bram] = [await enter("Ada"), await enter("Bram")];
  const shown = await ada.noteTicks();
  for (const [player, other] of [
    [ada, bram],
    [bram, ada],
  ] as const) {
    const via = async () => (await player.page.locator(".via").textContent())!.replace("via ", "");
    await player.press("Witnesses");
    const theirs = await via();
    await player.pressInRow(theirs, "Stop");
    await player.sees("stopped");
    const round = await player.tick();
    await player.say(`Are you there, at ${round}?`);
    await other.hears(`Are you there, at ${round}?`);
    await other.say(`I am, at ${round}`);
    await player.hears(`I am, at ${round}`);
    expect(await via()).not.toBe(theirs);
    await player.pressInRow(theirs, "Start");
    await player.page.getByText("stopped", { exact: true }).waitFor({ state: "detached" });
  }
  await expectTrueTicks(await shown());
});

test("a split halts the world, a click stays pending, and a heal goes on without a fork", async () => {
  const ada = await enter("Ada");
  const shown = await ada.noteTicks();
  await ada.press("Witnesses");
  await ada.press("Split the network");
  await ada.sees("Heal the network");
  await ada.sees("No quorum: the world has stopped");

  const haltedAt = await ada.tick();
  await ada.press("Craft");
  await ada.pressInRow("plank", "Make");
  await ada.page.locator(".deeds .pending").waitFor();
  expect([await ada.carries("wood"), await ada.carries("plank"), await ada.tick()]).toEqual([6, 0, haltedAt]);

  await ada.press("Witnesses");
  await ada.press("Heal the network");
  await ada.page.locator(".health.live").waitFor();
  await expect.poll(async () => [await ada.carries("wood"), await ada.carries("plank")]).toEqual([4, 1]);
  await expectTrueTicks(await shown());
});

describe("a witness that lies is dropped, and its lie is never shown", () => {
  /** Adds one entry to the delta of the player's own area. An entry without a sight takes its entity out. */
  function doctorScene({ surroundings }: Update, key: number, sight: Uint8Array): void {
    if (!surroundings) return;
    const { centre, scenes } = surroundings;
    const place = areasAround(centre, world.founding.record.world.areas_per_side).findIndex(
      (area) => distance(area, centre) === 0,
    );
    const { bytes } = scenes[place]!;
    const entry = concatBytes(encode(u32, key), Uint8Array.of(sight.length), sight);
    scenes[place]!.bytes = concatBytes(
      select(bytes, (other) => other < key),
      entry,
      select(bytes, (other) => other > key),
    );
  }
  const forgedSpeech = (at: number) => encode(Sight, { type: "speech", at, text: "FORGED" });
  const lies: [string, string, (update: Update, citizen: number, neighbour: number) => void][] = [
    [
      "a tampered certificate",
      "the certificate is forged",
      ({ certificate }) => (certificate.header.inputs = "ab".repeat(32)),
    ],
    [
      "a tampered receipt",
      "the receipts are not the certified ones",
      ({ receipts }) =>
        receipts?.receipts.forEach(
          (each) => (each.outcome = encode(Outcome, { type: "gathered", good: "coin", amount: 99, harm: null })),
        ),
    ],
    [
      "a tampered scene",
      "the surroundings are not the certified ones",
      (update, citizen) => doctorScene(update, keyOf(citizen, 2), forgedSpeech(update.certificate.header.tick)),
    ],
    [
      "a scene with an entity left out",
      "the surroundings are not the certified ones",
      (update, _, neighbour) => doctorScene(update, keyOf(neighbour, 128), new Uint8Array()),
    ],
  ];

  /** The page knows two witnesses. The honest one is shut until the test opens it, so the liar cannot be missed. */
  async function enterThroughLiar() {
    const [liar, honest] = [await startProxy(dev.witnesses[0]!.url), await startProxy(dev.witnesses[1]!.url)];
    honest.isShut = true;
    const host = await hostPage({ world: dev.id, witnesses: [liar.url, honest.url] });
    onTestFinished(() => [liar, honest, host].forEach((server) => server.close()));
    return { ada: await enter("Ada", `${host.url}/game/`), liar, honest };
  }

  test.each(lies)("%s", async (_, reason, doctor) => {
    const { ada, liar, honest } = await enterThroughLiar();
    const citizen = await citizenOf(ada);
    const { value: things } = await world.scene(new Land(world.founding.record.world).middle);
    const neighbour = things.find(({ type }) => type === "creature")!.id;
    const shown = await ada.noteTicks();
    await ada.say(`Before, from ${citizen}`);
    await ada.hears(`Before, from ${citizen}`);

    liar.doctorUpdate = (update) => doctor(update, citizen, neighbour);
    await ada.say(`The truth, from ${citizen}`);
    await ada.sees(`${new URL(liar.url).host} was caught lying, and dropped: ${reason}`);
    expect(await ada.page.locator("body").textContent()).not.toMatch(/FORGED|99 coins/);

    honest.isShut = false;
    await ada.hears(`The truth, from ${citizen}`);
    await ada.sees(`via ${new URL(honest.url).host}`);
    expect(await ada.page.locator("body").textContent()).not.toMatch(/FORGED|99 coins/);
    await expectTrueTicks(await shown());
  });

  test("a tampered lookup", async () => {
    const { ada, liar, honest } = await enterThroughLiar();
    const hex = (text: string) => toHex(toUtf8(text));
    liar.doctorAnswer = (answer) => (answer.proof = answer.proof?.replace(hex("Ada"), hex("Eve")));
    await ada.press("Proofs");
    await ada.page.getByText("Your citizen").click();
    const lookAgain = () => ada.press("Find").then(() => ada.page.locator("body").textContent());
    await expect.poll(lookAgain).toContain("dropped: the record is not the certified one");
    expect(await lookAgain()).not.toContain("Eve");
    honest.isShut = false;
    await expect
      .poll(() => lookAgain().then(() => ada.page.locator(".result h3").textContent({ timeout: 5_000 })))
      .toMatch(/^\d+: Ada$/);
  });
});

test("the explorer proves an action, and saves a certificate that `hollowmere verify` accepts", async () => {
  const ada = await enter("Ada");
  await ada.say("For the record");
  await ada.press("Proofs");
  await ada.page.locator(".entries").getByText("Said it").click();
  await ada.sees(/Said it, in tick \d/);

  await ada.page.getByLabel("Kind").selectOption("tick");
  await ada.page.getByLabel("What to look up").fill("3");
  await ada.press("Find");
  await ada.sees("Proved as of tick 3,");
  const founding = await ada.save("Save founding record", join(dev.folder, "founding.json"));
  const certificate = await ada.save("Save certificate", join(dev.folder, "tick.json"));
  const verify = () => promisify(execFile)(HOLLOWMERE, ["verify", "--founding", founding, certificate]);
  const real = await world.tick(3);
  expect((await verify()).stdout).toContain(real.stateHash);
  await writeFile(
    certificate,
    JSON.stringify({ ...real.certificate, header: { ...real.certificate.header, tick: 4 } }),
  );
  await expect(verify()).rejects.toThrow();
});

test("a lookup that no witness could answer is made again", async () => {
  const ada = await enter("Ada");
  await ada.press("Proofs");
  const toCome = (await ada.tick()) + 10;
  await ada.page.getByLabel("What to look up").fill(`${toCome}`);
  await ada.press("Find");
  await ada.sees(`Proved as of tick ${toCome.toLocaleString("en")},`);
});

test("a page that is older than the rules says so, and shows nothing stale as live", async () => {
  // The page as it would be had it been built before the last kind of outcome was added.
  let isOld = true;
  const host = await hostPage({ world: dev.id, witnesses: dev.witnesses.map(({ url }) => url) }, (text) =>
    isOld ? text.replace(/,account:\{result:[^}]*\}/, "") : text,
  );
  onTestFinished(host.close);
  const ada = await enter("Ada", `${host.url}/game/`);
  await ada.press("Keys");
  await ada.press("Replace this key");
  await ada.sees("This page is outdated");
  expect(await ada.page.locator(".health").textContent()).toBe("Outdated");
  expect(await ada.page.locator("[data-good], .pending").count()).toBe(0);
  expect(await ada.page.locator("body").textContent()).not.toContain("lying");

  isOld = false;
  await ada.press("Reload");
  await ada.page.locator(".health.live").waitFor();
  await expect.poll(() => ada.carries("coin")).toBe(30);
});

test("names and chat are never markup", async () => {
  const mallory = await enter("<b id=x>Mal</b>");
  const markup = `<img id=x src=x onerror="document.title='owned'">`;
  const ada = await enter("Ada");
  await mallory.say(markup);
  await Promise.all([ada.hears(markup), mallory.page.locator(".label.own").getByText("<b id=x>Mal</b>").waitFor()]);
  for (const { page } of [ada, mallory])
    expect([await page.locator("#x").count(), await page.title()]).toEqual([0, "Hollowmere"]);
});

test("a witness serves the page, without the controls of a dev world", async () => {
  const ada = await enter("Ada", dev.witnesses[1]!.url);
  await ada.press("Witnesses");
  await ada.sees(dev.id);
  expect(await ada.page.getByRole("button", { name: /Split|Stop/ }).count()).toBe(0);
});

test("a page that is opened before any witness is up waits for them", async () => {
  const witnesses = dev.witnesses.map(({ id }) => id);
  await dev.control("stop", { witnesses });
  const ada = await open();
  await ada.sees("Still trying");
  await dev.control("start", { witnesses });
  await ada.join("Ada");
});

test("a link that names one witness is enough to find the others", async () => {
  const host = await hostPage(ANY_WORLD);
  onTestFinished(host.close);
  const ada = await enter("Ada", `${host.url}/game/?world=${dev.id}&witness=${dev.witnesses[2]!.url}`);
  await dev.control("stop", { witnesses: [2] });
  await ada.say("Found another");
  await ada.hears("Found another");
});

test("hosted as static files, the page plays the world that it is pinned to, and no other", async () => {
  const witnesses = dev.witnesses.map(({ url }) => url);
  const [right, wrong] = [
    await hostPage({ world: dev.id, witnesses }),
    await hostPage({ world: "00".repeat(32), witnesses }),
  ];
  onTestFinished(() => [right, wrong].forEach((host) => host.close()));
  await enter("Ada", `${right.url}/game/`);
  await (await open(`${wrong.url}/game/?world=${dev.id}`)).sees("the founding record is another world's");
});

/** The player opens a stream to a cheat under the same domain, which sets cookies for that path. */
async function meetCheat({ page }: Player, path: string): Promise<void> {
  const cheat = await startCookieSetter(path);
  onTestFinished(cheat.close);
  const address = cheat.url.replace("http", "ws");
  await page.evaluate((address) => new Promise((resolve) => (new WebSocket(address).onopen = resolve)), address);
}

test("cookies that make its host refuse world.json do not let a link choose the page's world", async () => {
  const host = await hostPage({ world: "00".repeat(32), witnesses: [] });
  onTestFinished(host.close);
  const ada = await open(`${host.url}/game/`);
  await meetCheat(ada, "/game/world.json");
  await ada.page.goto(`${host.url}/game/?world=${dev.id}&witness=${dev.witnesses[0]!.url}`);
  // The host may also hang up before its refusal is read.
  const failure = ada.page.getByText(/world.json could not be read|Failed to fetch/);
  await failure.or(ada.page.getByLabel("Your name")).waitFor();
  expect(await ada.page.getByLabel("Your name").count()).toBe(0);
});

test("nor do cookies that its host's firewall refuses as it would a missing file", async () => {
  const host = await hostPage({ world: "00".repeat(32), witnesses: [] }, undefined, ({ headers }) => !headers.cookie);
  onTestFinished(host.close);
  const ada = await open(`${host.url}/game/`);
  await ada.page.context().addCookies([{ name: "a", value: "x", domain: "127.0.0.1", path: "/game/world.json" }]);
  await ada.page.goto(`${host.url}/game/?world=${dev.id}&witness=${dev.witnesses[0]!.url}`);
  await ada.page.getByText("the founding record is another world's").or(ada.page.getByLabel("Your name")).waitFor();
  expect(await ada.page.getByLabel("Your name").count()).toBe(0);
});

test.each([404, 200])("nor does a firewall that answers them with a page of its own and status %i", async (status) => {
  const pinned = { world: "00".repeat(32), witnesses: [] };
  const host = await hostPage(pinned, undefined, ({ headers }) => !headers.cookie, status);
  onTestFinished(host.close);
  const ada = await open(`${host.url}/game/`);
  await ada.page.context().addCookies([{ name: "a", value: "x", domain: "127.0.0.1", path: "/game/world.json" }]);
  await ada.page.goto(`${host.url}/game/?world=${dev.id}&witness=${dev.witnesses[0]!.url}`);
  await ada.page.getByText("the founding record is another world's").or(ada.page.getByLabel("Your name")).waitFor();
  expect(await ada.page.getByLabel("Your name").count()).toBe(0);
});

test("a reload works though cookies make the page's host refuse every request", async () => {
  const host = await hostPage({ world: dev.id, witnesses: dev.witnesses.map(({ url }) => url) });
  onTestFinished(host.close);
  const ada = await enter("Ada", `${host.url}/game/`);
  await ada.page.evaluate(() => navigator.serviceWorker.ready);
  await meetCheat(ada, "/game");
  expect((await ada.page.reload())?.status()).toBe(200);
  await ada.page.getByLabel("Your citizen").waitFor();
});

test("one witness's cookies do not lock the page out of others under the same domain", async () => {
  // The honest witness is silent until the cheat has had a stream.
  const honest = await startProxy(dev.witnesses[0]!.url);
  honest.isMute = true;
  let hasCheated = false;
  const cheat = await startCookieSetter("/v1/stream", () => (hasCheated = true));
  const host = await hostPage({ world: dev.id, witnesses: [honest.url, cheat.url] });
  onTestFinished(() => [honest, cheat, host].forEach(({ close }) => close()));
  const ada = await open(`${host.url}/game/`);
  await expect.poll(() => hasCheated).toBe(true);
  honest.dropStreams();
  honest.isMute = false;
  await ada.join("Ada");
});
