// The page's copies of letters, and whom it hides, in real Chromium against real witness processes.

import { expect, test } from "vitest";
import { failLookups, member, openThread, pageOf, post, threadOf } from "./members.ts";
import type { Player } from "./player.ts";
import { button } from "./secrets.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

async function openPerson(player: Player, handle: string): Promise<void> {
  await player.press("Friends");
  await player.page.getByRole("tab", { name: "Friends" }).click();
  await player.page.getByLabel("Handle to find").fill(handle);
  await player.press("Find");
  await player.page
    .getByLabel("Found")
    .getByRole("button", { name: `@${handle}` })
    .click();
}

test("a stranger's letter that was read outlasts the mailbox, and no flood of strangers pushes a friend's out", async () => {
  const [own, early, late, pal] = await Promise.all(
    ["collector", "early", "late", "pal"].map((handle) => member(stage, handle)),
  );
  await own!.act({ type: "befriend", citizen: pal!.citizen, is_on: true });
  const ada = await pageOf(stage, own!);
  const copy = (peer: number, text: string, state: string) => ({ id: text, peer, tick: 1, text, state });
  // None of these is in the mailbox any more.
  const copies = [
    copy(early!.citizen, "I will pay 50", "read"),
    ...["One", "Two", "Three"].map((text) => copy(pal!.citizen, text, "read")),
    ...Array.from({ length: 400 }, (_, at) => copy(100_000 + at, `Spam ${at}`, at < 298 ? "read" : "unread")),
  ];
  const name = `hollowmere:${stage.dev.id}:letters:${own!.citizen}`;
  await ada.page.evaluate(([name, value]) => localStorage.setItem(name!, value!), [name, JSON.stringify(copies)]);
  await post(stage, late!, "collector", "News");
  await ada.page.reload();
  const texts = () =>
    ada.page.evaluate((name) => JSON.parse(localStorage[name]).map((it: { text: string }) => it.text), name);
  await expect.poll(texts).toContain("News");
  expect(await texts()).toEqual(expect.arrayContaining(["I will pay 50", "One", "Two", "Three"]));
  expect((await texts()).length).toBeLessThanOrEqual(3 + 300 + 1);
});

test("a letter that was pending at a reload is in its writer's thread, also if its reader is muted", async () => {
  const { url, proxy } = await stage.behindProxy();
  const [own, bram] = await Promise.all([member(stage, "writer"), member(stage, "addressee")]);
  const ada = await pageOf(stage, own, url);
  await openPerson(ada, "addressee");
  await ada.press("Mute");
  await ada.press("Write");
  // It passes as the page goes, which thus never hears of its fate.
  proxy.passesAction = () => (proxy.isMute = true);
  await ada.page.getByLabel("Your letter").fill("In the post");
  await ada.press("Send");
  await expect.poll(async () => (await stage.world.social.letters(bram.citizen, [bram.key!])).length).toBe(1);
  await ada.shoot("letter-pending");
  await ada.page.reload();
  Object.assign(proxy, { isMute: false }).dropStreams();
  await expect.poll(() => ada.storedActions()).toBe(0);
  await openThread(ada, "addressee");
  expect(await ada.page.locator(".thread li").allTextContents()).toEqual(["In the postjust now"]);
  expect(await threadOf(ada)).toEqual(["In the post"]);
});

test("a muted citizen is hidden in another tab, and a listed one from a spectator and before any lookup", async () => {
  const [own, listed, muted, plain] = await Promise.all(
    ["quiet_one", "listed", "noisy", "plain"].map((handle) => member(stage, handle)),
  );
  for (const bot of [listed!, muted!, plain!]) await bot.act({ type: "visit", citizen: own!.citizen });
  const ada = await pageOf(stage, own!);
  const tab = await ada.openTab(stage.url);
  await tab.page.getByLabel("Your citizen").waitFor();
  await post(stage, listed!, "quiet_one", "Free coins");
  await openPerson(ada, "noisy");
  await ada.press("Mute");
  await ada.press("Close");
  await openPerson(ada, "listed");
  await ada.press("Put on my public mute list");
  await button(ada, "Take off my list").waitFor();

  const watcher = await ada.openTab(`${stage.url}#watch/citizen/${own!.citizen}`);
  await watcher.sees("@quiet_one");
  await failLookups(ada);
  await ada.page.reload();
  await ada.page.getByLabel("Your citizen").waitFor();
  const all = [ada, tab, watcher];
  const shown = await Promise.all(all.map((each) => each.noteText()));
  await Promise.all([listed!, muted!].map((bot) => bot.act({ type: "say", text: "Free coins" })));
  for (const each of all) {
    await each.page.bringToFront();
    const text = `Good day ${all.indexOf(each)}`;
    await plain!.act({ type: "say", text });
    await each.sees(text);
  }
  for (const text of shown) expect.soft(await text()).not.toContain("Free coins");
  expect(await ada.page.locator(".dock .unread").count()).toBe(0);
});
