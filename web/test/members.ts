// Citizens who have handles, and their letters.

import { expect, onTestFinished } from "vitest";
import type { Client } from "../src/client/index.ts";
import type { Player } from "./player.ts";
import type { Stage } from "./stage.ts";

export async function member({ world }: Stage, handle: string): Promise<Client> {
  const bot = await world.join("Bot");
  onTestFinished(() => bot.close());
  expect((await bot.act({ type: "claim_handle", handle })).outcome?.type).toBe("said");
  return bot;
}

/** A page that plays the bot's citizen with the bot's key. */
export async function pageOf(stage: Stage, bot: Client, url = stage.url): Promise<Player> {
  const player = await stage.open(`${url}#key/${bot.citizen}-${bot.key!.secret}-${bot.safeUntil}`);
  await player.press("Sign in");
  await player.page.getByLabel("Your citizen", { exact: true }).waitFor();
  return player;
}

/** Sealed for the keys that the recipient has in the writer's tick, or later. */
export async function post({ world }: Stage, from: Client, handle: string, text: string): Promise<void> {
  const { value: to } = await world.social.find(handle, from.tick!.tick);
  await from.act(world.social.letter(from.citizen, to!, text));
}

export const threadOf = ({ page }: Player) => page.locator(".thread li > :first-child").allTextContents();

export async function openThread(player: Player, handle: string): Promise<void> {
  await player.press("Friends");
  await player.page.getByRole("tab", { name: /^Letters/ }).click();
  await player.page.getByRole("button", { name: `@${handle}` }).click();
}

/** Fails these lookups of all the player's tabs, as a bad connection would, until the result is called. */
export async function failLookups({ page }: Player, paths = "**/v1/entities/**"): Promise<() => Promise<void>> {
  await page.context().route(paths, (route) => route.abort());
  return () => page.context().unroute(paths);
}
