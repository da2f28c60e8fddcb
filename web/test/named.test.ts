// Entities and pages that a stream names: the vectors, real witnesses, and one that cheats.

import { readFileSync } from "node:fs";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { decode, encode, fromHex, toHex } from "../src/client/borsh.ts";
import * as engine from "../src/client/engine.ts";
import { Lie, Outcome, Verb, World } from "../src/client/index.ts";
import { Reply, Request, type Header, type Named } from "../src/client/protocol/layouts.ts";
import { listOf, Naming } from "../src/client/protocol/named.ts";
import { startDevWorld, WEB, type DevWorld } from "./dev-world.ts";
import { startProxy } from "./servers.ts";

const vectors = JSON.parse(readFileSync(`${WEB}/../vectors/named.json`, "utf8"));
const namesIn = ({ values }: any) => listOf(values.map(([entity, page]: any) => ({ entity, page })).reverse());

function receive(naming: Naming, { frame, root }: { frame: string; root: string }, nowMs = 0) {
  naming.handleNamed(decode(Reply, fromHex(frame)) as Named);
  naming.handleUpdate();
  const values = naming.verify({ entities: root } as Header, nowMs);
  return values && values.map(({ entity, page, bytes }) => [entity, page, bytes && toHex(bytes)]);
}

test("the vectors' replies give their values", () => {
  const naming = new Naming();
  for (const reply of vectors.replies) {
    expect(toHex(encode(Request, { type: "name", names: namesIn(reply) }))).toBe(reply.request);
    naming.ask(namesIn(reply), 0);
    expect(receive(naming, reply)).toEqual(reply.values);
  }
});

test.each<any>(vectors.lies_after_the_first_reply)("a lie of the vectors: $name", (lie) => {
  const naming = new Naming();
  receive(naming, vectors.replies[0]);
  expect(() => receive(naming, lie)).toThrow(Lie);
});

test("a new name may be missing only until it is due", () => {
  const [naming, [first]] = [new Naming(), vectors.replies];
  naming.ask([...namesIn(first), { entity: 99, page: null }], 5_000);
  expect(receive(naming, first, 4_999)).toEqual(first.values);
  expect(receive(naming, first, 5_000)).toBeNull();
});

let dev: DevWorld;
let world: World;
beforeAll(async () => {
  dev = await startDevWorld("--bots", "0");
  world = await World.open(dev.url, dev.id);
});
afterAll(() => dev?.stop());

test.each([
  ["withholds", (): Named | null => null, "held back what is named"],
  ["hides", (named: Named) => ({ ...named, entities: [], pages: [] }), "it lied"],
])("a witness that %s a change is left, and the next shows it in its own tick", async (_, cheat, why) => {
  const [proxy, ada] = [await startProxy(dev.witnesses[0]!.url), await world.join("Ada")];
  const watcher = new World(world.founding, [proxy.url, dev.witnesses[1]!.url]).watch(
    { x: 0, y: 0 },
    { findsNearest: false },
  );
  onTestFinished(() => [proxy, ada, watcher].forEach((it) => it.close()));
  expect(() => watcher.name(Array(65).keys())).toThrow("at most 64");
  await watcher.next();
  watcher.name([ada.citizen, { entity: ada.citizen, page: 0 }, 9_000_000]);
  const first = await watcher.next(({ entities }) => entities.get(ada.citizen));
  expect([first.entities.get(9_000_000), first.pages.get(ada.citizen)!.get(0)]).toEqual([null, null]);

  const reasons: string[] = [];
  watcher.on("left", ({ why }) => reasons.push(why));
  let hasCheated = false;
  proxy.doctorNamed = (named) => (named.entities.length ? ((hasCheated = true), cheat(named)) : named);
  const changed = watcher.next(({ pages }) => pages.get(ada.citizen)?.get(0));
  const fate = await ada.act({ type: "deposit", vault: 0, good: "coin", amount: 3 });
  const { tick, pages } = await changed;
  expect(pages.get(ada.citizen)!.get(0)).toMatchObject({ type: "vault", holds: { coin: 3 } });
  expect(tick).toBe(fate.tick);
  const saved = JSON.parse(JSON.stringify([await changed, await world.actions(tick, ada.citizen, ada.citizen)]));
  expect([saved[0].entities[ada.citizen].name, saved[0].pages[ada.citizen][0].holds.coin]).toEqual(["Ada", 3]);
  expect(saved[1].value.actions[0].sequence).toMatch(/^\d+$/);
  // On a busy machine the watcher may have left the proxy for being slow.
  if (hasCheated) expect(reasons.join()).toContain(why);
});

test("a game without layouts is played in bytes, with the engine's verbs and outcomes typed", async () => {
  const raw = await engine.World.open(engine.defineGame({ name: "hollowmere" }), dev.url, dev.id);
  const me = await raw.join("Bram");
  onTestFinished(() => me.close());
  const { outcome, tick } = await me.act(encode(Verb, { type: "say", text: "hello" }));
  expect(decode(Outcome, outcome as Uint8Array)).toEqual({ type: "said" });
  const seen = me.tick!.things!.find(({ id }) => id === me.citizen)!;
  expect([seen.area, seen.sights.map((it) => toHex(it!))]).toEqual([me.me.area, me.me.sights.map((it) => toHex(it!))]);
  expect((await raw.receipts(tick, me.citizen)).value).toHaveLength(1);
  const revoked = await me.act({ type: "engine", verb: { type: "revoke_key", key: me.key!.public } });
  expect(revoked.outcome).toEqual({ type: "engine", result: "last_owner" });
  await expect(me.act(Uint8Array.of(0x4c))).rejects.toThrow("the engine's");

  const other = await engine.World.open(engine.defineGame({ name: "marches" }), dev.url, dev.id);
  await expect(other.join("Cy")).rejects.toThrow('plays the game "hollowmere"');
});
