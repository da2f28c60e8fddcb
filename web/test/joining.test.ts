// A real world, one of whose doors takes no newcomers.

import { execFile } from "node:child_process";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import { Key, World, type Client } from "../src/client/index.ts";
import { IDS_MAX } from "../src/client/protocol/seats.ts";
import { HOLLOWMERE, startDevWorld, type DevWorld } from "./dev-world.ts";
import { startProxy } from "./servers.ts";

let dev: DevWorld;

beforeAll(async () => {
  dev = await startDevWorld("--bots", "0");
});
const doors: { close(): void }[] = [];
afterAll(() => (doors.forEach(({ close }) => close()), dev?.stop()));

test("a newcomer whom a door sends elsewhere joins at another", async () => {
  const [closed, open] = [dev.witnesses[0]!, dev.witnesses[1]!];
  const file = join(dev.folder, "world", closed.name, "hollowmere.toml");
  await writeFile(file, (await readFile(file, "utf8")).replace(/joins_per_site = \d+/, "joins_per_site = 0"));
  await dev.control("stop", { witnesses: [closed.id] });
  await dev.control("start", { witnesses: [closed.id] });
  const isReady = async () => expect((await (await fetch(`${closed.url}/v1/status`)).json()).ready).toBe(true);
  await vi.waitFor(isReady, { timeout: 60_000, interval: 200 });

  const { founding } = await World.open(dev.url, dev.id);
  // The other door can be reached only once the first has refused.
  const other = Object.assign(await startProxy(open.url), { isShut: true });
  doors.push(other);
  let joins = 0;
  other.passesAction = () => ++joins > 0;
  const world = new World(founding, [closed.url, other.url]);
  const play = world.play.bind(world);
  world.play = (...args) => {
    const client = play(...args);
    client.on("refused", ({ reason }) => (other.isShut &&= reason !== "join_elsewhere"));
    return client;
  };
  const me = await world.join("Ada");
  me.close();
  // The client need not end at that door: if it stalls with the join in its hands, the first one's ticks are as good.
  expect([me.tick?.me?.name, joins > 0]).toEqual(["Ada", true]);
});

test("no stream is opened for an id that is taken, since each would wait through a full world's line", async () => {
  const world = await World.open(dev.url, dev.id);
  const ada = await world.join("Ada", { drawn: world.founding.record.world.citizens });
  ada.close();
  const [play, key] = [vi.spyOn(world, "play"), new Key()];
  // The first draw is then the first common slot.
  vi.spyOn(crypto, "getRandomValues").mockImplementationOnce((array) => array);
  (await world.join("Bram", { key })).close();
  expect(play.mock.calls.map(([id]) => id)).not.toContain(world.founding.record.world.citizens);
});

/** A join that waits in line. `whileWaiting` runs before it is let in. Returns how many streams it needed. */
async function joinInLine(
  whileWaiting: (door: Awaited<ReturnType<typeof startProxy>>, id: number) => unknown,
): Promise<number> {
  const door = Object.assign(await startProxy(dev.witnesses[1]!.url), { places: 0 });
  doors.push(door);
  const world = await World.open(door.url, dev.id);
  const play = vi.spyOn(world, "play");
  let joining!: Promise<Client>;
  await new Promise((onInLine) => (joining = world.join("Ada", { onInLine })));
  await whileWaiting(door, play.mock.calls[0]![0]);
  door.places = Infinity;
  (await joining).close();
  return play.mock.calls.length;
}

test("a newcomer whose join expires keeps the place for which it has waited", async () => {
  let lost: number | undefined;
  expect(await joinInLine((door) => (door.passesAction = ({ body }) => body.expiry !== (lost ??= body.expiry)))).toBe(
    1,
  );
});

test("a newcomer whose id is taken while it waits keeps its place", async () => {
  const door = Object.assign(await startProxy(dev.witnesses[1]!.url), { places: 0, hasReserve: true });
  doors.push(door);
  const [world, other] = [await World.open(door.url, dev.id), await World.open(dev.witnesses[1]!.url, dev.id)];
  const [play, drawn, waiters] = [world.play.bind(world), [] as number[], new Set<number>()];
  world.play = (id, options) => {
    const client = play(id, options);
    drawn.push(id);
    client.on("in_line", () => waiters.add(id));
    // The next in line takes whatever place comes free after this.
    client.on("tick", () => (door.places = 0));
    return client;
  };
  let joining!: Promise<Client>;
  await new Promise((onInLine) => (joining = world.join("Ada", { onInLine })));
  (await other.join("Bram", { drawn: drawn[0] })).close();
  door.places = Infinity;
  const ada = await joining;
  ada.close();
  expect([ada.citizen === drawn[0], [...waiters]]).toEqual([false, [drawn[0]]]);
});

test("an id that could become a slot is not followed while it is none", async () => {
  const client = (await World.open(dev.url, dev.id)).play(IDS_MAX - 1);
  await expect(client.next(() => client.isCurrent).finally(() => client.close())).rejects.toThrow("no citizen's");
});

/** A door that sends every newcomer elsewhere, as a follower's does, and one that loses the first join, as in a halt. */
async function startDoors({ witnesses } = dev): Promise<[closed: string, losing: string]> {
  const [closed, losing] = [await startProxy(witnesses[2]!.url), await startProxy(witnesses[3]!.url)];
  doors.push(closed, losing);
  [closed.passesAction, closed.refusal] = [() => false, "join_elsewhere"];
  let lost: number | undefined;
  losing.passesAction = ({ body }) => body.expiry !== (lost ??= body.expiry);
  return [closed.url, losing.url];
}

function joinOnCommandLine(name: string, urls: string[], { id, folder } = dev): Promise<unknown> {
  const flags = [...urls.flatMap((url) => ["--at", url]), "--world", id, "--as", join(folder, `${name}.json`)];
  return promisify(execFile)(HOLLOWMERE, ["join", name, ...flags]);
}

test.concurrent("a join that one door refused and another lost is sent again", async ({ expect }) => {
  const drawn = new Set<number>();
  const me = await (await World.open(await startDoors(), dev.id)).join("Ada", { onDraw: (id) => drawn.add(id) });
  me.close();
  expect(drawn).toContain(me.citizen);
});

test.concurrent("and the command line does not blame the newcomer's network for it", async (context) => {
  // Where others join, one may take the id that it drew, and then it rightly draws again and gets in.
  const empty = await startDevWorld("--bots", "0");
  context.onTestFinished(empty.stop);
  const watcher = (await World.open(empty.url, empty.id)).watch();
  await watcher.next().finally(() => watcher.close());
  await context.expect(joinOnCommandLine("Bram", await startDoors(empty), empty)).rejects.toThrow("the join expired");
});

test.concurrent("a newcomer whom every door refuses is told so", async ({ expect }) => {
  const [closed] = await startDoors();
  const joins = [(await World.open(closed, dev.id)).join("Cleo"), joinOnCommandLine("Cleo", [closed])];
  await Promise.all(joins.map((joining) => expect(joining).rejects.toThrow("no more newcomers from your network")));
});

test.concurrent("a newcomer gets in though a witness takes every id first that it may", async ({ expect }) => {
  const [closed] = await startDoors();
  const [thief, honest] = [dev.witnesses[3]!, dev.witnesses[1]!];
  const { founding } = await World.open(dev.url, dev.id);
  const thefts: boolean[] = [];
  const steal = async (citizen: number) => {
    const client = new World(founding, [thief.url]).play(citizen, { key: new Key() });
    await client.next();
    const refused = new Promise<false>((resolve) =>
      client.on("refused", ({ reason }) => reason === "join_elsewhere" && resolve(false)),
    );
    const taken = client.act({ type: "join", name: "Thief" }, { lifeTicks: 90 });
    thefts.push(await Promise.race([refused, taken.then(({ type }) => type === "applied")]));
    client.close();
  };
  const me = await new World(founding, [thief.url, closed, honest.url]).join("Dara", { onDraw: steal });
  me.close();
  expect([me.tick?.me?.name, ...thefts.slice(0, 2), thefts.at(-1)]).toEqual(["Dara", true, true, false]);
});

test("the command line does not take one door's refusal for that of another, which has fallen silent", async (context) => {
  const empty = await startDevWorld("--bots", "0");
  context.onTestFinished(empty.stop);
  const watcher = (await World.open(empty.url, empty.id)).watch();
  await watcher.next(({ tick }) => tick > 5).finally(() => watcher.close());
  const [[closed], silent] = [await startDoors(empty), await startProxy(empty.witnesses[0]!.url)];
  doors.push(silent);
  // The closed door then gets a copy of the join, while the client is still with this one.
  silent.passesAction = () => ((silent.isMute = true), false);
  await expect(joinOnCommandLine("Edda", [silent.url, closed], empty)).rejects.toThrow("the join expired");
});
