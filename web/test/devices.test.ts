// One citizen in several tabs and on several devices, in real Chromium against real witness processes.

import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { encode } from "../src/client/borsh.ts";
import { currentQuest, Key, Verb } from "../src/client/index.ts";
import { Request, type Action } from "../src/client/protocol/layouts.ts";
import { CLAIM } from "../src/page/quests.ts";
import { earn } from "./patron.ts";
import { ANY_WORLD, hostPage } from "./servers.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

test("a slow tab does not call an action rejected that its own tab signed anew and got applied", async () => {
  const [{ proxy }, host] = [await stage.behindProxy(), await hostPage(ANY_WORLD)];
  onTestFinished(host.close);
  const through = (url: string) => `${host.url}/game/?world=${stage.dev.id}&witness=${url}`;
  const [ada, direct] = [await stage.enter("Ada", through(proxy.url)), stage.dev.witnesses[1]!.url];
  const key = new Key((await stage.keyOf(ada)).secret);
  // Another action takes the deposit's number, and the first tab hears nothing until the second is open.
  const withheld = new Promise<Action>((resolve) => {
    proxy.passesAction = (action) => ((proxy.isMute = true), resolve(action), false);
  });
  await ada.press("Bank");
  await ada.press("Deposit");
  const { body } = await withheld;
  const action = key.sign(stage.dev.id, { ...body, verb: encode(Verb, { type: "say", text: "Quicker" }) });
  const door = new WebSocket(`${direct.replace("http", "ws")}/v1/stream`).on("error", () => {});
  door.on("open", () => door.send(encode(Request, { type: "submit", action })));
  onTestFinished(() => door.terminate());

  // The second tab's first lookup is held until it is released.
  await ada.page.context().addInitScript(`{
    const post = Worker.prototype.postMessage;
    Worker.prototype.postMessage = function (call) {
      if (call.name !== "fate" || window.release) return post.call(this, call);
      window.release = () => post.call(this, call);
    };
  }`);
  const tab = await ada.openTab(through(direct));
  await tab.page.waitForFunction(() => "release" in window);
  await tab.press("Proofs");
  Object.assign(proxy, { isMute: false, passesAction: () => true }).dropStreams();
  await expect.poll(async () => [await ada.carries("coin"), await ada.storedActions()]).toEqual([20, 0]);
  await tab.page.evaluate("release()");
  expect(await tab.page.locator(".entries").getByText("Deposit").textContent()).toBe("Deposited 10 coins");
});

test("what was pending at a log-out is reported too", async () => {
  const { url, proxy } = await stage.behindProxy();
  const ada = await stage.enter("Ada", url);
  const { citizen } = await stage.keyOf(ada);
  proxy.passesAction = () => ((proxy.isMute = true), false);
  await ada.press("Bank");
  await ada.press("Deposit");
  await expect.poll(() => proxy.isMute).toBe(true);
  await ada.press("Keys");
  await ada.press("Log out");
  await ada.page.getByLabel("Your name").waitFor();
  Object.assign(proxy, { isMute: false }).dropStreams();
  await ada.sees(`Citizen ${citizen}: “Deposit 10 coins” was not done`);
  expect(await ada.storedActions()).toBe(0);
});

test("a device whose clock is an hour ahead plays, looks its vault up and is live", async () => {
  const skew = "{ const now = Date.now; Date.now = () => now() + 3_600_000; }";
  const witnesses = stage.dev.witnesses.map(({ url }) => url);
  // The worker has a clock of its own, which only its script can reach.
  const host = await hostPage({ world: stage.dev.id, witnesses }, (text) =>
    text.includes("Date.now()") ? skew + text : text,
  );
  onTestFinished(host.close);
  const ada = await stage.enter("Ada", `${host.url}/game/`);
  expect(await ada.page.workers()[0]!.evaluate(() => Date.now())).toBeGreaterThan(Date.now());
  await ada.press("Bank");
  await ada.press("Deposit");
  await ada.page.locator(".vault").getByText("10 coins").waitFor();
  await ada.page.locator(".health.live").waitFor();
});

test("two devices claim one quest at once, and the next is left unclaimed although it is complete", async () => {
  const { url, proxy } = await stage.behindProxy();
  const [phone, key] = [await stage.world.join("Ada"), new Key()];
  onTestFinished(() => phone.close());
  const quest = () => currentQuest(phone.me, phone.land)!.name;
  await phone.act({ type: "add_key", key: key.public, owner: false });
  await phone.act({ type: "travel", area: { ...phone.land.middle, x: phone.land.middle.x + 1 } });
  await phone.act(CLAIM);
  await earn(phone, { good: "wood", amount: 6 });
  await phone.act(CLAIM);
  await phone.act({ type: "craft", recipe: "plank", times: 3 });
  await phone.act(CLAIM);
  await earn(phone, { good: "stone", amount: 4 });
  await phone.act(CLAIM);
  for (const good of ["tool", "club"] as const) {
    await phone.act({ type: "craft", recipe: good, times: 1 });
    await phone.actAsSeen({ type: "equip", good });
  }
  expect([quest(), phone.me.career.gear.weapon?.good]).toEqual(["proper_tool", "club"]);

  const ada = await stage.open(`${url}#key/${phone.citizen}-${key.secret}-${phone.safeUntil}`);
  await ada.press("Sign in");
  const held = new Promise<() => void>((resolve) => (proxy.passesAction = (_, pass) => (resolve(pass), false)));
  const raced = held.then(async (pass) => {
    await phone.actAsSeen(CLAIM);
    proxy.passesAction = () => true;
    pass();
  });
  await Promise.all([ada.press("Finish the quest"), raced]);
  await expect.poll(() => ada.storedActions()).toBe(0);
  expect(currentQuest(await stage.recordOf(ada), phone.land)!.name).toBe("stout_stick");
});
