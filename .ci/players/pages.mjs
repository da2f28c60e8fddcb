// Plays the template's page and that of Marches in Chromium: `node pages.mjs TEMPLATE_URL MARCHES_URL`

import assert from "node:assert";
import { chromium } from "../../web/node_modules/playwright-core/index.mjs";

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium" });
const lookups = [];

async function join(url, name) {
  const page = await browser.newPage();
  page.setDefaultTimeout(120_000);
  page.on("request", (request) => request.url().includes("/v1/entities/") && lookups.push(request.url()));
  const click = (name) => page.getByRole("button", { name }).click();
  const shows = (id, hasText) => page.locator(id, { hasText }).waitFor();
  await page.goto(url);
  await page.fill("#name", name);
  await click("Join");
  return { page, click, shows };
}

async function template(url) {
  const { page, click, shows } = await join(url, "<b>Ada</b>");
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
  await Promise.all([template(process.argv[2]), marches(process.argv[3]), refused(process.argv[3])]);
  assert.deepEqual(lookups, []);
} finally {
  await browser.close();
}
