// What a caller does to the values and callbacks that it shares with the library harms nothing else.

import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { b, defineGame, World as AnyWorld } from "../src/client/engine.ts";
import { Founding, GOODS, type Client, type ClientOptions, type Tick } from "../src/client/index.ts";
import { actionId } from "../src/client/protocol/hashes.ts";
import { FOUNDING, handover, KEY, ScriptedWorld } from "./scripted.ts";
import { serveFromFetch } from "./wire.ts";

serveFromFetch();

const START = 1_000;
const HELLO = { type: "say", text: "hello" } as const;
const MISTAKE = new Error("the caller's own mistake");
const slip = () => {
  throw MISTAKE;
};

let script: ScriptedWorld;
let closers: { close(): void }[];
/** What would have been uncaught. */
let reported: unknown[];

beforeEach(() => {
  vi.useFakeTimers({ now: FOUNDING.boundaryMs(START) + 100 });
  script = new ScriptedWorld(START - 1);
  script.certify();
  [closers, reported] = [[], []];
  vi.stubGlobal("fetch", script.fetch);
  vi.stubGlobal("queueMicrotask", (task: () => void) =>
    Promise.resolve()
      .then(task)
      .catch((it) => reported.push(it)),
  );
});

afterEach(() => {
  for (const it of closers) it.close();
  vi.unstubAllGlobals();
  vi.useRealTimers();
});

function play(options?: ClientOptions): Client {
  const client = script.world.play(0, { key: KEY, connect: script.connect, ...options });
  closers.push(client);
  return client;
}

function playAs<Sight>(sight?: b.Codec<Sight>) {
  const world = new AnyWorld(defineGame({ name: "hollowmere", sight }), new Founding(FOUNDING.record), ["http://w0"]);
  const client = world.play(0, { connect: script.connect });
  closers.push(client);
  return client;
}

async function pass(count: number): Promise<void> {
  for (let i = 0; i < count; i++) {
    await vi.advanceTimersByTimeAsync(500);
    script.certify();
    script.serve();
    await vi.advanceTimersByTimeAsync(100);
  }
}

/** Changes all that can be reached from the value. */
function spoil(value: any): void {
  if (value instanceof Uint8Array) return void value.fill(0xaa);
  for (const name of Object.keys(value ?? {})) {
    if (typeof value[name] === "object") spoil(value[name]);
    else value[name] = typeof value[name] === "number" ? 0 : undefined;
  }
}

class Boxed {
  constructor(readonly bytes: Uint8Array) {}
}

test.each([
  ["this game's", () => play()],
  ["bytes", () => playAs()],
  ["plain values", () => playAs(b.struct({ tag: b.u8, rest: b.array(b.u16, 5) }))],
  [
    "a game's own classes",
    () =>
      playAs(
        b.mapped(
          b.rest,
          (bytes) => new Boxed(bytes),
          ({ bytes }) => bytes,
        ),
      ),
  ],
])("no edit of a tick comes back in a later one, or makes a liar: %s", async (_, follow) => {
  script.sendsDeltas = true;
  const [tidy, untouched] = [follow(), follow()] as [Client, Client];
  for (let turn = 0; turn < 6; turn++) {
    await pass(1);
    expect(untouched.tick!.tick).toBe(script.newest);
    expect(tidy.tick).toStrictEqual(untouched.tick);
    spoil(tidy.tick);
  }
  expect([tidy.url, tidy.health, reported]).toEqual(["http://w0", "live", []]);
});

test("a game's own constant stays the same object in every tick", async () => {
  const OAK = { wood: 3 };
  script.sendsDeltas = true;
  const client = playAs(b.mapped(b.rest, () => OAK, slip));
  await pass(4);
  expect(client.tick!.things![0]!.sights[0]).toBe(OAK);
});

test("an edited record does not outlast its tick when the next brings none", async () => {
  const client = play();
  await pass(1);
  client.me.name = "Eve";
  script.witnesses[0]!.trails = true;
  client.on("tick", ({ me }) => me === undefined && client.close());
  for (let tick = 0; tick < 8; tick++) script.certify();
  vi.setSystemTime(FOUNDING.boundaryMs(script.newest));
  script.serve();
  expect([client.tick!.me, client.me.name]).toEqual([undefined, "Ada"]);
});

test("an edited tick changes no action's life or fate", async () => {
  const client = play();
  client.on("tick", spoil);
  await pass(1);
  const fate = client.act(HELLO);
  await pass(2);
  expect(await fate).toMatchObject({ type: "applied", tick: START + 2, outcome: { type: "said" } });
});

test("what every tick is checked against cannot be changed", () => {
  const { founding } = script.world;
  founding.learn(handover(2 * START, "http://w4"));
  const { follow } = play();
  for (const value of [founding.record, founding.record.world, founding.committees, follow, GOODS])
    expect(() => spoil(value)).toThrow(TypeError);
  expect(() => founding.committees[1]!.cards.reverse()).toThrow(TypeError);
});

test("a listener's error is reported, and costs nobody a tick or a witness", async () => {
  const [client, ticks] = [play(), [] as Tick[]];
  client.on("tick", ({ tick }) => tick === START + 1 && slip());
  client.on("tick", (tick) => ticks.push(tick));
  await pass(3);
  expect(ticks.map(({ tick }) => tick - START)).toEqual([0, 1, 2, 3]);
  expect([client.url, reported]).toEqual(["http://w0", [MISTAKE]]);
});

test("`next` rejects with its test's error, and asks no more", async () => {
  const [client, testOfTick] = [play(), vi.fn(slip)];
  const outcome = client.next(testOfTick).catch((error) => error);
  await pass(2);
  expect(await outcome).toBe(MISTAKE);
  expect([testOfTick.mock.calls.length, client.tick!.tick, reported]).toEqual([1, START + 2, []]);
});

test("an error of `onInLine` keeps the place from no listener", async () => {
  for (const witness of script.witnesses) witness.is = "full";
  const [client, listener] = [play({ onInLine: slip }), vi.fn()];
  client.on("in_line", listener);
  await pass(1);
  expect(listener).toHaveBeenCalledWith({ ahead: 7, estimateS: 30 });
  expect(reported).toContain(MISTAKE);
});

test("a layout that throws ends the client with that cause, and blames no witness", async () => {
  const outcome = playAs(b.mapped(b.rest, slip, slip))
    .next()
    .catch((error) => error);
  await pass(1);
  expect(await outcome).toMatchObject({ cause: MISTAKE, message: expect.stringMatching(/outdated/) });
});

test("an async test is refused, since its promise would pass for a yes", async () => {
  const client = play();
  const outcome = client.next(async () => false).catch((error) => error);
  await pass(1);
  expect(await outcome).toBeInstanceOf(TypeError);
  expect(() => client.nearest(async () => false)).toThrow("async");
});

test("an action waits until `onSigned` has saved it, and only a change of keys overtakes it", async () => {
  const client = play();
  await pass(1);
  let finishSaving!: () => void;
  const onSigned = () => new Promise<void>((resolve) => (finishSaving = resolve));
  const fates = [
    client.act(HELLO, { onSigned }),
    client.act(HELLO),
    client.act({ type: "revoke_key", key: KEY.public }),
  ];
  await pass(2);
  expect(script.applied).toHaveLength(1);
  finishSaving();
  await pass(2);
  const [first, second, revocation] = (await Promise.all(fates)).map(({ id }) => id);
  expect(script.applied.map(actionId)).toEqual([revocation, first, second]);
});

test("an action that could not be saved is never sent, and holds up no other", async () => {
  const client = play();
  await pass(1);
  const fates = Promise.allSettled(
    [slip, async () => slip(), () => {}].map((onSigned) => client.act(HELLO, { onSigned })),
  );
  await pass(2);
  expect(script.applied).toHaveLength(1);
  expect(await fates).toMatchObject([{ reason: MISTAKE }, { reason: MISTAKE }, { value: { type: "applied" } }]);
});

test("an action that is never saved expires", async () => {
  const client = play();
  await pass(1);
  const fate = client.act(HELLO, { lifeTicks: 2, onSigned: () => new Promise(() => {}) });
  await pass(3);
  expect([(await fate).type, script.knocks, reported]).toEqual(["expired", 0, []]);
});

const saved = (value: unknown) => JSON.parse(JSON.stringify(value));

test.each([
  ["bytes", b.rest, [...Array(8).keys()]],
  ["a bigint", b.bigU64, "506097522914230528"],
  [
    "a variant with one",
    b.union({ won: { tag: b.u8, seed: b.mapped(b.fixed(6), () => 5n, slip) } }),
    { type: "won", tag: 1, seed: "5" },
  ],
  ["a list of them", b.array(b.bigU64, 1), ["506097522914230528"]],
])("JSON keeps an outcome that is %s", async (_, outcome: b.Codec<any>, json) => {
  script.outcome = Uint8Array.from(Array(8).keys());
  const world = new AnyWorld(defineGame({ name: "hollowmere", outcome }), new Founding(FOUNDING.record), ["http://w0"]);
  const client = world.play(0, { key: KEY, connect: script.connect });
  closers.push(client);
  await pass(1);
  const fate = client.act(Uint8Array.of(1));
  await pass(1);
  const tick = saved(client.tick);
  expect([saved(await fate).outcome, tick.outcomes]).toEqual([json, [json]]);
  expect(tick.things[0].sights).toEqual([[...(client.tick!.things![0]!.sights[0] as Uint8Array)]]);
  expect(tick.me.keys[0].window.highest).toBe(String(client.me.keys[0]!.window.highest));
});

test("JSON keeps the committees", () => {
  expect(saved(script.world.founding.committees)[0].cards).toEqual(FOUNDING.record.witnesses);
});
