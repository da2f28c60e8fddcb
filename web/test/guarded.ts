// What the browser tests of recovery by guardians share.

import type { BrowserContextOptions } from "playwright-core";
import { onTestFinished } from "vitest";
import type { Client } from "../src/client/index.ts";
import { earn } from "./patron.ts";
import { DESKTOP, PHONE, type Player } from "./player.ts";
import type { Stage } from "./stage.ts";

export const DEVICES: [string, BrowserContextOptions][] = [
  ["desktop", DESKTOP],
  ["phone", PHONE],
];

/** A bot that has earned something, and so can be a guardian. */
export async function friend({ world }: Stage, name: string): Promise<Client> {
  const bot = await world.join(name);
  onTestFinished(() => bot.close());
  await earn(bot, { good: "wood", amount: 1 });
  return bot;
}

export const fitsTheScreen = ({ page }: Player) =>
  page.evaluate(() =>
    [...document.querySelectorAll(".body, .welcome, .alert")].every((it) => it.scrollWidth <= it.clientWidth),
  );
