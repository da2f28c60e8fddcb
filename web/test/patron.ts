// A newcomer's gift cannot be traded, so tests that trade have a bot earn the goods.

import {
  areaOf,
  distance,
  REACH,
  spare,
  walkPosition,
  type Client,
  type Lot,
  type World,
} from "../src/client/index.ts";
import { isWorkable } from "../src/page/quests.ts";
import type { Player } from "./player.ts";

const SOURCES = { wood: "tree", stone: "quarry", coin: "hare" };

export async function earn(bot: Client, lot: Lot & { good: keyof typeof SOURCES }): Promise<void> {
  while (spare(bot.me, lot.good) < lot.amount) {
    const thing = bot.nearest((it, now) => "kind" in it && it.kind === SOURCES[lot.good] && isWorkable(it, now));
    if (!thing || !(await bot.walkTo(thing.at, REACH - 2))) await bot.next();
    else if (thing.type === "resource") await bot.act({ type: "gather", resource: thing.id });
    else await bot.act({ type: "attack", creature: thing.id });
  }
}

/** A bot earns the lot, walks up and offers it as a present, and the player accepts it on the page. */
export async function present(world: World, player: Player, to: number, lot: Lot & { good: keyof typeof SOURCES }) {
  const bot = await world.join("Patron");
  try {
    await earn(bot, lot);
    for (let outcome; outcome?.type !== "offered";) {
      const { value: other, certified } = await world.entity(to);
      if (other?.type !== "citizen") continue;
      const at = walkPosition(other.walk, certified.tick);
      if (distance(at, bot.position) > 32 || !(await bot.walkTo(at, REACH / 2)))
        await bot.act({ type: "travel", area: areaOf(at) });
      ({ outcome } = await bot.act({ type: "offer", to, terms: { gives: [lot], wants: [] } }));
    }
  } finally {
    bot.close();
  }
  await player.press("See offer");
  await player.shoot(`present-of-${lot.good}`);
  await player.press("Accept");
  await player.sees(/^Got .* for nothing/);
  await player.press("Close");
}
