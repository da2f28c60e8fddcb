// What the page tells a newcomer, and what it keeps for one.

import { expect, test } from "vitest";
import { Stage } from "./stage.ts";

const stage = new Stage();
const CUT_SHORT = "Your last join was cut short";

test("a join that a reload drops is reported, whether or not it had drawn an id", async () => {
  const { url, proxy } = await stage.behindProxy();
  proxy.isMute = true;
  const ada = await stage.open(url);
  const enter = () =>
    ada.page
      .getByLabel("Your name")
      .fill("Ada")
      .then(() => ada.press("Enter"));
  await enter();
  await ada.sees("Pending…");
  await ada.page.reload();
  await ada.sees(CUT_SHORT);

  proxy.isMute = false;
  await ada.page.reload();
  const isSent = new Promise<void>((resolve) => (proxy.passesAction = () => (resolve(), false)));
  await enter();
  await isSent;
  await ada.page.reload();
  await ada.sees(CUT_SHORT);

  proxy.passesAction = () => true;
  await ada.join("Ada");
  await ada.page.reload();
  await ada.page.getByLabel("Your citizen").waitFor();
  expect(await ada.page.getByText(CUT_SHORT).count()).toBe(0);
});

test("a newcomer plays on the stream through which it joined, and needs no second place", async () => {
  const { url, proxy } = await stage.behindProxy();
  const ada = await stage.open(url);
  proxy.passesAction = () => (proxy.isShut = true);
  await ada.join("Ada");
  await ada.sees(`via ${new URL(proxy.url).host}`);
});

test("a newcomer does not wait in line behind its own welcome screen", async () => {
  const { url, proxy } = await stage.behindProxy();
  proxy.places = 1;
  const ada = await stage.open(url);
  await ada.sees(`via ${new URL(proxy.url).host}`);
  await ada.join("Ada");
});

test("an id that cannot exist is not blamed on a halt", async () => {
  const visitor = await stage.open(`${stage.url}#entity/16779474`);
  await visitor.sees("There is no such id");
});
