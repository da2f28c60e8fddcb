// The client's promises, on a pretend clock.

import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { Founding, JoinRefused, Key, World, type Client, type Fate, type Health } from "../src/client/index.ts";
import { Choice } from "../src/client/policy/choice.ts";
import { actionId } from "../src/client/protocol/hashes.ts";
import { leapFrom } from "../src/client/leap.ts";
import { encode, toHex } from "../src/client/borsh.ts";
import { Handover, Reply, type Reason } from "../src/client/protocol/layouts.ts";
import { PresentProof, verifyPresent } from "../src/client/protocol/present.ts";
import { FOUNDING, handover, KEY, presentProof, ScriptedWorld } from "./scripted.ts";
import { serveFromFetch } from "./wire.ts";

serveFromFetch();

const START = 1_000;
const HELLO = { type: "say", text: "hello" } as const;

let script: ScriptedWorld;
let client: Client;
let ticks: number[];
let healths: Health[];

beforeEach(() => {
  vi.useFakeTimers({ now: FOUNDING.boundaryMs(START) + 100 });
  script = new ScriptedWorld(START - 1);
  script.certify();
  vi.stubGlobal("fetch", script.fetch);
  [ticks, healths] = [[], []];
});

afterEach(() => {
  client.close();
  expect(script.links.size).toBe(0);
  vi.restoreAllMocks();
  vi.useRealTimers();
});

async function play(everyTick = false): Promise<void> {
  client = script.world.play(0, { key: KEY, connect: script.connect, everyTick });
  client.on("tick", ({ tick }) => ticks.push(tick));
  client.on("health", (health) => healths.push(health));
  await vi.advanceTimersByTimeAsync(200);
}

/** Lets the time of so many ticks pass. */
async function pass(count: number, { isHalted = false } = {}): Promise<void> {
  for (let i = 0; i < count; i++) {
    await vi.advanceTimersByTimeAsync(500);
    if (!isHalted) script.certify();
    script.serve();
    await vi.advanceTimersByTimeAsync(100);
  }
}

function act(lifeTicks?: number): { fate?: Fate } {
  const settled: { fate?: Fate } = {};
  // One that is still pending when the test ends is rejected by `close`.
  client.act(HELLO, { lifeTicks }).then(
    (fate) => (settled.fate = fate),
    () => {},
  );
  return settled;
}

const everyTick = () => Array.from({ length: script.newest - START + 1 }, (_, i) => START + i);

test("only the eight actions after a witness's filler are each followed by one", async () => {
  await play();
  const fillersAfter = async (actions: number) => {
    for (let left = actions; left > 0; left--) (act(), await pass(1));
    return script.fillers;
  };
  expect(await fillersAfter(2)).toBe(0);
  for (const { handlers } of script.links) handlers.frame(encode(Reply, { type: "filler" }));
  expect([await fillersAfter(1), await fillersAfter(10)]).toEqual([1, 8]);
});

test.each(["dead", "silent", "censoring", "bare", "busy"] as const)(
  "with a %s witness, no tick is lost or doubled and an action applies once",
  async (fault) => {
    await play();
    await pass(2);
    const bareTicks: number[] = [];
    client.on("tick", ({ tick, things }) => things || bareTicks.push(tick));
    script.witnesses[0]!.is = fault;
    const action = act();
    await pass(9);
    expect(action.fate).toMatchObject({ type: "applied", outcome: { type: "said" } });
    expect(script.applied).toHaveLength(1);
    expect(ticks).toEqual(everyTick());
    expect([client.url, client.health]).toEqual(["http://w1", "live"]);
    expect(client.tick!.things).toHaveLength(1);
    expect(bareTicks).toEqual([]);
  },
);

test("when every door is busy we knock seldom, and catch up afterwards", async () => {
  await play();
  for (const witness of script.witnesses) witness.is = "busy";
  const actions = Array.from({ length: 10 }, () => act(96));
  await pass(40);
  expect(script.knocks).toBeLessThan(10 + 40);
  // A refusal is no fate.
  expect([client.isBusy, actions.some(({ fate }) => fate)]).toEqual([true, false]);
  for (const witness of script.witnesses) witness.is = "honest";
  await pass(50);
  expect(actions.map(({ fate }) => fate?.type)).toEqual(Array(10).fill("applied"));
  expect(client.isBusy).toBe(false);
});

test("a revocation waits behind no routine action, and overtakes no change of keys", async () => {
  await play();
  for (const witness of script.witnesses) witness.is = "busy";
  Array.from({ length: 10 }, () => act(96));
  await pass(5);
  const key = "09".repeat(32);
  const fates = [client.act({ type: "add_key", key, owner: false }), client.act({ type: "revoke_key", key })];
  for (const witness of script.witnesses) witness.is = "honest";
  await pass(60);
  expect(script.applied).toHaveLength(12);
  expect(script.applied.slice(0, 2).map(actionId)).toEqual((await Promise.all(fates)).map(({ id }) => id));
});

test("a receipt is not lost with the witness that was about to send it", async () => {
  await play();
  const action = act();
  script.witnesses[0]!.is = "dead";
  await pass(3);
  expect(action.fate).toMatchObject({ type: "applied", tick: START + 1 });
});

test("a witness that is cut off is left, and is not taken for a halted world", async () => {
  await play();
  script.witnesses[0]!.stuckAt = script.witnesses[1]!.stuckAt = START;
  await pass(10);
  expect(client.url).toBe("http://w2");
  expect(ticks).toEqual(everyTick());
  expect(healths).not.toContain("halted");
});

test("a spent budget keeps nobody with a witness that is cut off", async () => {
  await play();
  for (const witness of script.witnesses) witness.is = "censoring";
  act();
  await pass(21);
  for (const witness of script.witnesses) witness.is = "honest";
  // As a witness and its follower are.
  const own = script.witnesses.findIndex(({ url }) => url === client.url);
  script.witnesses[own]!.stuckAt = script.witnesses[(own + 1) % 4]!.stuckAt = script.newest;
  const action = act();
  await pass(13);
  expect(ticks).toEqual(everyTick());
  await pass(4);
  expect(action.fate?.type).toBe("applied");
});

test.each(["dead", "silent"] as const)(
  "whoever waits out a halt among %s witnesses at one that stays cut off is back with the world",
  async (fault) => {
    await play();
    const [own, ...others] = script.witnesses;
    own!.stuckAt = START;
    for (const witness of others) witness.is = fault;
    await pass(28, { isHalted: true });
    for (const witness of others) witness.is = witness === others[1] ? "honest" : fault;
    await pass(13);
    expect(ticks).toEqual(everyTick());
  },
);

const LUCKS = Array.from({ length: 10 }, (_, tenth) => (tenth + 0.5) / 10);

test.each(LUCKS)("a link that lags makes no client skip that the other has kept close, at luck %f", async (luck) => {
  vi.spyOn(Math, "random").mockReturnValue(luck);
  await play();
  await pass(25);
  const [own, last] = [script.witnesses[0]!, script.newest];
  await pass(20, { isHalted: true });
  // The second link may still await the pong before which it says no hello.
  const isGreeting = () => [...script.links].some((link) => link.next === undefined);
  for (let ms = 0; ms < 100 && isGreeting(); ms++) await vi.advanceTimersByTimeAsync(1);
  for (let i = 0; i < 20; i++) script.certify();
  // The own witness wakes to the whole backlog, of which the second has had the first part.
  for (const witness of script.witnesses) witness.stuckAt = witness === own ? last : last + 8;
  script.serve();
  expect([client.url, client.tick!.tick]).toEqual([own.url, last + 8]);
  for (const witness of script.witnesses) witness.stuckAt = Infinity;
  await pass(2);
  expect(ticks).toEqual(everyTick());
});

test("after a halt a witness is left at which we gain on the world only slowly", async () => {
  await play();
  const [own, ...others] = script.witnesses;
  for (const witness of others) witness.is = "dead";
  await pass(20, { isHalted: true });
  for (let i = 0; i < 20; i++) script.certify();
  for (const witness of others) witness.stuckAt = START;
  // Its ticks come from history, and a new link is slower to its first than this one to its next.
  [own!.is, own!.stuckAt] = ["bare", START + 2];
  const connects = script.connects;
  script.serve();
  for (const witness of others) Object.assign(witness, { is: "forgetful", stuckAt: Infinity });
  for (let ms = 10; ms <= 3_000; ms += 10) {
    await vi.advanceTimersByTimeAsync(10);
    if (ms % 600 === 0) script.certify();
    const isRivalNew = script.connects > connects && own!.stuckAt < START + 10;
    if (isRivalNew || ms % 400 === 0) own!.stuckAt++;
    if (isRivalNew || ms % 400 === 0) script.serve(own);
  }
  script.serve();
  expect(client.url).not.toBe(own!.url);
  expect(ticks).toEqual(everyTick());
});

test("a rival that has surroundings which the own link left out is called no liar", async () => {
  await play();
  for (const witness of script.witnesses) witness.stuckAt = START;
  await pass(10);
  // A rival whose trial is over would be closed at the own link's first tick.
  for (const { connects } = script; script.connects === connects;) await pass(1);
  await vi.advanceTimersByTimeAsync(20);
  Object.assign(script.witnesses[0]!, { is: "bare", stuckAt: START + 2 });
  script.serve();
  const rival = [...script.links][1]!;
  rival.witness.stuckAt = Infinity;
  script.serve();
  expect([script.links.has(rival), script.world.gateways.all().length]).toEqual([false, 4]);
  expect(client.url).toBe("http://w0");
});

test("a cheat cannot shake off every rival with a tick from history", async () => {
  await play();
  const cheat = Object.assign(script.witnesses[0]!, { is: "bare", stuckAt: START });
  for (let i = 0; i < 12; i++) script.certify();
  vi.setSystemTime(Date.now() + 7_200);
  for (let ms = 5; ms <= 6_000; ms += 5) {
    await vi.advanceTimersByTimeAsync(5);
    if (ms % 600 === 0) script.certify();
    // The rival has been given its hello, and the cheat is quicker with the tick that this asks for.
    if ([...script.links][1]?.next === cheat.stuckAt + 1) cheat.stuckAt++;
    script.serve(cheat);
  }
  script.serve();
  expect(ticks).toEqual(everyTick());
});

test("a login that was turned away leaves the budget for a run of cheats", async () => {
  for (const witness of script.witnesses) witness.is = "unsure";
  await play();
  await pass(6);
  for (const witness of script.witnesses) witness.is = "busy";
  await pass(4);
  const own = script.witnesses.findIndex(({ url }) => url === client.url);
  script.witnesses[(own + 3) % 4]!.is = "honest";
  const action = act();
  await pass(21);
  expect(action.fate?.type).toBe("applied");
});

test("a witness that feeds us true ticks slowly is left", async () => {
  await play();
  for (let i = 0; i < 8; i++) {
    script.witnesses[0]!.stuckAt = START + i;
    await pass(2);
  }
  expect(ticks).toEqual(everyTick());
});

test("a witness that sends ticks in pairs does not pass for one that catches up", async () => {
  await play();
  for (let ms = 0; ms < 30_000; ms += 40) {
    if (ms % 600 === 560) script.certify();
    script.witnesses[0]!.stuckAt = START + 2 * Math.floor(ms / 1_280);
    script.serve();
    await vi.advanceTimersByTimeAsync(40);
  }
  expect([client.url, ticks]).toEqual(["http://w1", everyTick()]);
});

test("a witness cannot earn backoff after backoff by keeping up with an accomplice", async () => {
  await play();
  const [own, accomplice] = script.witnesses;
  [own!.stuckAt, accomplice!.is] = [START, "silent"];
  for (let [ms, connects] = [0, 1]; client.url === own!.url; ms += 5) {
    expect(ms).toBeLessThan(50_000);
    if (ms % 600 === 500) script.certify();
    const isRivalNew = connects < script.connects;
    if (isRivalNew) own!.stuckAt = [...script.links][1]?.witness === accomplice ? own!.stuckAt + 1 : script.newest;
    connects = script.connects;
    if (isRivalNew || ms % 100 === 0) script.serve();
    await vi.advanceTimersByTimeAsync(5);
  }
}, 30_000);

test("a halt is reported, and an action waits through it", async () => {
  await play(true);
  await pass(10, { isHalted: true });
  const action = act();
  await pass(10, { isHalted: true });
  expect([client.health, action.fate]).toEqual(["halted", undefined]);
  for (let i = 0; i < 20; i++) script.certify();
  await pass(1);
  expect(action.fate?.type).toBe("applied");
  expect(healths).toEqual(["live", "halted", "catching_up", "live"]);
  expect(ticks).toEqual(everyTick());
});

test("actions outlast a halt in which the witnesses that hold them are killed and start again", async () => {
  await play(true);
  const actions = [act()];
  for (const witness of script.witnesses.slice(0, 2)) {
    await pass(3, { isHalted: true });
    [witness.is, script.waiting.length] = ["dead", 0];
    actions.push(act());
  }
  await pass(8, { isHalted: true });
  for (const witness of script.witnesses) witness.is = "honest";
  for (let i = 0; i < 14; i++) script.certify();
  await pass(3);
  expect(actions.map(({ fate }) => fate?.type)).toEqual(["applied", "applied", "applied"]);
  expect([script.applied.length, ticks]).toEqual([3, everyTick()]);
});

test("a client is not live after 9 s without a tick, however slowly the other witnesses answer", async () => {
  const connect = script.connect;
  script.connect = (url, handlers) => connect(url, { ...handlers, opened: () => setTimeout(handlers.opened, 1_000) });
  await play();
  await pass(5);
  expect(client.health).toBe("live");
  await pass(15, { isHalted: true });
  expect(client.health).toBe("halted");
});

test.each(Array.from({ length: 40 }, (_, i) => i + 1))(
  "no mix of faults, stalls and sleeps keeps a client live for 8 s without a tick (seed %i)",
  async (seed) => {
    let state = seed * 7_919;
    const random = () => (state = (state * 48_271) % 0x7fffffff) / 0x7fffffff;
    const pick = <T>(items: readonly T[]) => items[Math.floor(random() * items.length)]!;
    const monotonic = performance.now.bind(performance);
    let [stalledMs, tickAt] = [0, Date.now()];
    vi.spyOn(Math, "random").mockImplementation(random);
    vi.spyOn(performance, "now").mockImplementation(() => monotonic() + stalledMs);
    await play();
    client.on("tick", () => (tickAt = Date.now()));
    await pass(2);
    const expectTrue = (health?: Health) => {
      if (Date.now() > tickAt + 8_000) expect(health).not.toMatch(/live|catching_up/);
    };
    for (let step = 0; step < 300; step++) {
      if (random() < 0.03) pick(script.witnesses).is = pick(["honest", "honest", "silent", "silent", "dead"] as const);
      if (random() < 0.01) script.certify();
      if (random() < 0.03) {
        // No timer runs in a stall, and in a sleep the monotonic clock stands still too.
        const ms = pick([1_100, 1_500, 3_000, 9_000]);
        if (random() < 0.8) stalledMs += ms;
        vi.setSystemTime(Date.now() + ms);
        expectTrue(client.health);
      }
      await vi.advanceTimersByTimeAsync(100);
      expectTrue(healths.at(-1));
      if (step % 6 === 0) script.serve();
    }
  },
);

test("a client that wakes with an old tick blames nobody, and is live again with the next", async () => {
  await play();
  await pass(2);
  for (let i = 0; i < 20; i++) script.certify();
  vi.setSystemTime(Date.now() + 12_000);
  expect(client.health).toBe("connecting");
  await pass(1);
  expect(healths).toEqual(["live", "connecting", "catching_up", "live"]);
});

test("when no witness answers we say so, not that the world has halted, and come back", async () => {
  await play();
  for (const witness of script.witnesses) witness.is = "dead";
  await pass(12);
  expect(healths).toEqual(["live", "unreachable"]);
  script.witnesses[2]!.is = "honest";
  await pass(20);
  expect([client.health, ticks]).toEqual(["live", everyTick()]);
});

test("an action that is signed while we are over 96 ticks behind has its life before it", async () => {
  await play();
  for (let i = 0; i < 100; i++) script.certify();
  vi.setSystemTime(Date.now() + 60_000);
  script.witnesses[0]!.stuckAt = START + 1;
  script.serve();
  act();
  script.witnesses[0]!.stuckAt = Infinity;
  await pass(3);
  expect(script.applied[0]!.expiry).toBeGreaterThan(START + 100);
});

test("actions that are called on waking keep their order, and the life that they had then", async () => {
  await play();
  for (let i = 0; i < 200; i++) script.certify();
  vi.setSystemTime(Date.now() + 120_000);
  const actions = [act(), act(30)];
  await pass(4);
  expect(actions.map(({ fate }) => fate?.type)).toEqual(["applied", "applied"]);
  expect(script.applied.map(({ expiry }) => expiry - START)).toEqual([220, 230]);
  expect(script.applied[0]!.sequence).toBeLessThan(script.applied[1]!.sequence);
});

test("a clock that is set an hour ahead holds up one action, and makes none expire", async () => {
  await play();
  vi.setSystemTime(Date.now() + 3_600_000);
  for (const ticks of [14, 3]) {
    const action = act();
    await pass(ticks);
    expect(action.fate?.type).toBe("applied");
  }
});

test("closing rejects an action that waits for us to catch up", async () => {
  await play();
  vi.setSystemTime(Date.now() + 120_000);
  const pending = client.act(HELLO);
  client.close();
  await expect(pending).rejects.toThrow("closed");
});

test("an action has its life before it though we stay over 96 ticks behind for 7 s", async () => {
  await play();
  for (let i = 0; i < 100; i++) script.certify();
  vi.setSystemTime(Date.now() + 60_000);
  for (const witness of script.witnesses) witness.stuckAt = START + 1;
  script.serve();
  act();
  for (let i = 0; i < 12; i++) {
    for (const witness of script.witnesses) witness.stuckAt++;
    await pass(1);
  }
  for (const witness of script.witnesses) witness.stuckAt = Infinity;
  await pass(3);
  expect(script.applied[0]!.expiry).toBeGreaterThan(START + 112);
});

/** Every witness is 100 ticks behind, and we have just had a tick from one. */
async function lagFarBehind(): Promise<void> {
  await play();
  for (let i = 0; i < 100; i++) script.certify();
  vi.setSystemTime(Date.now() + 60_000);
  for (const witness of script.witnesses) witness.stuckAt = START + 1;
  script.serve();
}

async function catchUpAfter(ticks: number): Promise<void> {
  for (let i = 0; i < ticks; i++) {
    for (const witness of script.witnesses) witness.stuckAt++;
    await pass(1);
  }
  for (const witness of script.witnesses) witness.stuckAt = Infinity;
  await pass(4);
}

test("a change of keys that expires since we were far behind is signed anew, but never after a later one", async () => {
  await lagFarBehind();
  const key = new Key().public;
  const fates = Promise.all([
    client.act({ type: "add_key", key, owner: false }),
    client.act({ type: "revoke_key", key }),
  ]);
  await catchUpAfter(0);
  expect((await fates).map(({ type }) => type)).toEqual(["expired", "applied"]);
  expect(script.applied.map(({ expiry }) => expiry - START)).toEqual([196]);
});

test.each(["revoke_key", "replace_key"] as const)("%s is signed anew though other actions followed", async (type) => {
  await lagFarBehind();
  const fate = client.act({ type, key: new Key().public });
  const later = Promise.all([client.act(HELLO), client.act({ type: "revoke_key", key: new Key().public })]);
  await catchUpAfter(0);
  await later;
  expect((await fate).type).toBe("applied");
});

test("a revocation is signed anew though a recovery was cancelled behind it", async () => {
  await lagFarBehind();
  const fates = Promise.all([
    client.act({ type: "revoke_key", key: new Key().public }),
    client.act({ type: "cancel_recovery" }),
  ]);
  await catchUpAfter(0);
  expect((await fates).map(({ type }) => type)).toEqual(["applied", "applied"]);
});

test("an action is not signed anew once its life is over by either clock", async () => {
  for (const witness of script.witnesses) witness.is = "censoring";
  await play();
  vi.setSystemTime(Date.now() + 3_600_000);
  const action = act();
  await pass(11);
  for (let i = 0; i < 100; i++) script.certify();
  vi.setSystemTime(Date.now() + 60_000);
  for (const witness of script.witnesses) witness.is = "honest";
  await pass(4);
  expect([action.fate?.type, script.applied]).toEqual(["expired", []]);
});

test("an action is not signed anew with under three ticks left, though the clock was set back meanwhile", async () => {
  for (const witness of script.witnesses) witness.is = "censoring";
  await play();
  vi.setSystemTime(Date.now() + 30_000);
  const action = act(96);
  vi.setSystemTime(Date.now() - 30_000);
  await pass(98);
  expect(action.fate?.type).toBe("expired");
});

test.each(["honest", "hiding"] as const)(
  "an action that applied in a skipped tick is not signed anew, at witnesses that are %s",
  async (kind) => {
    await play();
    for (let i = 0; i < 90; i++) script.certify();
    vi.setSystemTime(Date.now() + 54_000);
    for (const witness of script.witnesses) Object.assign(witness, { is: kind, stuckAt: START + 1 });
    script.serve();
    const fate = client.act({ type: "add_key", key: new Key().public, owner: false });
    await catchUpAfter(10);
    await pass(10);
    expect([(await fate).type, script.applied.length]).toEqual(["applied", 1]);
    expect(ticks).not.toContain((await fate).tick);
    expect(script.applied[0]!.expiry).toBeLessThan(START + 100);
  },
);

test("a client whose clock is ahead is live while every tick comes on time", async () => {
  vi.setSystemTime(Date.now() + 30_000);
  await play();
  await pass(30);
  expect(healths).toEqual(["catching_up", "live"]);
});

test("a client that every witness keeps 30 s behind is not live", async () => {
  for (let i = 0; i < 50; i++) script.certify();
  vi.setSystemTime(Date.now() + 30_000);
  for (const witness of script.witnesses) witness.stuckAt = START;
  await play();
  for (let i = 0; i < 30; i++) {
    for (const witness of script.witnesses) witness.stuckAt++;
    await pass(1);
  }
  expect([ticks.at(-1), healths.at(-1), healths.includes("live")]).toEqual([START + 30, "catching_up", false]);
});

test("nor is it if its clock is 30 s behind too", async () => {
  for (let i = 0; i < 50; i++) script.certify();
  for (const witness of script.witnesses) witness.stuckAt = START;
  await play();
  for (let i = 0; i < 30; i++) {
    for (const witness of script.witnesses) witness.stuckAt++;
    await pass(1);
  }
  expect([ticks.at(-1), healths]).toEqual([START + 30, ["catching_up"]]);
});

// Each certificate takes some 35 ms, which is 40 s after a halt of 11 minutes.
test("a client that wants every tick checks few certificates of those that a halt left overdue", async () => {
  await play(true);
  await pass(30, { isHalted: true });
  for (let i = 0; i < 30; i++) script.certify();
  const verify = vi.spyOn(script.world.founding, "verify");
  await pass(5);
  expect(ticks).toEqual(everyTick());
  expect(new Set(verify.mock.calls.map(([{ header }]) => header.tick)).size).toBeLessThan(20);
});

test("no forged tick hides in such a run", async () => {
  await play(true);
  await pass(30, { isHalted: true });
  for (let i = 0; i < 30; i++) script.certify();
  script.witnesses[0]!.forges = START + 5;
  const inputs = new Set<string>();
  client.on("tick", ({ certificate }) => inputs.add(certificate.header.inputs));
  await pass(5);
  expect([ticks, inputs.size]).toEqual([everyTick(), 1]);
  expect(script.world.gateways.all()).not.toContain("http://w0");
});

test("in a full world we are told our place, knock seldom, and get in when it is our turn", async () => {
  for (const witness of script.witnesses) witness.is = "full";
  await play();
  await pass(20);
  expect([client.placeInLine, client.health]).toEqual([{ ahead: 7, estimateS: 30 }, "connecting"]);
  expect(script.connects).toBeLessThanOrEqual(3 + 12 / 4);
  script.witnesses[0]!.is = "honest";
  await pass(8);
  expect([client.placeInLine, client.url, client.health]).toEqual([null, "http://w0", "live"]);
});

test("a clock that is ahead costs no turn in line", async () => {
  vi.setSystemTime(Date.now() + 30_000);
  for (const witness of script.witnesses) witness.is = "full";
  await play();
  await pass(25);
  script.witnesses[0]!.is = "honest";
  const troubles: string[] = [];
  client.on("left", ({ why }) => troubles.push(why));
  await pass(8);
  expect([client.url, client.tick?.tick, troubles]).toEqual(["http://w0", script.newest, []]);
});

/** From now on the witnesses show it over HTTP, and prove the present in the script's epoch. */
function publish(change: Handover): void {
  const founding = new Founding(FOUNDING.record);
  founding.learn(change);
  vi.stubGlobal("fetch", async (url: string, { body }: { body: Uint8Array }) => {
    if (url.endsWith("/v1/handovers")) return Response.json([{ proof: toHex(encode(Handover, change)) }]);
    const proof = presentProof(toHex(body), script.newest, [0, 1, 2], founding.committees[script.epoch]);
    return new Response(encode(PresentProof, proof));
  });
}

test("a clock that is ahead costs no turn after a hand-over", async () => {
  vi.setSystemTime(Date.now() + 30_000);
  publish(handover(START, ""));
  script.epoch = 1;
  for (const witness of script.witnesses) witness.is = "full";
  await play();
  await pass(25);
  script.witnesses[0]!.is = "honest";
  const troubles: string[] = [];
  client.on("left", ({ why }) => troubles.push(why));
  await pass(8);
  expect([client.url, client.tick?.tick, troubles]).toEqual(["http://w0", script.newest, []]);
});

test("a waiter learns of a new seat, and gets in once that opens", async () => {
  for (const witness of script.witnesses) witness.is = "full";
  await play();
  await pass(40);
  script.witnesses.push({ ...script.witnesses[0]!, url: "http://nia", is: "unsure" });
  publish(handover(START + 1_000, "http://nia"));
  await pass(40);
  script.witnesses[4]!.is = "honest";
  await pass(40);
  expect(client.url).toBe("http://nia");
});

test("a waiter keeps coming back to a gateway that is not ready", async () => {
  for (const witness of script.witnesses) witness.is = "full";
  await play();
  await pass(5);
  for (const witness of script.witnesses) witness.is = "unsure";
  await pass(60, { isHalted: true });
  expect([client.placeInLine?.ahead, client.health]).toEqual([7, "halted"]);
  for (const witness of script.witnesses) witness.is = "full";
  await pass(10);
  expect(client.health).toBe("connecting");
});

test("an outage of our own network is not taken for a halted world", async () => {
  // As over a long path, the first tick comes a while after the status.
  const connect = script.connect;
  script.connect = (url, handlers) =>
    connect(url, { ...handlers, frame: (it) => setTimeout(() => handlers.frame(it), it[0] === 0 ? 0 : 300) });
  await play();
  await pass(3);
  for (const witness of script.witnesses) witness.is = "dead";
  await pass(15);
  for (const witness of script.witnesses) witness.is = "honest";
  await pass(10);
  expect([healths.includes("unreachable"), healths.includes("halted"), client.health]).toEqual([true, false, "live"]);
});

test("a walk goes on after a move that expired", async () => {
  await play();
  for (const witness of script.witnesses) witness.is = "censoring";
  const [goal, walk] = [{ x: 17, y: 16 }, {} as { hasArrived?: boolean }];
  void client.walkTo(goal).then((it) => (walk.hasArrived = it));
  await pass(25);
  expect(walk).toEqual({});
  for (const witness of script.witnesses) witness.is = "honest";
  script.changes = { walk: { ...client.me.walk, to: goal } };
  await pass(25);
  expect(walk.hasArrived).toBe(true);
});

test("a walk ends once its key is revoked", async () => {
  await play();
  for (const witness of script.witnesses) witness.is = "censoring";
  script.changes = { keys: client.me.keys.map((key) => ({ ...key, revoked_at: script.newest })) };
  let end: unknown;
  client.walkTo({ x: 17, y: 16 }).catch((error) => (end = String(error)));
  await pass(25);
  expect(end).toContain("revoked");
});

test("rejoin refuses a citizen that has lapsed", async () => {
  actWithAnotherKey("02".padEnd(128, "0"));
  script.changes.keys![1]!.window.highest = 1n;
  await play();
  await pass(103);
  const rejoining = script.world.rejoin(0, KEY, { connect: script.connect }).then((it) => it.close(), String);
  await pass(3);
  expect(await rejoining).toContain("has lapsed");
});

test("we leave a crowded witness for one that is not, and lose no tick or action", async () => {
  script.witnesses[0]!.isCrowded = script.witnesses[1]!.isCrowded = true;
  await play();
  const action = act();
  await pass(6);
  expect([client.url, ticks, action.fate?.type]).toEqual(["http://w2", everyTick(), "applied"]);
});

test("an action applies though we stay over 96 ticks behind for all of its life", async () => {
  await lagFarBehind();
  const action = act();
  await catchUpAfter(20);
  expect(action.fate?.type).not.toBe("expired");
});

test("an action whose number another took is rejected", async () => {
  await play();
  const action = act();
  script.waiting.unshift({ ...script.waiting[0]!, verb: Uint8Array.of(1) });
  await pass(1);
  expect(action.fate).toMatchObject({ type: "displaced", tick: START + 1 });
});

/** Two runs with one key are shown the same tick, and each says the same. Returns how many actions that makes. */
async function sayInTwoRuns(enter: () => Promise<Client>): Promise<number> {
  const entering = Promise.all([enter(), enter()]);
  await vi.advanceTimersByTimeAsync(200);
  const runs = await entering;
  const fates = runs.map((run) => run.act(HELLO));
  await pass(2);
  for (client of runs) client.close();
  return new Set((await Promise.all(fates)).map(({ id }) => id)).size;
}

test("one receipt does not confirm the actions of two runs", async () => {
  expect(await sayInTwoRuns(() => script.world.rejoin(0, KEY, { connect: script.connect }))).toBe(2);
});

test("nor those of two runs that play as the page does", async () => {
  expect(await sayInTwoRuns(async () => script.world.play(0, { key: KEY, connect: script.connect }))).toBe(2);
});

test("nor those of two runs that are shown a tick from before their key was added", async () => {
  const key = new Key();
  expect(await sayInTwoRuns(async () => script.world.play(0, { key, connect: script.connect }))).toBe(2);
});

test("an action that nobody carries is rejected at its expiry, and no sooner", async () => {
  for (const witness of script.witnesses) witness.is = "censoring";
  await play();
  const action = act(96);
  await pass(95);
  expect(action.fate).toBeUndefined();
  await pass(2);
  expect(action.fate).toMatchObject({ type: "expired", tick: START + 96 });
});

test("we do not start from an old tick on one witness's word", async () => {
  script.witnesses[0]!.stuckAt = START;
  await pass(20);
  await play();
  expect(ticks).toEqual([START + 20]);
});

test("a second client does not start before a tick that the first has shown", async () => {
  await play();
  await pass(2);
  client.close();
  script.witnesses[0]!.stuckAt = START;
  await play();
  expect(ticks).toEqual([START, START + 1, START + 2, START + 2]);
});

test("a witness cannot make a citizen seem gone by leaving out its record", async () => {
  script.witnesses[0]!.is = "bare";
  await play();
  expect(ticks).toEqual([START]);
  expect(client.tick!.me?.name).toBe("Ada");
});

test("a tick from history has no record, and an action is reported only with the record that shows it", async () => {
  await play();
  const action = act();
  for (const witness of script.witnesses) witness.is = "silent";
  await pass(8);
  for (const witness of script.witnesses) witness.is = "bare";
  await pass(2);
  expect(ticks).toContain(START + 1);
  expect([client.tick!.me, client.tick!.recordTick, action.fate]).toEqual([undefined, START, undefined]);
  for (const witness of script.witnesses) witness.is = "honest";
  await pass(8);
  expect(action.fate).toMatchObject({ type: "applied", tick: START + 1 });
  expect(client.me.keys[0]!.window.highest).toBe(script.applied[0]!.sequence);
});

test.each([[[]], [[0]]])(
  "while the stream trails, each action is reported with its record (names: %j)",
  async (names) => {
    await play();
    for (const witness of script.witnesses) witness.trails = true;
    client.name(names);
    for (const count of [1, 2]) {
      const action = act();
      await pass(10);
      expect([action.fate?.type, script.applied.length, client.tick!.things]).toEqual(["applied", count, null]);
      expect(client.me.keys[0]!.window.highest).toBe(script.applied.at(-1)!.sequence);
    }
  },
);

test("a witness cannot keep quiet about a change of the record that changes no sight", async () => {
  await play();
  script.witnesses[0]!.is = "quiet";
  script.plot = null;
  await pass(30);
  expect(client.me.plot).toBeNull();
});

/** Sends two actions, of which only the second applies, and misses 30 ticks. */
async function fallBehind(): Promise<{ fate?: Fate }[]> {
  const actions = [act(), act()];
  script.waiting.shift();
  for (let i = 0; i < 30; i++) script.certify();
  vi.setSystemTime(FOUNDING.boundaryMs(script.newest) + 100);
  script.serve();
  await vi.advanceTimersByTimeAsync(500);
  return actions;
}

test.each([
  ["honest", 1],
  ["hiding", 2],
] as const)("far behind, we skip to the newest tick and still prove each fate (%s witness)", async (is, recalls) => {
  await play();
  const news: unknown[] = [];
  client.on("skipped", (skipped) => news.push(skipped));
  client.on("recalled", (recalled) => news.push(recalled));
  await pass(1);
  const last = script.newest;
  script.witnesses[0]!.is = is;
  expect((await fallBehind()).map(({ fate }) => [fate?.type, fate?.tick])).toEqual([
    ["expired", last + 20],
    ["applied", last + 1],
  ]);
  expect([ticks, script.recalls]).toEqual([[START, last, last + 30], recalls]);
  expect(news).toEqual([
    { from: last + 1, through: last + 29 },
    { tick: last + 1, outcomes: [{ type: "said" }] },
  ]);
});

test("a witness that begins with an old tick and then skips costs no tick", async () => {
  for (let i = 0; i < 17; i++) script.certify();
  script.witnesses[0]!.stuckAt = START;
  // By our slow clock, that tick is young.
  vi.setSystemTime(FOUNDING.boundaryMs(START + 2));
  await play();
  expect(ticks).toEqual([START]);
  script.witnesses[0]!.stuckAt = Infinity;
  script.serve();
  await pass(3);
  expect(ticks).toEqual(everyTick());
});

test("far behind, a caller that asked for every tick gets them", async () => {
  await play(true);
  await fallBehind();
  expect([ticks, script.recalls]).toEqual([everyTick(), 0]);
});

test("a pause of every witness costs one more connection, and no move", async () => {
  await play();
  await pass(2);
  const action = act();
  for (const witness of script.witnesses) witness.is = "silent";
  await pass(3, { isHalted: true });
  for (const witness of script.witnesses) witness.is = "honest";
  await pass(1, { isHalted: true });
  for (let i = 0; i < 4; i++) script.certify();
  await pass(10);
  expect([script.connects, client.url, action.fate?.type]).toEqual([2, "http://w0", "applied"]);
});

test("a device whose clock is an hour ahead still gets every tick", async () => {
  vi.setSystemTime(Date.now() + 3_600_000);
  await play();
  await pass(15);
  expect(ticks).toEqual(everyTick());
});

test("a certified outcome that we cannot read makes us outdated for good, and blames nobody", async () => {
  await play();
  script.outcome = Uint8Array.of(200);
  const waiting = [client.act(HELLO), client.next()].map((promise) => promise.then(String, String));
  await pass(10);
  for (const ending of waiting) expect(await ending).toContain("outdated");
  await expect(client.act(HELLO)).rejects.toThrow("outdated");
  expect([healths, ticks, client.health]).toEqual([["live", "outdated"], [START], "outdated"]);
  expect(script.world.gateways.all()).toHaveLength(4);
});

test("with a clock that is set an hour back, ticks from history are still taken", async () => {
  await play();
  vi.setSystemTime(Date.now() - 3_600_000);
  for (const witness of script.witnesses) witness.is = "dead";
  await pass(20);
  for (const witness of script.witnesses) witness.is = "bare";
  await pass(10);
  expect(ticks.at(-1)).toBeGreaterThanOrEqual(START + 20);
  expect(ticks.at(-1)).toBeLessThanOrEqual(script.newest - 5);
});

test("with slow clocks, ticks from history are taken once a newer certificate proves their age", async () => {
  await play();
  // The device sleeps, and its clocks stand still. It is then too little behind to skip.
  for (const witness of script.witnesses) witness.is = "dead";
  script.serve();
  for (let i = 0; i < 9; i++) script.certify();
  for (const witness of script.witnesses) witness.is = "forgetful";
  await pass(30);
  expect([ticks, client.tick!.things?.length]).toEqual([everyTick(), 1]);
});

test("closing rejects what is pending", async () => {
  await play();
  const pending = client.act(HELLO);
  client.close();
  await expect(pending).rejects.toThrow("closed");
});

/** Plays with witnesses at these round trips, and returns a list of those that become the client's own. */
async function playAt(roundTripsMs: number[]): Promise<number[]> {
  script.witnesses.forEach((witness, id) => (witness.pongMs = roundTripsMs[id]!));
  await play();
  const owns: number[] = [];
  client.on("connected", ({ url }) => owns.push(Number(url.at(-1))));
  return owns;
}

test("a client at a near witness opens no other connection", async () => {
  const owns = await playAt([55, 5, 5, 5]);
  await pass(12);
  expect([owns, script.connects]).toEqual([[], 1]);
});

test("a client moves to the first witness that is near, and loses no tick or action on the way", async () => {
  const owns = await playAt([200, 190, 50, 5]);
  const actions = [];
  for (let tick = 0; tick < 12; tick++) {
    actions.push(act());
    await pass(1);
  }
  expect([owns, script.connects]).toEqual([[2], 3]);
  expect(ticks).toEqual(everyTick());
  expect(actions.map(({ fate }) => fate?.type)).toEqual(Array(12).fill("applied"));
});

test("a witness that guesses at a ping, or is near and has no new ticks, draws nobody", async () => {
  script.witnesses[1]!.guesses = true;
  script.witnesses[2]!.stuckAt = START;
  const owns = await playAt([200, 300, 5, 100]);
  await pass(20);
  // The own, three probes, and the nearest true one again.
  expect([owns, script.connects]).toEqual([[3], 5]);
});

test("a client fails over to the next nearest, and the near witness that it left does not win it back", async () => {
  const owns = await playAt([250, 240, 150, 70]);
  await pass(15);
  expect(owns).toEqual([3]);
  script.witnesses[3]!.is = "censoring";
  const action = act();
  await pass(40);
  expect(owns).toEqual([3, 2]);
  expect(action.fate?.type).toBe("applied");
});

test("a search ends after 8 probes, and each departure allows a new one after twice the rest", async () => {
  await play();
  const choice = new Choice([...Array(64).keys()]);
  for (const restTicks of [8, 16, 32]) {
    const own = choice.next()!;
    let [probes, ticks] = [0, 1];
    for (let url; (url = choice.worthProbing(own, 200)); probes++) choice.handleProbe(url);
    choice.handleDeparture(own);
    while (!choice.handleTimelyTick()) ticks++;
    expect([probes, ticks]).toEqual([8, restTicks]);
  }
});

test("a witness that hides a hand-over is left at its first tick, and the newcomer's address is learned", async () => {
  const handovers = [handover(START + 4, "http://newcomer")];
  for (const witness of script.witnesses.slice(1)) witness.handovers = handovers;
  await play();
  await pass(3);
  expect([client.url, client.founding.committees.length]).toEqual(["http://w0", 1]);
  script.epoch = 1;
  await pass(3);
  expect(ticks).toEqual([0, 1, 2, 3, 4, 5, 6].map((count) => START + count));
  expect(script.world.gateways.all()).toEqual(["http://w1", "http://w2", "http://w3", "http://newcomer"]);
});

test.each([
  ["a rival hand-over", START + 100],
  ["a hand-over that had retired the signers of ticks already shown", null],
])("after %s the client stops and says so", async (_, firstTick) => {
  script.witnesses[0]!.handovers = firstTick ? [handover(firstTick, "http://newcomer")] : [];
  await play();
  await pass(2);
  script.witnesses[0]!.handovers = [handover(firstTick ?? START + 1, "http://impostor")];
  await pass(10);
  expect([ticks.at(-1), healths.at(-1), script.links.size]).toEqual([START + 2, "two_chains", 0]);
  await expect(client.act(HELLO)).rejects.toThrow("two different chains");
});

test("a client that starts in a halt, when no witness is ready, reports the halt and goes on after it", async () => {
  for (const witness of script.witnesses) witness.is = "unsure";
  await play();
  await pass(50, { isHalted: true });
  expect(healths).toEqual(["halted"]);
  for (const witness of script.witnesses) witness.is = "dead";
  await pass(20, { isHalted: true });
  expect(client.health).toBe("unreachable");
  for (const witness of script.witnesses) witness.is = "honest";
  while (script.newest < START + 70) script.certify();
  await pass(10);
  expect(client.health).toBe("live");
});

test("rejoin does not take a lapsed id's new holder for the old, though it added the old key", async () => {
  script.changes = { has_earned: false };
  await play();
  act();
  await pass(3);
  const own = client.me.keys[0]!;
  client.close();
  await pass(101);
  const unused = { highest: 0n, used: "00".repeat(64) };
  // With a second live key, the citizen would be refused as a squatter's, lapse or not.
  const revoked = { ...own, public: new Key().public, revoked_at: script.newest };
  script.changes = { keys: [revoked, { ...own, window: unused }] };
  script.changes.allowance = { spent: 2, at: script.newest };
  await pass(2);
  const rejoining = script.world.rejoin(0, KEY, { connect: script.connect }).catch(() => null);
  await pass(20);
  const heir = await rejoining;
  heir?.close();
  expect(heir).toBe(null);
});

/** The record of a citizen who has earned nothing, and whose first key has just acted. Ours is its second. */
function actWithAnotherKey(used = "00".repeat(64)): void {
  const entry = (key: Key, used: string) => ({
    public: key.public,
    owner: true,
    revoked_at: null,
    window: { highest: 0n, used },
  });
  const keys = [entry(new Key(), "01".padEnd(128, "0")), entry(KEY, used)];
  script.changes = { has_earned: false, allowance: { spent: 1, at: script.newest + 1 }, keys };
}

test("a key that never acted is taken while its citizen cannot have lapsed, and a running client notices a new holder", async () => {
  actWithAnotherKey();
  await pass(1);
  const rejoining = script.world.rejoin(0, KEY, { connect: script.connect, safeUntil: START + 1 });
  await pass(2);
  client = await rejoining;
  await pass(101);
  expect(client.tick!.me?.name).toBe("Ada");
  actWithAnotherKey();
  await pass(1);
  expect(client.tick!.me).toBeNull();
  await expect(client.act(HELLO)).rejects.toThrow("lapsed");
});

test("no action is signed that a witness could hold back until it has taken the lapsed id", async () => {
  actWithAnotherKey("01".padEnd(128, "0"));
  await pass(1);
  await play();
  await pass(90);
  act();
  expect(script.waiting.splice(0).map(({ expiry }) => expiry)).toEqual([START + 101]);
  for (const witness of script.witnesses) witness.is = "censoring";
  await pass(10);
  await expect(client.act(HELLO)).rejects.toThrow("lapsed");
});

test.each(["00", "01"])(
  "rejoin refuses a citizen that a stranger made with our key, whose numbers are %s",
  async (used) => {
    actWithAnotherKey(used.padEnd(128, "0"));
    script.changes.allowance = { spent: 1, at: 5 };
    await pass(1);
    await play();
    const rejoining = script.world.rejoin(0, KEY, { connect: script.connect }).then((it) => it.close(), String);
    await pass(2);
    expect(await rejoining).toContain("may not act");
  },
);

test("rejoin does not return at an old tick, though every witness gives one", async () => {
  for (const witness of script.witnesses) witness.stuckAt = START;
  await pass(30);
  const rejoining = script.world.rejoin(0, KEY, { connect: script.connect }).then((it) => (client = it).tick!.tick);
  await catchUpAfter(12);
  await pass(4);
  expect(await rejoining).toBeGreaterThan(START + 30);
});

test("a proof of the present needs a quorum's word on our own challenge, from a committee in office", async () => {
  await play();
  const [ours, other] = ["01".repeat(32), "02".repeat(32)];
  const [founding, proof] = [script.world.founding, presentProof(ours, START + 9)];
  expect(verifyPresent(founding, ours, proof)).toBe(START + 9);
  const lowered = { ...proof, answers: proof.answers.map((answer) => ({ ...answer, signed: 5 })) };
  for (const lie of [lowered, presentProof(other, 5), presentProof(ours, 5, [0, 1]), presentProof(ours, 5, [0, 1, 1])])
    expect(() => verifyPresent(founding, ours, lie)).toThrow("the proof");
  founding.learn(handover(START + 10, ""));
  expect(() => verifyPresent(founding, ours, proof)).toThrow("handed over");
});

test("an action is not signed anew behind one that was called later", async () => {
  // With a proof of the present, the first action would not expire.
  vi.stubGlobal("fetch", async () => new Response());
  await lagFarBehind();
  const first = act(40);
  for (let i = 0; i < 12; i++) {
    for (const witness of script.witnesses) witness.stuckAt++;
    await pass(1);
  }
  client.on("skipped", () => act(30));
  await catchUpAfter(0);
  await pass(4);
  expect([first.fate?.type, script.applied.length]).toEqual(["expired", 1]);
});

test("a witness that is cut off is not taken for a halted world though our budget is spent", async () => {
  await play();
  const own = () => script.witnesses.find(({ url }) => url === client.url)!;
  for (let i = 0; i < 3; i++) {
    const dying = own();
    dying.is = "dead";
    await pass(2);
    dying.is = "honest";
  }
  own().stuckAt = script.newest;
  await pass(20);
  expect([healths.includes("halted"), client.health]).toEqual([false, "live"]);
});

/** Makes the first gateways relays of one witness, and has the client try them in this order. */
function asRelays(count: number): ScriptedWorld["witnesses"] {
  vi.spyOn(Math, "random").mockReturnValue(0.5);
  vi.stubGlobal("fetch", async (url: string, question: { body: Uint8Array }) => {
    const place = script.witnesses.findIndex((witness) => url === `${witness.url}/v1/status`);
    return place < 0 ? script.fetch(url, question) : Response.json({ witness: Math.max(place, count - 1) });
  });
  return script.witnesses.slice(0, count);
}

test("the relays of a dead witness are no halted world to a waiter, but those of two are", async () => {
  for (const witness of script.witnesses) witness.is = "full";
  const relays = asRelays(2);
  await play();
  await pass(5);
  for (const relay of relays) relay.is = "unsure";
  for (const witness of script.witnesses.slice(2)) witness.is = "silent";
  await pass(100);
  expect(healths).not.toContain("halted");
  for (const witness of script.witnesses) witness.is = "unsure";
  await pass(200, { isHalted: true });
  expect(client.health).toBe("halted");
});

test("nor are the relays of a witness that is cut off", async () => {
  const relays = asRelays(4);
  for (const id of [4, 5, 6]) script.witnesses.push({ ...relays[0]!, url: `http://w${id}`, is: "silent" });
  script.world.gateways.add(script.witnesses.map(({ url }) => url));
  await play();
  await pass(3);
  for (const relay of relays) relay.stuckAt = script.newest;
  await pass(14);
  for (const witness of script.witnesses) witness.is = "honest";
  await pass(30);
  expect([healths.includes("halted"), client.health]).toEqual([false, "live"]);
});

test("many runs on one key draw different numbers, and a key's numbers do not run out", async () => {
  await play();
  // Leaps of 24 bits would give about 75 pairs.
  expect(new Set(Array.from({ length: 50_000 }, () => leapFrom(7n))).size).toBeGreaterThan(49_995);
  expect(leapFrom(2n ** 64n - 2n ** 20n)).toBeLessThan(2n ** 64n);
});

test("what cannot be followed is refused at once, and another game before a citizen is made", async () => {
  await play();
  const { connect, connects } = script;
  expect(() => script.world.play(5, { connect })).toThrow("no citizen's");
  expect(() => script.world.watch({ x: 1, y: 0 }, { connect })).toThrow("off the map");
  const world = { ...FOUNDING.record.world, citizen_slots: 9 };
  const marches = new World(new Founding({ ...FOUNDING.record, world, game: "marches" }), ["http://w0"]);
  await expect(marches.join("Ada", { connect })).rejects.toThrow('plays the game "marches"');
  expect(script.connects).toBe(connects);
});

/** How a join ends at four doors, of which each gives this answer to all. */
async function joinAt(answers: (Reason | "dead")[]): Promise<unknown> {
  const record = { ...FOUNDING.record, world: { ...FOUNDING.record.world, citizens: 0 } };
  vi.spyOn(script.world.founding, "record", "get").mockReturnValue(record);
  script.isVacant = true;
  await pass(1);
  answers.forEach((it, place) => Object.assign(script.witnesses[place]!, it === "dead" ? { is: it } : { refusal: it }));
  const play = script.world.play.bind(script.world);
  script.world.play = (...args) => (client = play(...args));
  let ending: unknown;
  script.world.join("Ada", { connect: script.connect }).catch((error) => (ending = error));
  while (!ending) await pass(1);
  return ending;
}

test.each(["join_elsewhere", "unauthorised"] as const)(
  "one door's %s is not taken for the word of those that were not reached",
  async (reason) => {
    expect(await joinAt([reason, "dead", "dead", "dead"])).toEqual(new Error("The join expired: try again."));
  },
);

test("followers do not speak for the witnesses", async () => {
  vi.stubGlobal("fetch", (url: string, question: { body: Uint8Array }) =>
    url.endsWith("/status") ? Response.json({ witness: null }) : script.fetch(url, question),
  );
  const ending = await joinAt(["join_elsewhere", "join_elsewhere", "join_elsewhere", "dead"]);
  expect(ending).toEqual(new Error("The join expired: try again."));
});

test("one door cannot make the others' refusals pass for the game's", async () => {
  const ending = await joinAt(["unauthorised", "join_elsewhere", "join_elsewhere", "join_elsewhere"]);
  expect(String(ending)).toContain("no more newcomers from your network");
});

test("beside a dead door, the game's refusal is reported when the first join has expired", async () => {
  expect(await joinAt(["unauthorised", "dead", "unauthorised", "unauthorised"])).toBeInstanceOf(JoinRefused);
  expect(script.newest).toBeLessThan(START + 45);
});

test("all of several actions apply that were signed far behind, before any proof of the present", async () => {
  vi.stubGlobal("fetch", async () => new Response());
  await lagFarBehind();
  const actions = [act(40), act(40)];
  await catchUpAfter(12);
  await pass(4);
  expect(actions.map(({ fate }) => fate?.type)).toEqual(["applied", "applied"]);
});

test("they are signed anew in the order of their calls, and one whose life is over holds up none", async () => {
  vi.stubGlobal("fetch", async () => new Response());
  await lagFarBehind();
  const actions = [42, 40, 14, 41].map(act);
  await catchUpAfter(12);
  await pass(4);
  expect(actions.map(({ fate }) => fate?.type)).toEqual(["applied", "applied", "expired", "applied"]);
  const applied = script.applied.sort((one, other) => Number(one.sequence - other.sequence));
  expect(applied.map(({ expiry }) => expiry - START - 100)).toEqual([42, 40, 41]);
});

test("closing ends the wait of an expired action for the fate of a later one", async () => {
  vi.stubGlobal("fetch", async () => new Response());
  await lagFarBehind();
  for (const witness of script.witnesses) witness.is = "censoring";
  const first = act(40);
  client.on("skipped", () => act(30));
  await catchUpAfter(12);
  expect(first.fate).toBeUndefined();
  client.close();
  await pass(1);
  expect(first.fate?.type).toBe("expired");
});

// journal/bugs/A12-a-gap-hides-receipts.md
test("a far client keeps its honest witness while it searches a long gap", async () => {
  await play();
  script.recallMs = 400;
  script.changes = { allowance: { spent: 0, at: START + 270 } };
  for (let i = 0; i < 270; i++) script.certify();
  vi.setSystemTime(Date.now() + 270 * 600);
  const reasons: string[] = [];
  client.on("left", ({ why }) => reasons.push(why));
  script.serve();
  await pass(40);
  expect(reasons).toEqual([]);
});

test("a client that wakes skips the old ticks that wait in its socket", async () => {
  await play();
  vi.setSystemTime(Date.now() + 60 * 600);
  // The gateway wrote each as it came, and so saw no reason to skip.
  for (let i = 0; i < 60; i++) {
    script.certify();
    script.serve();
  }
  await pass(3);
  expect(ticks.length).toBeLessThan(45);
  const action = act();
  await pass(3);
  expect([client.health, action.fate?.type]).toEqual(["live", "applied"]);
});
