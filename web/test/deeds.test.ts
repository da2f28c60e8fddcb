// One click is one action, and the player learns what became of it. In real Chromium against real witness processes.

import { expect, onTestFinished, test } from "vitest";
import { earn } from "./patron.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

test("a double click is one action, and so is a click on a button that is still pending", async () => {
  const ada = await stage.enter("Ada");
  const make = ada.page.getByRole("listitem", { name: "plank", exact: true }).getByRole("button", { name: "Make" });
  await ada.press("Craft");
  await make.dblclick();
  await ada.sees("Crafted 1 plank");
  await ada.seesTicks(3);
  expect(await ada.carries("plank")).toBe(1);

  await make.evaluate((button: HTMLElement) => (button.click(), button.click()));
  await expect.poll(() => ada.carries("plank")).toBeGreaterThan(1);
  await ada.seesTicks(3);
  expect(await ada.carries("plank")).toBe(2);
});

test("after a click on a button, Enter leads to the chat", async () => {
  const ada = await stage.enter("Ada");
  await ada.press("Bank");
  await ada.deposit(1);
  await ada.sees("Deposited 1 coin");
  await ada.page.keyboard.press("Enter");
  expect(await ada.page.evaluate(() => document.activeElement?.ariaLabel)).toBe("Say something");
});

test("a player without a mouse joins, banks and talks", async () => {
  const ada = await stage.open();
  const { keyboard } = ada.page;
  async function tabTo(name: string): Promise<void> {
    const focused = () =>
      ada.page.evaluate(() => document.activeElement!.ariaLabel ?? document.activeElement!.textContent);
    for (let presses = 0; (await focused()) !== name; presses++) {
      expect(presses, name).toBeLessThan(60);
      await keyboard.press("Tab");
    }
  }
  await ada.page.getByLabel("Your name").waitFor();
  await tabTo("Your name");
  await keyboard.type("Ada\n");
  await ada.page.getByLabel("Your citizen").waitFor();
  for (const name of ["Bank", "Deposit"]) {
    await tabTo(name);
    await keyboard.press("Enter");
  }
  await ada.sees("Deposited 10 coins");
  await keyboard.press("Escape");
  await ada.page.locator(".panel").waitFor({ state: "detached" });
  await keyboard.type("\nNo mouse\n");
  await ada.hears("No mouse");
});

test("the vault follows a deposit from another device", async () => {
  const ada = await stage.enter("Ada");
  await ada.press("Bank");
  await ada.deposit(2);
  const vault = () => ada.page.locator(".vault").textContent();
  await expect.poll(vault).toBe("2 coins");
  await (await stage.twinOf(ada)).act({ type: "deposit", vault: 0, good: "coin", amount: 3 });
  await expect.poll(vault).toBe("5 coins");
});

test("a key's link signs in a tab that is open, and the last citizen's actions are not listed as the new one's", async () => {
  const [ada, bram] = [await stage.enter("Ada"), await stage.world.join("Bram")];
  bram.close();
  await ada.press("Bank");
  await ada.deposit(2);
  await ada.press("Proofs");
  const listed = ada.page.locator(".entries").getByText("Deposited 2 coins");
  await listed.waitFor();
  await ada.page.goto(`${stage.url}#key/${bram.citizen}-${bram.key!.secret}`);
  await ada.sees("This link signs you in");
  expect(ada.page.url()).toBe(stage.url);
  await ada.press("Sign in");
  await ada.page.getByLabel("Your citizen").getByText("Bram").waitFor();
  await ada.press("Proofs");
  await ada.sees("The newest ticks");
  expect(await listed.count()).toBe(0);
});

test("a line that is too long in bytes names the limit", async () => {
  const ada = await stage.enter("Ada");
  await ada.say("я".repeat(68));
  await ada.sees("Too long: 136 bytes, and a line holds 100");
  await ada.say("я".repeat(50));
  await ada.hears("я".repeat(50));
});

test("a trade says why it cannot be accepted, what a second offer replaces, and what a deposit takes", async () => {
  const ada = await stage.enter("Ada");
  const [twin, bram, cleo] = await Promise.all([stage.twinOf(ada), stage.world.join("Bram"), stage.world.join("Cleo")]);
  onTestFinished(() => [bram, cleo].forEach((each) => each.close()));
  await Promise.all([bram, cleo].map((each) => each.walkTo(twin.position, 2)));
  const terms = { gives: [], wants: [{ good: "coin" as const, amount: 5 }] };
  await twin.act({ type: "offer", to: cleo.citizen, terms });
  await bram.act({ type: "offer", to: twin.citizen, terms });
  await ada.press("See offer");
  await ada.sees("This takes 5 coins, and you can spare only 0 coins");
  await ada.sees(`This one takes back your offer to citizen ${cleo.citizen}`);
  await ada.shoot("trade-explained");
  await ada.press("Bank");
  await ada.sees("A deposit takes what you earned first");
});

test("an offer whose goods were banked is no longer pointed to, once it was accepted in vain", async () => {
  const ada = await stage.enter("Ada");
  const [twin, bram] = await Promise.all([stage.twinOf(ada), stage.world.join("Bram")]);
  onTestFinished(() => bram.close());
  const wood = { good: "wood", amount: 1 } as const;
  await earn(bram, wood);
  await bram.walkTo(twin.position, 2);
  const offer = () => bram.act({ type: "offer", to: twin.citizen, terms: { gives: [wood], wants: [] } });
  await offer();
  await bram.act({ type: "deposit", vault: 0, ...wood, amount: bram.me.bag.wood });
  await ada.press("See offer");
  await ada.press("Accept");
  await ada.sees("their bag no longer had all that they offer");
  await ada.press("Close");
  await ada.page.locator(".panel").waitFor({ state: "detached" });
  expect(await ada.page.getByText("See offer").count()).toBe(0);

  await bram.act({ type: "withdraw", vault: 0, ...wood });
  await earn(bram, wood);
  await bram.walkTo(twin.position, 2);
  await offer();
  await ada.sees("See offer");
});

test("a short code, a file that holds null, a future tick and a sign-in without witnesses each get a plain sentence", async () => {
  const { url, proxy } = await stage.behindProxy();
  const ada = await stage.open(`${url}#tick/999999`);
  await ada.sees("Tick 999,999 has not come yet");
  await ada.press("Close");
  await ada.press("I have played before");
  await ada.page.getByLabel("Your code").fill(`7-${"a".repeat(63)}`);
  await ada.sees("That is not a whole code");
  const file = { name: "key.json", mimeType: "application/json", buffer: Buffer.from("null") };
  await ada.page.locator("[type=file]").setInputFiles(file);
  await ada.sees("That is not a key file");

  await stage.halt(ada);
  proxy.isShut = true;
  await ada.page.getByLabel("Your code").fill(`7-${"a".repeat(64)}`);
  await ada.press("Sign in");
  const trouble = ada.page.getByText("No witness can answer that just now");
  await trouble.waitFor();
  proxy.isShut = false;
  await stage.dev.control("heal");
  await trouble.waitFor({ state: "detached" });
});

test("a page that was reloaded while its dev world was down has the controls when that is back", async () => {
  const ada = await stage.enter("Ada", stage.dev.url);
  await ada.page.context().route("**/{dev,world.json}", (route) => route.abort());
  await ada.page.reload();
  await ada.page.getByLabel("Your citizen").waitFor();
  await ada.page.context().unrouteAll();
  await ada.press("Witnesses");
  await ada.press("Split the network");
  await ada.sees("Heal the network");
});
