// Saving, finding and forgetting the secrets that a browser holds.

import { readFile } from "node:fs/promises";
import { join } from "node:path";
import type { Player } from "./player.ts";
import type { Stage } from "./stage.ts";

export const button = ({ page }: Player, name: string) => page.getByRole("button", { name, exact: true });

/** In local storage and in IndexedDB. */
export async function secretsIn({ page }: Player): Promise<string[]> {
  const all = JSON.stringify(await page.context().storageState({ indexedDB: true }));
  return [...new Set([...all.matchAll(/secret\W+(?:v\W+)?([0-9a-f]{64})/g)].map(([, secret]) => secret!))];
}

export async function saveKey(
  stage: Stage,
  player: Player,
  label = "Save key file",
): Promise<{ citizen: number; secret: string; past_keys?: string[] }> {
  return JSON.parse(await readFile(await player.save(label, join(stage.dev.folder, "key.json")), "utf8"));
}

export async function forget(player: Player): Promise<void> {
  await player.press("Log out and forget key");
  await player.page.getByLabel("Your name").waitFor();
}

export const mayForget = (player: Player) => button(player, "Log out and forget key").isEnabled();

/** On the welcome screen, or under Keys. */
export async function openKeyFile({ page }: Player, file: object): Promise<void> {
  const buffer = Buffer.from(JSON.stringify(file));
  await page.locator("[type=file]").setInputFiles({ name: "key.json", mimeType: "application/json", buffer });
  await page.getByLabel("Your citizen", { exact: true }).waitFor();
}
