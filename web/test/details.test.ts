// Small things that a player meets, in real Chromium against real witness processes.

import { expect, test } from "vitest";
import { Key, requestFor } from "../src/client/index.ts";
import { failLookups, member } from "./members.ts";
import { earn } from "./patron.ts";
import { PHONE } from "./player.ts";
import { button } from "./secrets.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

test("a request's link says what it is where nobody is signed in", async () => {
  const guest = await stage.open(`${stage.url}#${requestFor(7, new Key().public)}`, PHONE);
  await guest.sees("This link asks a guardian to approve");
  await guest.page.getByLabel("Your code").waitFor();
  await guest.shoot("request-signed-out");
});

test("the word of a failed lookup goes once ticks have come for a while", async () => {
  const ada = await stage.enter("Ada");
  await failLookups(ada);
  await ada.press("Keys");
  await ada.page.getByLabel("Your code").fill(`7-${new Key().secret}`);
  await ada.press("Sign in");
  await ada.sees("No witness can answer that just now");
  await ada.page.getByText("No witness can answer that just now").waitFor({ state: "detached" });
});

test("a player without a handle finds a citizen by its handle, and unmutes it by its name", async () => {
  const [ada, bot] = await Promise.all([stage.enter("Ada"), member(stage, "bore")]);
  await ada.press("Proofs");
  await ada.page.getByLabel("Kind").selectOption("citizen");
  await ada.page.getByLabel("What to look up").fill("@bore");
  await ada.press("Find");

  await ada.page.waitForURL(`**#citizen/${bot.citizen}`);
  await ada.press("Friends");
  await ada.page.getByLabel("Handle to find").fill("bore");
  await ada.press("Find");
  await ada.press("@bore");
  await ada.press("Mute");
  await ada.press("Friends");
  await ada.page.getByLabel("Muted in this browser").getByText("@bore").waitFor();
  await ada.shoot("muted-without-handle");
  await ada.press("Unmute");
  await ada.page.getByText("Muted in this browser").waitFor({ state: "detached" });
});

test("on a small phone, a waiting order is counted in view, and the dock's labels stand apart", async () => {
  const ada = await stage.enter("Ada", undefined, { ...PHONE, viewport: { width: 320, height: 640 } });
  const isCrowded = ada.page.locator(".dock button").evaluateAll((all) =>
    all.some((button) => {
      const label = document.createRange();
      label.selectNode([...button.childNodes].find((it) => it instanceof Text)!);
      return label.getBoundingClientRect().width + 2 > button.getBoundingClientRect().width;
    }),
  );
  expect.soft(await isCrowded).toBe(false);
  const twin = await stage.twinOf(ada);
  await earn(twin, { good: "wood", amount: 1 });
  await twin.act({ type: "trade", good: "wood", side: "sell", price: 50, amount: 1 });
  await ada.press("Market");
  await button(ada, "1 order waiting").waitFor();
  await ada.shoot("order-count");
  await ada.press("1 order waiting");
  const [cancel, dock] = [await button(ada, "Cancel").boundingBox(), await ada.page.locator(".dock").boundingBox()];
  expect(cancel!.y + cancel!.height).toBeLessThanOrEqual(dock!.y);
});

test("a rejected line keeps its text, and in a halt no witness is said to have signed lately", async () => {
  const { url, proxy } = await stage.behindProxy();
  const ada = await stage.enter("Ada", url, PHONE);
  proxy.passesAction = () => false;
  await ada.say("Meet me at the oak");
  await expect.poll(() => ada.rejections()).toHaveLength(1);
  expect.soft(await ada.rejections()).toEqual([expect.stringContaining("Meet me at the oak")]);
  await stage.halt(ada);
  await ada.shoot("phone-halt");
  await ada.press("Witnesses");
  await ada.sees("before ticks stopped coming");
  expect(await ada.page.locator(".panel .signed").count()).toBe(0);
});
