// How much one click gets done, on a fast line and on a slow one. Stamina allows a script one stroke in each tick.
//   npx tsx bench/work.ts

import { World } from "../src/client/index.ts";
import { startDevWorld } from "../test/dev-world.ts";
import { DESKTOP, launch, Player } from "../test/player.ts";
import { hostPage, startProxy } from "../test/servers.ts";

const TICKS = 100;
const TILE_PIXELS = 26;

const dev = await startDevWorld("--bots", "0");
const [world, browser] = await Promise.all([World.open(dev.url, dev.id), launch()]);

async function measure(kind: string, hint: string, roundTripMs: number): Promise<void> {
  const proxy = await startProxy(dev.witnesses[0]!.url, roundTripMs / 2);
  const host = await hostPage({ world: dev.id, witnesses: [proxy.url] });
  const player = await (await Player.open(browser, `${host.url}/game/`)).join("Ada");
  // tsx wraps the functions that `clickIf` sends to the page in this helper.
  await player.page.evaluate("globalThis.__name = (value) => value");
  await player.press("Keys");
  const watcher = world.play(Number(await player.page.locator("[data-citizen]").textContent()));
  await player.press("Close");
  const { width, height } = DESKTOP.viewport;
  await player.page.mouse.move(width / 2, height / 2);
  await player.page.mouse.wheel(0, 1_000);
  for (let isClicked = false; !isClicked;) {
    await watcher.next();
    const [here, { at }] = [watcher.position, watcher.nearest((thing) => "kind" in thing && thing.kind === kind)!];
    const [x, y] = [width / 2 + TILE_PIXELS * (at.x - here.x), height / 2 + TILE_PIXELS * (at.y - here.y - 0.2)];
    isClicked = await player.clickIf(x, y, (named) => named.startsWith(hint));
  }

  const isStroke = ({ type }: { type: string }) => type === "gathered" || type === "fought";
  const { tick: first } = await watcher.next(({ outcomes }) => outcomes.some(isStroke));
  let [strokes, faints] = [0, 0];
  await watcher.next(({ tick, outcomes }) => {
    strokes += outcomes.filter(isStroke).length;
    faints += outcomes.filter((outcome) => "harm" in outcome && outcome.harm?.health === 0).length;
    return tick >= first + TICKS;
  });
  console.log(
    `${kind}, ${roundTripMs} ms to the witness and back: ${strokes} strokes in ${TICKS} ticks, ${faints} faints`,
  );
  await player.page.context().close();
  for (const each of [watcher, proxy, host]) each.close();
}

try {
  for (const roundTripMs of [0, 800]) {
    await measure("quarry", "Gather stone", roundTripMs);
    await measure("hare", "Hunt hare", roundTripMs);
  }
  await measure("wolf", "Hunt wolf", 800);
} finally {
  await browser.close();
  await dev.stop();
}
