// The first quests in real Chromium, against real witness processes.

import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { CLAIM_COINS, distance, spare, type Thing } from "../src/client/index.ts";
import { isWorkable } from "../src/page/quests.ts";
import { present } from "./patron.ts";
import { DESKTOP } from "./player.ts";
import { Stage } from "./stage.ts";

const stage = new Stage("dev");

const MIDDLE = { x: DESKTOP.viewport.width / 2, y: DESKTOP.viewport.height / 2 };
const TILE_PIXELS_ZOOMED_OUT = 26;

test("a newcomer is led through the first quests, and reaches every verb", async () => {
  const ada = await stage.enter("Ada");
  const { page } = ada;
  const watcher = stage.world.play(await ada.citizen());
  onTestFinished(() => watcher.close());
  await watcher.next();
  await page.mouse.move(MIDDLE.x, MIDDLE.y);
  await page.mouse.wheel(0, 1_000);
  /** Clicks on bare ground towards the nearest such thing, and on the thing once it is near and the page names it. */
  async function clickOn(hint: string, test: (thing: Thing, now: number) => boolean): Promise<void> {
    for (let turn = 0; ; turn++) {
      await watcher.next(({ things }) => things);
      const [here, { at }] = [watcher.position, watcher.nearest(test)!];
      // Both vary, because another thing may stand in the way.
      const [reach, height] = [10 - (turn % 4), (turn % 3) * 0.3];
      const within = (tiles: number) => Math.max(-reach, Math.min(reach, tiles));
      const x = MIDDLE.x + TILE_PIXELS_ZOOMED_OUT * within(at.x - here.x);
      const y = MIDDLE.y + TILE_PIXELS_ZOOMED_OUT * (within(at.y - here.y) - height);
      if (distance(here, at) > reach) await ada.clickIf(x, y, (named) => named === "");
      else if (await ada.clickIf(x, y, (named) => named.startsWith(hint))) return;
    }
  }

  const isA = (kind: string) => (thing: Thing, now: number) =>
    "kind" in thing && thing.kind === kind && isWorkable(thing, now);
  const reaches = (quest: string) => page.getByLabel("Your quest").getByRole("heading", { name: quest }).waitFor();
  async function makeAndPutOn(good: string): Promise<void> {
    await ada.press("Craft");
    await ada.pressInRow(good, "Make");
    await ada.sees("Open Bag, and put on");
    await ada.press("Bag");
    await ada.pressInRow(`spare ${good}`, "Put on");
  }

  await reaches("First steps");
  await ada.shoot("first-quest");
  await ada.press("Travel");
  await ada.press("The Meadows");
  await ada.shoot("travel");
  await ada.press("Go there");
  await ada.press("Close");
  await reaches("Firewood");
  await clickOn("Gather wood", isA("tree"));
  await reaches("Sawdust");
  await ada.press("Craft");
  await ada.shoot("craft");
  await ada.pressInRow("plank", "All");
  await reaches("Flint");
  expect(await ada.carries("plank")).toBeGreaterThanOrEqual(6);
  await ada.press("Close");
  await ada.save("Save my key", join(stage.dev.folder, "newcomer.json"));
  await clickOn("Gather stone", isA("quarry"));
  await reaches("A proper tool");
  await makeAndPutOn("tool");
  await reaches("A stout stick");
  await makeAndPutOn("club");
  await reaches("Cabbage thieves");
  await ada.press("Close");
  // One click is enough for five hares, and the first strokes spend all the stamina at once, as a script's would.
  let strokesMax = 0;
  watcher.on(
    "tick",
    ({ outcomes }) => (strokesMax = Math.max(strokesMax, outcomes.filter(({ type }) => type === "fought").length)),
  );
  await clickOn("Hunt hare", isA("hare"));
  await ada.sees(/[1-9]\d* \/ 60 damage/);
  await ada.shoot("hunt");
  await reaches("Something warm");
  expect(strokesMax).toBeGreaterThan(1);
  await ada.press("Bag");
  await ada.shoot("bag");
  await ada.pressInRow("weapon", "Mend");
  await page.getByRole("listitem", { name: "weapon" }).getByText("200 uses left").waitFor();
  await ada.press("Skills");
  await ada.sees("Quests: 7 of");
  await ada.shoot("skills");

  await ada.press("Close");
  // A plot takes 10 earned coins, which is what five hares leave on average.
  const lacking = CLAIM_COINS - spare(watcher.me, "coin");
  if (lacking > 0) await present(stage.world, ada, watcher.citizen, { good: "coin", amount: lacking });
  await ada.press("Build");
  await ada.press("Walk there and claim it");
  await ada.pressInRow("plank", "Build +3");
  await ada.sees(/has size [46]/);
  await ada.shoot("home");
  await ada.press("Market");
  await page.getByLabel("hide", { exact: true }).click();
  await page.getByLabel("Price each").fill("999");
  await ada.press("Sell");
  await ada.press("Cancel");
  await ada.press("Bank");
  const coins = await ada.carries("coin");
  await ada.press("Deposit");
  await expect.poll(() => ada.carries("coin")).toBe(coins - 10);
  await ada.press("Withdraw");
  await expect.poll(() => ada.carries("coin")).toBe(coins);
  await ada.press("Show me");
  await page.locator(".entries").getByText("Got back 1 hide").click();
  await ada.sees("Proved as of tick");
  await ada.shoot("explorer");
});
