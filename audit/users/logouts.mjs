// Logs out beside other tabs and in halts: logouts.mjs URL SEED. Prints verdicts, and orders for the world, each of which is answered by a line. Run it in web/.
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

const { chromium } = createRequire(`${process.cwd()}/`)("playwright-core");
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium", args: ["--no-sandbox"] });
const context = await browser.newContext({ viewport: { width: 800, height: 600 } });
context.setDefaultTimeout(60_000);
const answers = createInterface(process.stdin)[Symbol.asyncIterator]();
const order = (order) => (console.log(JSON.stringify({ order })), answers.next());
const expect = (promises, held, what) => console.log(JSON.stringify({ promises, held, what }));
const happens = (promise) => promise.then(() => true, () => false);
const button = (tab, name) => tab.getByRole("button", { name, exact: true });
const [one, other] = [await context.newPage(), await context.newPage()];

async function press(tab, panel, name) {
  if ((await button(tab, panel).getAttribute("aria-pressed")) !== "true") await button(tab, panel).click();
  await button(tab, name).first().click();
}

async function saveKey() {
  const [download] = await Promise.all([one.waitForEvent("download"), press(one, "Keys", "Save key file")]);
  return download.path();
}

async function expectEnded(how) {
  const ended = await Promise.all([one, other].map((tab) => happens(tab.getByLabel("Your name").waitFor())));
  expect("P36", ended.every(Boolean), `${how} ended these tabs: ${ended}`);
}

/** By a key that the browser has kept, or else by the file. Then a deposit must be certified. */
async function expectControl(after, file) {
  await one.reload();
  await one.getByLabel("Your name").waitFor();
  if (await button(one, "I have played before").count()) await button(one, "I have played before").click();
  const kept = one.getByRole("button", { name: /^Play as citizen/ });
  const isIn = (timeout) => happens(one.getByLabel("Your citizen").waitFor({ timeout }));
  if (await kept.count()) await kept.first().click().then(() => isIn(20_000));
  if (file && !(await isIn(100))) await one.locator("input[type=file]").setInputFiles(file);
  const isCertified = (await isIn(20_000)) && (await happens(button(one, "Bank").click().then(async () => {
    await one.getByLabel("Amount of coin").fill("1");
    await button(one, "Deposit").first().click();
    await one.locator(".deeds li.certified").first().waitFor();
  })));
  expect("P25 P36", isCertified, `after ${after}, the player comes back and acts`);
  await other.reload();
  await other.getByLabel("Your citizen").waitFor();
}

async function storesOf(secret) {
  return one.evaluate(async (secret) => {
    const result = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
    const stores = JSON.stringify({ ...localStorage }).includes(secret) ? ["local storage"] : [];
    for (const { name } of await indexedDB.databases()) {
      const database = await result(indexedDB.open(name));
      for (const store of database.objectStoreNames) {
        if (JSON.stringify(await result(database.transaction(store).objectStore(store).getAll())).includes(secret)) stores.push("IndexedDB");
      }
      database.close();
    }
    return stores;
  }, secret);
}

await one.goto(process.argv[2]);
await one.getByLabel("Your name").fill("Ada");
await button(one, "Enter").click();
await one.getByLabel("Your citizen").waitFor();
await other.goto(process.argv[2]);
await other.getByLabel("Your citizen").waitFor();

for (const isSaved of [false, true]) {
  const file = isSaved ? await saveKey() : undefined;
  await order("halt");
  await press(other, "Keys", "Replace this key");
  await sleep(1500);
  if (isSaved) expect("P25 P36", await button(one, "Log out and forget key").isDisabled(), "a key that is being replaced cannot be forgotten");
  await press(one, "Keys", "Log out");
  await order("resume");
  await expectEnded("logging out in a halt");
  await sleep(5000);
  await expectControl("logging out beside a change of key in a halt", file);
}

for (let round = 0; round < 6; round++) {
  const [file, delay] = [await saveKey(), round && (Number(process.argv[3]) * (round + 1) * 37) % 600];
  const { secret } = JSON.parse(readFileSync(file));
  expect("", (await storesOf(secret)).length > 0, "the key is found while it is in use");
  if (round) await other.evaluate(() => void setTimeout(() => location.reload()));
  await sleep(delay);
  await button(one, "Log out and forget key").dispatchEvent("click");
  const how = `forgetting the key${round ? ` ${delay} ms after the other tab's reload` : ""}`;
  await expectEnded(how);
  await sleep(2000);
  const stores = await storesOf(secret);
  expect("P36", !stores.length, `after ${how}, it is in [${stores}]`);
  await expectControl(how, file);
}
await browser.close();
process.exit();
