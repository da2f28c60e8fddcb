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

async function pass(ticks: number): Promise<void> {
  for (let i = 0; i < ticks; i++) {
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
