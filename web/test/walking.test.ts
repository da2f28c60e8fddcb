// Walking by keyboard: the ghost against made-up ticks, and then the whole page in real Chromium.

import { describe, expect, onTestFinished, test, vi } from "vitest";
import { Emitter } from "../src/client/emitter.ts";
import { distance, Land, walkPosition, type Outcome, type Tile, type Verb, type Walk } from "../src/client/index.ts";
import { Errands } from "../src/page/errands.ts";
import type { Game } from "../src/page/game.ts";
import { Steering } from "../src/page/steering.ts";
import { Stage } from "./stage.ts";
import { watchWalks } from "./walker.ts";

const TICK_MS = 600;
const land = new Land({ seed: "7", areas_per_side: 3 });
/** Where two roads cross. */
const START = { x: 48, y: 48 };
const [EAST, WEST, SOUTH] = [{ x: 1, y: 0 }, { x: -1, y: 0 }, { x: 0, y: 1 }]; // prettier-ignore

/** A page whose moves apply in the first tick that they reach, after `lagMs`. */
function startWalker(lagMs: number, start: Tile = START) {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const me = { walk: { to: start, from_dx: 0, from_dy: 0, started: 0 } as Walk };
  const [arrived, visited] = [[] as (() => void)[], [] as Tile[]];
  function move(goal: Tile): Outcome {
    const from = walkPosition(me.walk, game.now);
    const to = land.walkEnd(from, goal);
    if (distance(from, to) === 0) return { type: "failed", failure: "blocked" };
    me.walk = { to, from_dx: from.x - to.x, from_dy: from.y - to.y, started: game.now };
    return { type: "moved", ...me.walk };
  }
  const act = (verb: Verb & { type: "move" }) =>
    new Promise((resolve) => setTimeout(() => arrived.push(() => resolve(move(verb.to))), lagMs));
  const facts = { me, land, act, now: 0, health: "live", things: new Map(), record: { tick_ms: TICK_MS } };
  const game = Object.assign(
    new (class extends Emitter<{ settled: undefined }> {
      settle = () => this.emit("settled", undefined);
    })(),
    facts,
  );
  Object.assign(game, { errands: new Errands(game as unknown as Game) });
  const steering = new Steering(game as unknown as Game);
  setInterval(() => {
    game.now++;
    arrived.splice(0).forEach((apply) => apply());
    visited.push(walkPosition(me.walk, game.now + 1));
    setTimeout(game.settle);
  }, TICK_MS);
  async function hold(way: Tile | null, ms: number): Promise<void> {
    steering.steer(way);
    await vi.advanceTimersByTimeAsync(ms);
  }
  return { hold, visited, ghost: () => steering.ghostAt(performance.now()) };
}

describe.each([0, 250, 900])("with actions that take %i ms", (lagMs) => {
  test.each([
    [50, 1],
    [700, 3],
    [4_000, 14],
  ])("a key that is held for %i ms walks %i tiles, and never further", async (heldMs, tiles) => {
    const { hold, visited } = startWalker(lagMs);
    await hold(null, 7 * heldMs);
    await hold(EAST, heldMs);
    await hold(null, 10_000);
    expect(visited.at(-1)).toEqual({ x: START.x + tiles, y: START.y });
    expect(Math.max(...visited.map(({ x }) => x))).toBe(START.x + tiles);
  });

  test("a step there and back ends where it began", async () => {
    const { hold, visited } = startWalker(lagMs);
    for (const way of [EAST, null, WEST, null]) await hold(way, 50);
    await hold(null, 10_000);
    expect(visited.at(-1)).toEqual(START);
  });

  test("across boulders and shores, the citizen ends where the ghost did", async () => {
    const { hold, visited, ghost } = startWalker(lagMs);
    for (let leg = 0; leg < 60; leg++) {
      await hold(
        [SOUTH, EAST, { x: -1, y: -1 }, WEST, { x: 1, y: -1 }][((leg * leg + leg) >> 1) % 5]!,
        400 + 370 * (leg % 7),
      );
      if (leg % 3) continue;
      await hold(null, TICK_MS / 2);
      const stood = ghost();
      await hold(null, 10_000);
      expect(visited.at(-1)).toEqual(stood);
    }
  });
});

test("the ghost waits for a citizen whose actions do not arrive", async () => {
  const { hold, ghost } = startWalker(60_000);
  await hold(EAST, 10_000);
  expect(ghost()).toEqual({ x: START.x + 8, y: START.y });
});

describe("in the page", () => {
  const stage = new Stage();

  test("a key is answered in amber before any witness has heard of it, and the citizen stays until one has", async () => {
    const { url, proxy } = await stage.behindProxy();
    const ada = await stage.enter("Ada", url);
    const place = async () => (await ada.page.locator("[data-place]").textContent())!.split(", ").map(Number);
    const start = await place();
    const [key, axis] = start[1]! % 32 === 16 ? (["d", 0] as const) : (["s", 1] as const);
    const take = await watchWalks(ada);
    await ada.seesTicks(3);
    const before = (await take()).frames.at(-1)!;
    const held: (() => void)[] = [];
    proxy.passesAction = (_, pass) => (held.push(pass), false);
    await ada.page.keyboard.press(key);
    await ada.seesTicks(2);
    await ada.shoot("ghost");
    const { frames } = await take();
    expect(frames.at(-1)!.amber).toBeGreaterThan(before.amber + 10);
    expect([frames.at(-1)!.place, await place()]).toEqual([before.place, start]);

    proxy.passesAction = () => true;
    held.forEach((pass) => pass());
    await expect.poll(async () => (await place())[axis]).toBeGreaterThan(start[axis]!);
  });
});
