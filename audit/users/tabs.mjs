// Joins in the page, and deposits a coin in two tabs at once. Prints what they say of each round: tabs.mjs URL. Run it in web/.
import { createRequire } from "node:module";

const { chromium } = createRequire(`${process.cwd()}/`)("playwright-core");
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium", args: ["--no-sandbox"] });
const context = await browser.newContext({ viewport: { width: 1000, height: 600 } });
context.setDefaultTimeout(90_000);
const button = (tab, name) => tab.getByRole("button", { name, exact: true });
const tabs = [await context.newPage(), await context.newPage()];
for (const tab of tabs) {
  await tab.goto(process.argv[2]);
  if (tab === tabs[0]) await tab.getByLabel("Your name").fill("Ada").then(() => button(tab, "Enter").click());
  await tab.getByLabel("Your citizen").waitFor();
  await button(tab, "Bank").click();
}
const coins = async () => Number(await tabs[0].locator("[data-good=coin]").first().textContent());

/** Presses the button at that time, and gives the class that the new deed ends with. */
const deposit = (element, at) =>
  new Promise((resolve) => {
    const old = new Set(document.querySelectorAll(".deeds li"));
    setTimeout(() => element.click(), at - Date.now());
    setTimeout(() => resolve("no end"), 80_000);
    setInterval(() => {
      const deed = [...document.querySelectorAll(".deeds li")].find((it) => !old.has(it));
      if (deed && deed.className !== "pending") resolve(deed.className);
    }, 50);
  });

for (let round = 0; round < 8; round++) {
  for (const tab of tabs) await tab.getByLabel("Amount of coin").fill("1");
  const [before, at] = [await coins(), Date.now() + 1500];
  const fates = await Promise.all(tabs.map((tab) => button(tab, "Deposit").first().evaluate(deposit, at)));
  await tabs[0].waitForTimeout(3000);
  console.log(JSON.stringify({ before, fates, after: await coins() }));
}
await browser.close();
