// The player learns which actions were rejected, and why. In real Chromium against real witness processes.

import { expect, test } from "vitest";
import { encode, toHex } from "../src/client/borsh.ts";
import { Key, Verb } from "../src/client/index.ts";
import { Action } from "../src/client/protocol/layouts.ts";
import { deliver, lastSigned } from "./halts.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

test("what was pending at a reload is reported, as applied or by name as rejected", async () => {
  const { url, proxy } = await stage.behindProxy();
  const ada = await stage.enter("Ada", url);
  const sent = new Set<bigint>();
  // The first action is passed on, and the others are lost.
  proxy.passesAction = ({ body }) => [...sent.add(body.sequence)][0] === body.sequence;
  // An action that waits out a halt may expire. So the first applies before it, and the page is not told.
  const twin = await stage.twinOf(ada);
  const coins = twin.me.bag.coin;
  await ada.press("Bank");
  proxy.isMute = true;
  await Promise.all([twin.next(({ me }) => me && me.bag.coin < coins), ada.deposit(1)]);
  await stage.split();
  await ada.deposit(2);
  await ada.press("Keys");
  await ada.press("Replace this key");
  await expect.poll(() => ada.storedActions()).toBe(3);
  // A fourth is to apply after the halt. The test signs and stores it, so that it can expire as late as in two minutes.
  const [{ body }, { id, record }] = [await lastSigned(ada), stage.world.founding];
  const expiry = Math.floor((Date.now() + 120_000 - record.founded_at_ms) / record.tick_ms);
  const verb = encode(Verb, { type: "deposit", vault: 0, good: "coin", amount: 4 });
  const fourth = twin.key!.sign(id, { citizen: twin.citizen, sequence: body.sequence + 1n, expiry, verb });
  const entry = [`hollowmere:${id}:action:${Date.now()}`, JSON.stringify(toHex(encode(Action, fourth)))] as const;
  await ada.page.evaluate(([name, value]) => localStorage.setItem(name, value), entry);
  await ada.page.reload();
  // The page lists only the newest three.
  await expect.poll(() => ada.page.locator(".deeds .pending").count()).toBe(3);
  expect(await ada.storedActions()).toBe(4);

  proxy.dropStreams();
  proxy.isMute = false;
  await stage.dev.control("heal");
  await ada.press("Proofs");
  await deliver(stage.dev, fourth);
  await ada.sees("Deposited 1 coin");
  await ada.sees("Deposited 4 coins");
  await ada.sees("“Deposit 2 coins” was not done: it did not reach the witnesses in time");
  await ada.sees("“Replace key” was not done");
  const rejections = (await ada.rejections()).sort();
  await ada.page.reload();
  await ada.page.getByLabel("Your citizen").waitFor();
  expect((await ada.rejections()).sort()).toEqual(rejections);
  await ada.press("Dismiss");
  await ada.page.reload();
  await ada.page.getByLabel("Your citizen").waitFor();
  expect([await ada.page.locator(".deeds li").count(), await ada.rejections()]).toEqual([0, []]);
});

test("each rejection names its action and its true reason, and a revoked key sends nothing more", async () => {
  const { url, proxy } = await stage.behindProxy();
  const ada = await stage.enter("Ada", url);
  const sent = new Set<bigint>();
  proxy.passesAction = ({ body }) => !sent.add(body.sequence);
  const twin = await stage.twinOf(ada);
  await ada.press("Bank");
  const amounts = [2, 3, 4, 5, 6];
  // The page is not told of the revocation until it has sent these.
  proxy.isMute = true;
  await twin.act({ type: "replace_key", key: new Key().public });
  for (const amount of amounts) await ada.deposit(amount);
  await expect.poll(() => ada.storedActions()).toBe(amounts.length);
  Object.assign(proxy, { isMute: false }).dropStreams();
  await ada.sees("This key was revoked");
  const rejectionOf = (amount: number) => `“Deposit ${amount} coins” was not done: its key was revoked.`;
  await expect.poll(async () => (await ada.rejections()).sort()).toEqual(amounts.map(rejectionOf));

  sent.clear();
  await ada.deposit(7);
  await ada.sees(rejectionOf(7));
  expect(sent.size).toBe(0);
});
