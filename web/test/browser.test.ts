// The game in real Chromium, against real witness processes.

import { execFile } from "node:child_process";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import { expect, onTestFinished, test } from "vitest";
import { HOLLOWMERE } from "./dev-world.ts";
import { present } from "./patron.ts";
import { PHONE } from "./player.ts";
import { hostPage } from "./servers.ts";
import { Stage } from "./stage.ts";

const stage = new Stage("dev");

test("two players, one on a phone, meet, talk and trade", async () => {
  const ada = await stage.enter("Ada");
  const bram = await stage.enter("Bram", stage.dev.url, PHONE);
  await ada.say("Wood for sale");
  await bram.hears("Wood for sale");
  await bram.say("I will take two");
  await ada.hears("I will take two");
  await expect.poll(() => ada.page.getByLabel("Chat").textContent()).toContain("Bram I will take two");

  await Promise.all([
    present(stage.world, ada, await ada.citizen(), { good: "wood", amount: 2 }),
    present(stage.world, bram, await bram.citizen(), { good: "coin", amount: 4 }),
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

test("a reload keeps the citizen, and its key can be taken elsewhere and replaced", async () => {
  const ada = await stage.enter("Ada");
  const id = await ada.citizen();
  await ada.press("Craft");
  await ada.pressInRow("plank", "Make");
  await expect.poll(() => ada.carries("plank")).toBe(1);
  await ada.page.reload();
  expect([await ada.citizen(), await ada.carries("plank")]).toEqual([id, 1]);
  await ada.say("Still me");
  await ada.hears("Still me");

  await ada.press("Keys");
  const file = await ada.save("Save key file", join(stage.dev.folder, "ada.json"));
  await promisify(execFile)(HOLLOWMERE, ["act", "--as", file, "say", "From the command line"]);
  await ada.hears("From the command line");
  const elsewhere = await stage.enter("Bram");
  const bram = await elsewhere.citizen();
  await elsewhere.press("Keys");
  await elsewhere.page.locator("input[type=file]").setInputFiles(file);
  await elsewhere.sees(`You are citizen ${id}.`);

  await ada.press("Add a second key");
  await ada.save("Save file", join(stage.dev.folder, "second.json"));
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

test("the explorer proves an action, and saves a certificate that `hollowmere verify` accepts", async () => {
  const ada = await stage.enter("Ada");
  await ada.say("For the record");
  await ada.press("Proofs");
  await ada.page.locator(".entries").getByText("Said it").click();
  await ada.sees(/Said it, in tick \d/);

  await ada.page.getByLabel("Kind").selectOption("tick");
  await ada.page.getByLabel("What to look up").fill("3");
  await ada.press("Find");
  await ada.sees("Proved as of tick 3,");
  const founding = await ada.save("Save founding record", join(stage.dev.folder, "founding.json"));
  const certificate = await ada.save("Save certificate", join(stage.dev.folder, "tick.json"));
  const verify = () => promisify(execFile)(HOLLOWMERE, ["verify", "--founding", founding, certificate]);
  const real = await stage.world.tick(3);
  expect((await verify()).stdout).toContain(real.stateHash);
  await writeFile(
    certificate,
    JSON.stringify({ ...real.certificate, header: { ...real.certificate.header, tick: 4 } }),
  );
  await expect(verify()).rejects.toThrow();
});

test("a lookup that no witness could answer is made again", async () => {
  const ada = await stage.enter("Ada");
  await ada.press("Proofs");
  const toCome = (await ada.tick()) + 10;
  await ada.page.getByLabel("What to look up").fill(`${toCome}`);
  await ada.press("Find");
  await ada.sees(`Proved as of tick ${toCome.toLocaleString("en")},`);
});

test("a page that is older than the rules says so, and shows nothing stale as live", async () => {
  // The page as it would be had it been built before the last kind of outcome was added.
  let isOld = true;
  const host = await hostPage({ world: stage.dev.id, witnesses: stage.dev.witnesses.map(({ url }) => url) }, (text) =>
    isOld ? text.replace(/,account:\{result:[^}]*\}/, "") : text,
  );
  onTestFinished(host.close);
  const ada = await stage.enter("Ada", `${host.url}/game/`);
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
  const mallory = await stage.enter("<b id=x>Mal</b>");
  const markup = `<img id=x src=x onerror="document.title='owned'">`;
  const ada = await stage.enter("Ada");
  await mallory.say(markup);
  await Promise.all([ada.hears(markup), mallory.page.locator(".label.own").getByText("<b id=x>Mal</b>").waitFor()]);
  for (const { page } of [ada, mallory])
    expect([await page.locator("#x").count(), await page.title()]).toEqual([0, "Hollowmere"]);
});
