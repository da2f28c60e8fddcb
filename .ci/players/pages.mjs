// Plays the template's page or that of Marches in Chromium: `node pages.mjs template|marches URL`

import assert from "node:assert";
import { chromium } from "../../web/node_modules/playwright-core/index.mjs";

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium" });
const lookups = [];

async function join(url, name) {
  const page = await browser.newPage();
  page.setDefaultTimeout(120_000);
  const own = [];
  lookups.push(own);
  page.on("request", (request) => request.url().includes("/v1/entities/") && own.push(request.url()));
  // A join looks up each id that it draws, before it opens a stream for it.
  const forgetDraws = () => own.splice(0);
  page.on("websocket", forgetDraws);
  const click = (name) => page.getByRole("button", { name }).click();
  const shows = async (id, hasText) => {
    await page.locator(id, { hasText }).waitFor();
    page.off("websocket", forgetDraws);
  };
  await page.goto(url);
  await page.fill("#name", name);
  await click("Join");
  return { page, click, shows };
}

async function template(url) {
  const { page, click, shows } = await join(url, "<b>Ada</b>");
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
  assert.deepEqual(lookups.flat(), []);
} finally {
  await browser.close();
}
