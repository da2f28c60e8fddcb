// The library in Node, against real witnesses.

import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { encode, toHex, toUtf8 } from "../src/client/borsh.ts";
import { areaOf, distance, Key, REACH, Verb, World } from "../src/client/index.ts";
import type { Client, Fate, Proved, Terms } from "../src/client/index.ts";
import { Action } from "../src/client/protocol/layouts.ts";
import { startDevWorld, type DevWorld } from "./dev-world.ts";
import { startProxy } from "./servers.ts";

let dev: DevWorld;
let world: World;

beforeAll(async () => {
  dev = await startDevWorld("--bots", "4");
  world = await World.open(
    dev.witnesses.map(({ url }) => url),
    dev.id,
  );
});
afterAll(() => dev?.stop());

function closedAfterwards(client: Client): Client {
  onTestFinished(() => client.close());
  return client;
}

test("a citizen's record can be written as JSON, and a mistake in a verb names its field", async () => {
  const bot = closedAfterwards(await world.join("Edda"));
  expect(JSON.parse(JSON.stringify(bot.me)).keys[0].window.highest).toBe("0");
  await expect(bot.act({ type: "gather" } as Verb)).rejects.toThrow("resource: it is missing");
  await expect(bot.act({ type: "move", to: { x: -1, y: 0 } })).rejects.toThrow("to: x: -1 is no u16");
});

test("an offer that wants more than a number can hold stops nobody who sees it", async () => {
  const [bot, rogue] = (await Promise.all([world.join("Gwen"), world.join("Rogue")])).map(closedAfterwards) as [
    Client,
    Client,
  ];
  const isNear = () => distance(bot.position, rogue.position) <= REACH;
  while (!isNear()) await rogue.act({ type: "travel", area: areaOf(bot.position) });
  // The library would not write such an amount. It is the verb's last eight bytes.
  const sign = rogue.key!.sign.bind(rogue.key);
  rogue.key!.sign = (id, body) => sign(id, { ...body, verb: body.verb.fill(255, -8) });
  const terms: Terms = { gives: [], wants: [{ good: "coin", amount: 1 }] };
  const fate = rogue.act({ type: "offer", to: bot.citizen, terms }).catch(() => null);
  const { tick } = (await fate) ?? bot.tick!;
  await bot.next((next) => next.tick > tick + 1);
  expect((await fate)?.outcome).toEqual({ type: "failed", failure: "bad_amount" });
});

test("coming back waits for the first tick, and refuses a stranger's key", async () => {
  const { citizen, key } = closedAfterwards(await world.join("Finn"));
  expect(closedAfterwards(await world.rejoin(citizen, key!)).me.name).toBe("Finn");
  await expect(world.rejoin(citizen, new Key())).rejects.toThrow("may not act");
});

test("what the stream proved can be proved again by anyone, and so can a rejection", async () => {
  const me = closedAfterwards(await world.join("Ada"));
  const fate = await me.act({ type: "deposit", vault: 0, good: "coin", amount: 7 });
  // The witness that answers may be a tick behind the one that streams.
  const proved = (lookUp: () => Promise<Proved<unknown> | null>) => expect.poll(async () => (await lookUp())?.value);
  const { tick, stateHash } = me.tick!;
  await proved(() => world.fate(fate.signed)).toEqual(fate);
  await proved(() => world.receipts(fate.tick, me.citizen)).toEqual([{ action: fate.id, outcome: fate.outcome }]);
  await expect.poll(() => world.tick(tick)).toMatchObject({ stateHash });
  await proved(() => world.entity(me.citizen)).toMatchObject({ name: "Ada", bag: { coin: 23 } });
  await proved(() => world.page(me.citizen, 0)).toMatchObject({ holds: { coin: 7 } });
  await proved(() => world.scene(me.land.middle)).toContainEqual(expect.objectContaining({ id: me.citizen }));

  const unsent = (sequence: bigint, expiry: number) => {
    const verb = encode(Verb, { type: "say", text: "never sent" });
    return toHex(encode(Action, me.key!.sign(dev.id, { citizen: me.citizen, sequence, expiry, verb })));
  };
  await proved(() => world.fate(unsent(1n, fate.tick + 50))).toMatchObject({ type: "displaced", tick: fate.tick });
  await proved(() => world.fate(unsent(99n, fate.tick))).toMatchObject({ type: "expired", tick: fate.tick });
  expect(await world.fate(unsent(99n, fate.tick + 10_000))).toBeNull();
});

test("one lookup goes on from a liar to an honest witness by itself", async () => {
  const liar = await startProxy(dev.witnesses[0]!.url);
  onTestFinished(liar.close);
  const { value: truth } = await world.entity(0);
  const name = truth?.type === "citizen" ? truth.name : "";
  liar.doctorAnswer = (answer) => (answer.proof = answer.proof.replace(toHex(toUtf8(name)), "58".repeat(name.length)));
  const wary = new World(world.founding, [liar.url, dev.witnesses[1]!.url]);
  const lies: unknown[] = [];
  wary.gateways.on("lie", (lie) => lies.push(lie));
  expect((await wary.entity(0)).value).toMatchObject({ name });
  expect(lies).toEqual([{ url: liar.url, lie: "the record is not the certified one" }]);
});

test("a burst beyond the allowance applies in full, each action once", async () => {
  const me = closedAfterwards(await world.join("Bram"));
  const fates = await Promise.all(
    Array.from({ length: 30 }, () => me.act({ type: "deposit", vault: 0, good: "coin", amount: 1 })),
  );
  expect(fates.map(({ outcome }) => outcome?.type)).toEqual(Array(30).fill("deposited"));
  expect(me.tick!.me!.bag.coin).toBe(0);
});

test("a citizen comes back with its key, and a second key acts for it", async () => {
  const first = await world.join("Cleo");
  const second = new Key();
  await first.act({ type: "add_key", key: second.public, owner: false });
  first.close();
  for (const key of [new Key(first.key!.secret), second]) {
    const me = closedAfterwards(world.play(first.citizen, { key }));
    await me.next(({ tick }) => tick >= first.tick!.tick);
    expect((await me.act({ type: "say", text: "back" })).outcome).toEqual({ type: "said" });
  }
});

test("while witness after witness is killed under it, a bot sees every tick and each action applies once", async () => {
  const me = closedAfterwards(await world.join("Dara"));
  const first = me.tick!.tick + 1;
  const ticks: number[] = [];
  const fates: Promise<Fate>[] = [];
  let receipts = 0;
  me.on("tick", ({ tick, outcomes }) => (ticks.push(tick), (receipts += outcomes.length)));
  const stopTalking = me.on(
    "tick",
    ({ tick }) => fates.length < 200 && fates.push(me.act({ type: "say", text: `${tick}` })),
  );

  for (let round = 0; round < 3; round++) {
    await me.next(() => me.url);
    const { id, url } = dev.witnesses.find((witness) => witness.url === me.url)!;
    await dev.control("stop", { witnesses: [id] });
    await me.next(() => me.url !== url);
    await dev.control("start", { witnesses: [id] });
    await me.next(({ tick }) => tick % 4 === 0);
  }
  stopTalking();
  expect((await Promise.all(fates)).map(({ type }) => type)).toEqual(fates.map(() => "applied"));
  await me.next();
  expect(receipts).toBe(fates.length);
  expect(ticks).toEqual(ticks.map((_, i) => first + i));
});
