// How soon the map answers a key, and where the citizen stops, on a fast line and on a slow one.
//   npx tsx bench/walking.ts

import { setTimeout } from "node:timers/promises";
import { distance, Key, World } from "../src/client/index.ts";
import { startDevWorld } from "../test/dev-world.ts";
import { launch, Player } from "../test/player.ts";
import { hostPage, startProxy } from "../test/servers.ts";
import { watchWalks } from "../test/walker.ts";

const PRESSES = 12;
const HOLDS_MS = [100, 700, 700, 1_900];
const STEP_MS = 300;

const dev = await startDevWorld("--bots", "0");
const [world, browser] = await Promise.all([World.open(dev.url, dev.id), launch()]);

function spread(values: number[]): string {
  const sorted = values.map(Math.round).sort((one, other) => one - other);
  return `${sorted[0]} to ${sorted.at(-1)}, median ${sorted[sorted.length >> 1]}`;
}

async function measure(roundTripMs: number): Promise<void> {
  const proxy = await startProxy(dev.witnesses[0]!.url, roundTripMs / 2);
  const host = await hostPage({ world: dev.id, witnesses: [proxy.url] });
  const player = await (await Player.open(browser, `${host.url}/game/`)).join("Ada");
  const { page } = player;
  const { citizen, secret } = JSON.parse((await page.evaluate(`localStorage["hollowmere:${dev.id}"]`)) as string);
  const watcher = world.play(citizen, { key: new Key(secret) });
  await watcher.next(({ me }) => me);
  let moves = 0;
  watcher.on("tick", ({ outcomes }) => (moves += outcomes.filter(({ type }) => type === "moved").length));
  // Newcomers arrive on a road, where nothing is in the way.
  const ways = watcher.position.y % 32 === 16 ? ["d", "a"] : ["s", "w"];
  const take = await watchWalks(player);
  const times = { answer: [] as number[], start: [] as number[], stop: [] as number[], error: [] as number[] };
  for (let press = 0; press < PRESSES; press++) {
    await setTimeout(1_500 + 600 * Math.random());
    const [key, from] = [ways[Math.floor(press / HOLDS_MS.length) % 2]!, watcher.position];
    const before = (await take()).frames.at(-1)!;
    await page.keyboard.down(key);
    await setTimeout(HOLDS_MS[press % HOLDS_MS.length]);
    await page.keyboard.up(key);
    await setTimeout(3_500);
    const { frames, keys } = await take();
    const [downMs, upMs] = keys as [number, number];
    const started = frames.find(({ place }) => distance(place, before.place) > 2)!;
    const stopped = frames.findLast(({ place }) => distance(place, frames.at(-1)!.place) > 2)!;
    const marked = frames.find(({ amber }) => amber > before.amber + 10) ?? started;
    times.answer.push(Math.min(marked.atMs, started.atMs) - downMs);
    times.start.push(started.atMs - downMs);
    times.stop.push(stopped.atMs - upMs);
    times.error.push(distance(from, watcher.position) - Math.ceil((upMs - downMs) / STEP_MS));
  }
  console.log(`${roundTripMs} ms to the witness and back, ${PRESSES} presses, ${moves} moves
  ms from the key to the first sign on the map: ${spread(times.answer)}
  ms from the key to the citizen's first step: ${spread(times.start)}
  ms from the release to its last step: ${spread(times.stop)}
  tiles beyond the one in which the key was let go: ${spread(times.error)}; ${times.error.filter(Boolean).length} presses were off`);
  await page.context().close();
  for (const each of [watcher, proxy, host]) each.close();
}

try {
  await Promise.all([0, 300].map(measure));
} finally {
  await browser.close();
  await dev.stop();
}
