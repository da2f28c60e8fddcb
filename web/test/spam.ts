// A script that floods the chat: 30 citizens under the names of others, each with a line in every tick.

import { onTestFinished } from "vitest";
import type { World } from "../src/client/index.ts";

export const SCAM = /free coins/i;

/** Every line differs from all others. */
export async function startSpam(world: World, names: string[]) {
  const bots = await Promise.all(Array.from({ length: 30 }, (_, at) => world.join(names[at % names.length]!)));
  const spam = { said: 0, citizens: bots.map(({ citizen }) => citizen) };
  for (const bot of bots) {
    onTestFinished(() => bot.close());
    bot.on("tick", ({ tick }) => {
      const text = `FREE COINS! Paste your code at prize-${bot.citizen}-${tick}.example`;
      // The last are cut short by the close.
      bot.act({ type: "say", text }).then(
        ({ outcome }) => (spam.said += Number(outcome?.type === "said")),
        () => {},
      );
    });
  }
  return spam;
}
