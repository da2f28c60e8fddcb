// A conversation beside a spam script, in real Chromium against real witness processes.

import { expect, test } from "vitest";
import { PHONE, type Player } from "./player.ts";
import { SCAM, startSpam } from "./spam.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

const chatOf = ({ page }: Player) => page.getByLabel("Chat").locator("li > bdi").allTextContents();

test("1,477 scam lines under the players' own names leave their conversation whole, on a phone too", async () => {
  const [ada, bram] = [await stage.enter("Ada"), await stage.enter("Bram", stage.url, PHONE)];
  const said: string[] = [];
  async function talk(): Promise<void> {
    const [speaker, listener] = said.length % 2 ? [bram, ada] : [ada, bram];
    said.push(`Shall we meet at stone ${said.length}?`);
    await speaker.say(said.at(-1)!);
    await listener.hears(said.at(-1)!);
    await speaker.seesTicks(3);
  }
  // Bram's first line comes only in the flood.
  await talk();
  const spam = await startSpam(stage.world, ["Ada", "Bram", "Moderator"]);
  while (spam.said < 1_477) await talk();

  for (const [screen, player] of Object.entries({ desktop: ada, phone: bram })) {
    await player.shoot(`${screen}-flood`);
    expect(await chatOf(player)).toEqual(said);
    expect(await player.page.locator("body").textContent()).not.toMatch(SCAM);
    await player.sees(/^Folded: [\d,]+ lines from 30 citizens$/);
  }
  // The name alone no longer says who spoke.
  await ada.sees(`#${(await stage.keyOf(bram)).citizen}`);

  await bram.page.getByText(/^Folded: /).click();
  await bram.sees(SCAM);
  await bram.shoot("phone-folded");
  await bram.page.getByRole("button", { name: "Never fold" }).first().click();
  await bram.press("Mute the 29 who flood");
  await bram.press("Close");
  await expect.poll(async () => (await chatOf(bram)).at(-1)).toMatch(SCAM);
  expect(await bram.page.getByText(/^Folded: /).count()).toBe(0);
});

test("the explorer opens no citizen by name, but lists all in sight who have it", async () => {
  const [one, other] = [await stage.enter("Cleo"), await stage.enter("Cleo")];
  const ids = [await stage.keyOf(one), await stage.keyOf(other)].map(({ citizen }) => `Citizen ${citizen}`);
  await other.press("Proofs");
  await other.page.getByLabel("Kind").selectOption("citizen");
  await other.page.getByLabel("What to look up").fill("Cleo");
  await other.press("Find");
  await other.sees("2 citizens in sight have that name");
  const listed = await other.page.getByLabel("Citizens of that name").getByRole("button").allTextContents();
  expect(listed.sort()).toEqual(ids.toSorted());
  await other.press(ids[0]!);
  await other.page.getByRole("heading", { name: `${ids[0]!.split(" ")[1]}: Cleo` }).waitFor();

  await one.page.goto(`${stage.url}#citizen/Cleo`);
  await one.sees("2 citizens in sight have that name");
});
