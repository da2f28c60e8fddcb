// A caller's slip is the caller's error, and never a witness's lie.

import http from "node:http";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { Explorer, World } from "../src/client/index.ts";
import { startDevWorld, type DevWorld } from "./dev-world.ts";

let dev: DevWorld;

beforeAll(async () => void (dev = await startDevWorld("--bots", "0")));
afterAll(() => dev?.stop());

async function open(): Promise<{ world: World; lies: string[] }> {
  const [world, lies] = [await World.open(dev.url, dev.id), [] as string[]];
  world.gateways.on("lie", ({ lie }) => lies.push(lie));
  const watcher = world.watch();
  await watcher.next(({ tick }) => tick > 1).finally(() => watcher.close());
  return { world, lies };
}

const lookups = (world: World): ((it: any) => Promise<unknown>)[] => [
  (it) => world.tick(it),
  (it) => world.entity(it),
  (it) => world.entity(0, it),
  (it) => world.page(it, 0),
  (it) => world.page(0, it),
  (it) => world.scene({ x: it, y: 0 }),
  (it) => world.scene({ x: 0, y: it }),
  (it) => world.scene({ x: 0, y: 0 }, 0, it),
  (it) => world.receipts(it, 0),
  (it) => world.receipts(1, it),
  (it) => world.actions(it),
  (it) => world.actions(1, it),
  (it) => world.actions(1, 0, it),
  (it) => new Explorer(world).past(it, 1),
  (it) => new Explorer(world).past(0, it),
];

test("what is no whole number is refused, and makes no liar", async () => {
  const { world, lies } = await open();
  for (const call of lookups(world)) {
    for (const wrong of ["1", 1n, [1]]) await expect(call(wrong)).rejects.toThrow(TypeError);
    for (const wrong of [-1, 0.5, NaN, 2 ** 53]) await expect(call(wrong)).rejects.toThrow(RangeError);
  }
  await expect(world.actions(1, 2, 1)).rejects.toThrow(RangeError);
  await expect(new Explorer(world).action("../../status")).rejects.toThrow(RangeError);
  await expect(world.fate("ff".repeat(120))).rejects.toThrow("not a signed action");
  expect(lies).toEqual([]);
});

test("no whole number makes a liar", async () => {
  const { world, lies } = await open();
  for (const call of lookups(world))
    await Promise.allSettled([0, -0, 255, 4096, 2 ** 24 - 1, 2 ** 32 - 1, 2 ** 53 - 1].map(call));
  expect(lies).toEqual([]);
});

test("an area that the caller changes after the call makes no liar", async () => {
  const [{ world, lies }, area] = [await open(), { x: 0, y: 0 }];
  const [scene, watcher] = [world.scene(area), world.watch(area)];
  onTestFinished(() => watcher.close());
  area.x = 1;
  await scene;
  await watcher.next();
  area.y = 1;
  await Promise.race([watcher.next(), new Promise((resolve) => world.gateways.on("lie", resolve))]);
  expect(lies).toEqual([]);
});

test("many lookups of fates take turns", async () => {
  const { world } = await open();
  const me = await world.join("Ada");
  const { signed, type } = await me.act({ type: "say", text: "word" }).finally(() => me.close());
  const running = new Set<http.ClientRequest>();
  let most = 0;
  const real = http.request;
  const spy = vi.spyOn(http, "request").mockImplementation((url, options) => {
    if (!`${url}`.includes("/fate/")) return real(url, options);
    const request = real(url, options);
    most = Math.max(most, running.add(request).size);
    const end = () => running.delete(request);
    return request.on("response", end).on("error", end).on("close", end);
  });
  onTestFinished(() => spy.mockRestore());
  const fates = await Promise.all(Array.from({ length: 20 }, () => world.fate(signed)));
  expect([new Set(fates.map((it) => it?.value.type)), most]).toEqual([new Set([type]), 4]);
});
