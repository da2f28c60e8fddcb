// Plays the template's page or that of Marches in Chromium: `node pages.mjs template|marches URL`

import assert from "node:assert";
import { chromium } from "../../web/node_modules/playwright-core/index.mjs";

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium" });
const lookups = [];

async function join(url, name) {
  const page = await browser.newPage();
  page.setDefaultTimeout(120_000);
  const slotCount = (await (await fetch(new URL("/v1/founding", url))).json()).world.citizen_slots;
  // Only while it joins may a page look anything up: each citizen's slot that it draws, until one answer has come.
  let drawn;
  const idOf = (request) => Number(request.url().match(/\/v1\/entities\/(\d+)$/)?.[1]);
  page.on("requestfailed", (request) => drawn?.delete(idOf(request)));
  page.on("response", (response) => response.ok() || drawn?.delete(idOf(response)));
  page.on("request", (request) => {
    const id = idOf(request);
    if (drawn && id < slotCount && !drawn.has(id)) drawn.add(id);
    else if (request.url().includes("/v1/entities/")) lookups.push(request.url());
  });
  const click = (name) => page.getByRole("button", { name }).click();
  const shows = (id, hasText) => page.locator(id, { hasText }).waitFor();
  await page.goto(url);
  await page.fill("#name", name);
  drawn = new Set();
  await click("Join");
  await page.locator("#play:visible, #last:has-text('refused')").first().waitFor();
  drawn = undefined;
  return { page, click, shows };
}

async function template(url) {
  const { page, click, shows } = await join(url, "<b>Ada</b>");
  await page.fill("#x", "");
  await click("Walk");
  await shows("#last", "x must be a whole number");
  await page.locator("#x").pressSequentially("01", { delay: 700 });
  // Away from the bot's trees.
  await click("Walk");
  await shows("#status", "at 1, 0");
  await click("Plant");
  await click("Pick");
  await shows("#board", "<b>Ada</b>");
  await page.reload();
  await shows("#status", /[1-6] apples/);
}

async function marches(url) {
  const { page, click, shows } = await join(url, "Bram");
  await page.fill("#text", "Browsers");
  await click("Found");
  await shows("#last", "made");
  await click("Chat");
  await shows("#chat", "Browsers");
  await click("Work");
  await shows("#board", /[1-6] Bram/);
  await click("Crash");
  await shows("#last", "rules_panicked");
}

const refused = async (url) => (await join(url, "Raider")).shows("#last", "The game refused this join");

try {
  const [game, url] = process.argv.slice(2);
  await Promise.all(game === "template" ? [template(url)] : [marches(url), refused(url)]);
  assert.deepEqual(lookups, []);
} finally {
  await browser.close();
}
