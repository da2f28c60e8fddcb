// A real world, one of whose doors takes no newcomers.

import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { World } from "../src/client/index.ts";
import { startDevWorld, type DevWorld } from "./dev-world.ts";

let dev: DevWorld;

beforeAll(async () => {
  dev = await startDevWorld("--bots", "0");
});
afterAll(() => dev?.stop());

test("a newcomer whom a door sends elsewhere joins at another", async () => {
  const [closed, open] = [dev.witnesses[0]!, dev.witnesses[1]!];
  const file = join(dev.folder, "world", closed.name, "hollowmere.toml");
  await writeFile(file, (await readFile(file, "utf8")).replace(/joins_per_site = \d+/, "joins_per_site = 0"));
  await dev.control("stop", { witnesses: [closed.id] });
  await dev.control("start", { witnesses: [closed.id] });
  const isReady = async () => expect((await (await fetch(`${closed.url}/v1/status`)).json()).ready).toBe(true);
  await vi.waitFor(isReady, { timeout: 60_000, interval: 200 });

  const { founding } = await World.open(dev.url, dev.id);
  const me = await new World(founding, [closed.url, open.url]).join("Ada");
  expect([me.tick?.me?.name, me.url]).toEqual(["Ada", open.url]);
  me.close();
});
