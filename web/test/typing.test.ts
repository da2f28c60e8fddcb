// Every input of the page, typed and edited key by key while ticks redraw it, in real Chromium.

import type { Locator } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { areaOf, NAME_BYTES_MAX } from "../src/client/index.ts";
import { wholeNumberIn } from "../src/page/panels/fields.tsx";
import { earn } from "./patron.ts";
import type { Player } from "./player.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

/** Presses each key, with a tick after it, and returns the field's text. */
async function type(player: Player, field: Locator, ...keys: string[]): Promise<string> {
  await field.focus();
  for (const key of keys) {
    await player.page.keyboard.press(key);
    await player.seesTicks(1);
  }
  return field.inputValue();
}

const ALL = "Control+a";

/** Leaves 200 in the field. */
async function editNumber(player: Player, label: string, button: string): Promise<void> {
  const [field, refusal] = [player.page.getByLabel(label), player.page.getByText("must be a whole number")];
  const submit = player.page.getByRole("button", { name: button, exact: true });
  for (const text of ["4.5", "1e1", "4,5", "-1", ""]) {
    expect(await type(player, field, ALL, ...(text || ["Delete"]))).toBe(text);
    expect([await refusal.count(), await submit.isDisabled()], text).toEqual([1, true]);
  }
  expect(await type(player, field, ..."100", "Home", "Delete", "2")).toBe("200");
  expect(await refusal.count()).toBe(0);
}

async function enterWithWood(): Promise<Player> {
  const ada = await stage.enter("Ada");
  await earn(await stage.twinOf(ada), { good: "wood", amount: 1 });
  return ada;
}

test("only digits are a whole number, with commas where the page would write them", () => {
  const read = (...texts: string[]) => texts.map((text) => wholeNumberIn(text));
  expect(read("7", " 007 ", "1,200", "4294967295")).toEqual([7, 7, 1_200, 2 ** 32 - 1]);
  const refused = ["", "0", "4.5", "4.0", "4,5", "0,500", "1 2", "1e3", "0x10", "+1", "-1", "4294967296"];
  expect(read(...refused)).toEqual(refused.map(() => null));
});

test("a price that is edited from 100 to 200 sells at 200", async () => {
  const ada = await enterWithWood();
  await ada.press("Market");
  await editNumber(ada, "Price each", "Sell");
  const amount = ada.page.getByLabel("Amount");
  expect(await type(ada, amount, ALL, ..."205", "Home", "Delete", "3")).toBe("305");
  expect(await type(ada, amount, "End", ".")).toBe("305.");
  await ada.sees("The amount must be a whole number");
  await type(ada, amount, ALL, "1");
  await ada.press("Sell");
  await ada.sees("Offered 1 wood at 200");
  expect((await stage.recordOf(ada)).dealings.orders).toMatchObject([{ side: "sell", price: 200, amount: 1 }]);
});

test("the bank takes the amount that was typed", async () => {
  const ada = await stage.enter("Ada");
  await ada.press("Bank");
  await editNumber(ada, "Amount of coin", "Deposit");
  await ada.sees("Neither your bag nor this vault holds 200 coins");
  await type(ada, ada.page.getByLabel("Amount of coin"), "End", "Backspace");
  await ada.press("Deposit");
  await ada.sees("Deposited 20 coins");
});

test("travel goes to the area that was typed", async () => {
  const ada = await stage.enter("Ada");
  await ada.press("Travel");
  const [east, south] = [ada.page.getByLabel("East"), ada.page.getByLabel("South")];
  expect(await type(ada, east, ALL, ..."0.1")).toBe("0.1");
  await ada.sees("must be a whole number from 0");
  expect(await type(ada, east, "ArrowLeft", "Backspace")).toBe("01");
  expect(await type(ada, south, ALL, ..."100", "Home", "Delete")).toBe("00");
  await ada.press("Go there");
  await expect.poll(async () => areaOf((await stage.recordOf(ada)).walk.to)).toEqual({ x: 1, y: 0 });
  await ada.press("Proofs");
  await ada.page.locator(".entries").getByText("Arrived at").waitFor();
});

test("an offer has the goods and amounts that were typed", async () => {
  const [ada, bram] = [await stage.enter("Ada"), await stage.world.join("Bram")];
  onTestFinished(() => bram.close());
  await bram.walkTo((await stage.twinOf(ada)).position, 2);
  await bram.act({ type: "say", text: "Hello" });
  await ada.page.getByLabel("Chat").getByRole("button", { name: "Bram" }).click();
  // Each of these keys chooses another good in the closed select.
  await ada.page.getByLabel("You get", { exact: true }).focus();
  for (let presses = 0; presses < 2; presses++) {
    await ada.page.keyboard.press("ArrowDown");
    await ada.seesTicks(1);
  }
  expect(await ada.page.getByRole("button", { name: /^Remove/ }).count()).toBe(1);
  await editNumber(ada, "You get: wood", "Offer");
  await ada.page.getByLabel("You get", { exact: true }).selectOption("coin");
  await ada.press("Offer");
  await ada.sees("Waiting for them to accept");
  const wants = [{ good: "coin", amount: 1 }, { good: "wood", amount: 200 }]; // prettier-ignore
  expect((await stage.recordOf(ada)).offer?.terms).toEqual({ gives: [], wants });
});

test("a name and a line of chat keep their text and caret", async () => {
  const ada = await stage.open();
  const name = ada.page.getByLabel("Your name");
  await name.focus();
  await ada.page.keyboard.insertText("x".repeat(NAME_BYTES_MAX + 1));
  expect(await name.inputValue()).toHaveLength(NAME_BYTES_MAX + 1);
  await ada.sees("That name is too long");
  expect(await type(ada, name, ALL, ..."d a", "Home", "A", "ArrowRight", "Delete")).toBe("Ada");
  await ada.page.keyboard.press("Enter");
  await ada.page.getByLabel("Your citizen").getByText("Ada").waitFor();

  const chat = ada.page.getByLabel("Say something");
  await type(ada, chat, ..."we go", "Home");
  await ada.page.keyboard.insertText("so\t");
  await type(ada, chat, ..."do ", "Enter");
  await ada.hears("so do we go");
});

test("a code can be mended in its middle, and is taken in upper case", async () => {
  const [bram, ada] = [await stage.world.join("Bram"), await stage.open()];
  bram.close();
  await ada.press("I have played before");
  const [field, code] = [ada.page.getByLabel("Your code"), `${bram.citizen}-${bram.key!.secret.toUpperCase()}`];
  await field.fill(code.slice(0, -4) + code.slice(-2));
  await ada.sees("That is not a whole code");
  expect(await type(ada, field, "End", "ArrowLeft", "ArrowLeft", ...code.slice(-4, -2))).toBe(code);
  await ada.press("Sign in");
  await ada.page.getByLabel("Your citizen").getByText("Bram").waitFor();
});

test("the explorer keeps what was typed, and the choice of a second key's host stays", async () => {
  const ada = await stage.enter("Ada");
  await ada.press("Proofs");
  const [kind, subject] = [ada.page.getByLabel("Kind"), ada.page.getByLabel("What to look up")];
  expect(await type(ada, subject, ..."1,2", "Enter")).toBe("1,2");
  await ada.sees("A tick is a whole number");
  expect(await type(ada, kind, "ArrowDown", "ArrowDown")).toBe("citizen");
  expect(await subject.inputValue()).toBe("1,2");
  expect(await type(ada, subject, ALL, ..."da", "Home", "A", "Enter")).toBe("Ada");
  await ada.press(`Citizen ${(await stage.keyOf(ada)).citizen}`);
  await ada.page.getByRole("heading", { name: /: Ada$/ }).waitFor();

  await ada.press("Keys");
  await ada.press("Add a second key");
  const host = ada.page.getByLabel("Play at");
  const hosts = (await host.waitFor(), await host.getByRole("option").allTextContents());
  expect(await type(ada, host, "ArrowDown", "ArrowDown")).toBe(hosts[2]);
});
