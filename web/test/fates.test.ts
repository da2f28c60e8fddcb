// Every open action has its fate within 10 s of when an honest gateway can be reached, whatever the stream lacks.
// crates/gateway/tests/fates.rs tells the same stories.

import { afterEach, beforeEach, expect, test, vi } from "vitest";
import type { Client } from "../src/client/index.ts";
import { FOUNDING, KEY, ScriptedWorld, type Witness } from "./scripted.ts";
import { serveFromFetch } from "./wire.ts";

serveFromFetch();

const [START, LIMIT_TICKS] = [1_000, 16];

let script: ScriptedWorld;
let client: Client;
let fates: [string, number][];

/** The first action applies and the second is swallowed. The client hears of neither, and then loses its connection. */
beforeEach(async () => {
  vi.useFakeTimers({ now: FOUNDING.boundaryMs(START) + 100 });
  [script, fates] = [new ScriptedWorld(START - 1), []];
  script.certify();
  vi.stubGlobal("fetch", script.fetch);
  client = script.world.play(0, { key: KEY, connect: script.connect });
  await vi.advanceTimersByTimeAsync(200);
  for (const is of ["honest", "censoring"] as const) {
    script.witnesses[0]!.is = is;
    client.act({ type: "say", text: is }).then(
      ({ type, tick }) => fates.push([type, tick - START]),
      () => {},
    );
    await vi.advanceTimersByTimeAsync(0);
  }
  script.changes = { name: "Ada, later" };
  script.recallMs = 300;
});

afterEach(() => {
  client.close();
  expect(script.links.size).toBe(0);
  vi.restoreAllMocks();
  vi.useRealTimers();
});

async function comeBack(awayTicks: number, ...changes: Partial<Witness>[]): Promise<void> {
  for (let i = 0; i < awayTicks; i++) script.certify();
  vi.setSystemTime(Date.now() + awayTicks * 600);
  script.witnesses[0]!.is = "dead";
  script.serve();
  script.witnesses.forEach((witness, at) => Object.assign(witness, { is: "honest" }, changes[at] ?? changes.at(-1)));
  await pass(LIMIT_TICKS);
}

async function pass(ticks: number, each = () => {}): Promise<void> {
  for (let i = 0; i < ticks; i++) {
    each();
    await vi.advanceTimersByTimeAsync(600);
    script.certify();
    script.serve();
  }
}

const BOTH = [
  ["applied", 1],
  ["expired", 20],
];

test.each<[string, ...Partial<Witness>[]]>([
  ["on a stream that gets no tick", { starves: true }],
  ["in line", { is: "full" }],
  ["in line at a gateway of 0.2.0", { is: "full" }, { is: "full", isOld: true }, { is: "full" }],
  ["in line at a gateway that stands still", { is: "full" }, { is: "full", stuckAt: START }, { is: "full" }],
])("fates and the record come %s", async (_, ...changes) => {
  await comeBack(50, ...changes);
  expect(fates.toSorted()).toEqual(BOTH);
  expect([client.tick!.tick, client.me.name]).toEqual([START, "Ada, later"]);
});

test.each<Partial<Witness>>([{ is: "silent" }, { stuckAt: START }])(
  "a full gateway gives the fates that the own one does not (%o)",
  async (own) => {
    script.witnesses.forEach((witness, at) => Object.assign(witness, at === 0 ? own : { is: "full" }));
    await pass(LIMIT_TICKS);
    expect([fates, client.url]).toEqual([[["applied", 1]], "http://w0"]);
  },
);

test.each([false, true])("fates come in time though the witness answers no question (starved: %s)", async (starves) => {
  await comeBack(50, { is: "full" }, { isDeaf: true, starves }, { is: "full" });
  expect(fates.toSorted()).toEqual(BOTH);
});

test("an answer that comes after a side link has given it is no lie", async () => {
  await comeBack(50, { is: "full" }, { answerMs: 18_000 }, { is: "full" });
  script.witnesses[1]!.is = "silent";
  await pass(LIMIT_TICKS);
  expect([fates.toSorted(), script.world.gateways.all().length]).toEqual([BOTH, 4]);
});

test.each(["full", "honest"] as const)("a gateway that is true but ever older holds no fate back (%s)", async (is) => {
  script.witnesses[0]!.is = is === "full" ? "dead" : is;
  script.serve();
  script.witnesses.forEach((witness) => (witness.is = "full"));
  const slow = script.witnesses.slice(0, is === "full" ? 3 : 1);
  let count = 0;
  await pass(20 + LIMIT_TICKS, () => {
    const stuckAt = START + 1 + Math.floor(count++ / 4);
    slow.forEach((witness) => Object.assign(witness, { is, stuckAt }));
  });
  expect(fates.toSorted()).toEqual(BOTH);
});

test("a fate that waits for its record gets it in line", async () => {
  const own = script.witnesses[0]!;
  script.witnesses.forEach((witness) => (witness.is = witness === own ? "honest" : "full"));
  await pass(25);
  Object.assign(own, { trails: true, isDeaf: true });
  const [hasReceipt, fate] = [vi.fn(), vi.fn()];
  client.on("tick", ({ outcomes }) => outcomes.length > 0 && hasReceipt());
  client.act({ type: "say", text: "again" }).then(fate, () => {});
  for (let i = 0; i < 20 && hasReceipt.mock.calls.length === 0; i++) await pass(1);
  expect([hasReceipt.mock.calls.length, fate.mock.calls.length]).toEqual([1, 0]);
  await comeBack(0, { is: "full" });
  expect(fate).toHaveBeenCalledWith(expect.objectContaining({ type: "applied" }));
});

test("a far client has its fates in time though each tick of their lives must be proved", async () => {
  script.changes = { allowance: { spent: 0, at: START + 120 } };
  script.recallMs = 600;
  await comeBack(120, {});
  expect(fates.toSorted()).toEqual(BOTH);
});

test("a false tick in a search convicts its gateway", async () => {
  await comeBack(50, { is: "full", forges: START + 1 });
  expect(fates).toEqual([["expired", 20]]);
  expect(script.world.gateways.all().length).toBeLessThan(4);
});
