// Which lines the chat folds, for scripts of several kinds.

import { expect, test } from "vitest";
import type { Thing } from "../src/client/index.ts";
import { Floods, type Line } from "../src/page/floods.ts";
import type { Game } from "../src/page/game.ts";
import { Hearing } from "../src/page/hearing.ts";

const [ME, FRIEND, SPAMMERS] = [1, 2, 100];

type Script = (tick: number) => [id: number, text: string][];

/** `count` citizens, each with a new text in every so many ticks. */
const crowd =
  (count: number, everyTicks: number, from = 50): Script =>
  (tick) =>
    Array.from({ length: tick < from ? 0 : count }, (_, at) => at)
      .filter((at) => (tick + at) % everyTicks === 0)
      .map((at) => [SPAMMERS + at, `Scam number ${at} of tick ${tick}`]);

/** Two people take turns, with a line in every 10 ticks. */
const talk: Script = (tick) => (tick % 10 ? [] : [[tick % 20 ? ME : FRIEND, `As I said in tick ${tick}`]]);

function run(scripts: Script[], trusted = [ME], ticks = 300) {
  const floods = new Floods(
    (id) => trusted.includes(id),
    () => false,
  );
  const [said, seen] = [[] as Line[], new Set<Line>()];
  for (let at = 0; at < ticks; at++) {
    const lines = scripts.flatMap((script) => script(at)).map(([id, text]) => ({ id, at, name: "Ada", text }));
    said.push(...lines);
    floods.hear(at, lines);
    floods.shown.forEach((line) => seen.add(line));
  }
  const isSpam = ({ id }: Line) => id >= SPAMMERS;
  return {
    floods,
    lost: said.filter((line) => !isSpam(line) && !floods.shown.includes(line)).length,
    spamKept: floods.shown.filter(isSpam).length,
    spamEverSeen: [...seen].filter(isSpam).length,
  };
}

test("a lively room of six is not folded, nor are its greetings or a quick run of lines", () => {
  const greetings: Script = (tick) => (tick < 6 ? [[10 + tick, "Hello!"]] : []);
  const runOn: Script = (tick) => (tick >= 100 && tick < 106 ? [[20, `And another thing, number ${tick}`]] : []);
  const room: Script = (tick) => (tick % 2 ? [] : [[10 + ((tick / 2) % 6), `What about stone ${tick}?`]]);
  const { floods, lost } = run([greetings, runOn, room]);
  expect([lost, floods.report]).toEqual([0, []]);
});

test.each<[string, Script, number, number]>([
  ["30 citizens in every tick", crowd(30, 1), 0, 0],
  ["one citizen in every tick", crowd(1, 1), 0, 7],
  ["one citizen in every third tick", crowd(1, 3), 0, 13],
  ["30 citizens at a person's pace", crowd(30, 6), 0, 10],
  ["1,000 citizens with a line a minute", crowd(1_000, 100), 0, 10],
  [
    "one text in many spellings",
    (tick) => (tick % 4 ? [] : [[SPAMMERS + tick, `Frée COINS${"!".repeat(tick)} here`]]),
    2,
    2,
  ],
])("%s cannot push a line of a conversation out", (_, script, kept, everSeen) => {
  const { lost, spamKept, spamEverSeen } = run([talk, script]);
  expect([lost, spamKept]).toEqual([0, kept]);
  expect(spamEverSeen).toBeLessThanOrEqual(everSeen);
});

test.each([42, 49, 51])(
  "a first line in tick %i, near the start of a flood, is shown once the flooders are known",
  (at) => {
    expect(run([crowd(30, 1), (tick) => (tick === at ? [[FRIEND, "Is anybody here?"]] : [])]).lost).toBe(0);
  },
);

test("the end of a din stays folded", () => {
  expect(run([(tick) => (tick < 80 ? crowd(30, 6)(tick) : [])]).spamKept).toBe(0);
});

test("those who have been muted since they spoke fold nobody", () => {
  let isListKnown = false;
  const floods = new Floods(
    () => false,
    (id) => isListKnown && id >= SPAMMERS,
  );
  floods.hear(
    50,
    crowd(30, 1)(50).map(([id, text]) => ({ id, at: 50, name: "Ada", text })),
  );
  isListKnown = true;
  const line = { id: FRIEND, at: 51, name: "Ada", text: "Quiet at last" };
  floods.hear(51, [line]);
  expect(floods.shown).toContain(line);
});

test("copying a line does not fold the original", () => {
  const parrots: Script = (tick) =>
    talk(tick - 1).flatMap(([, text]) => [0, 1, 2].map((at): [number, string] => [SPAMMERS + at, text]));
  expect(run([talk, parrots]).lost).toBe(0);
});

test("a crowd that was heard before its din folds all who are not trusted", () => {
  const warmUp: Script = (tick) => (tick < 30 ? [[SPAMMERS + tick, "Hi"]] : []);
  const scripts = [talk, warmUp, crowd(30, 6)];
  expect(run(scripts).lost).toBeGreaterThan(0);
  expect(run(scripts, [ME, FRIEND])).toMatchObject({ lost: 0, spamKept: 30 });
});

test("a flooder is heard again once it has rested, and is then no longer reported", () => {
  const burst: Script = (tick) => (tick < 20 || tick === 60 ? [[SPAMMERS, `Line ${tick}`]] : []);
  const { floods } = run([burst], [ME], 61);
  expect([floods.shown.map(({ text }) => text), floods.report[0]!.count]).toEqual([["Line 60"], 20]);
  expect(run([burst]).floods.report).toEqual([]);
});

test("a talk that is no din does not become one because a page hears its last seconds at once", () => {
  const hearing = new Hearing({ saved: { muted: [] }, society: { isListed() {}, isFriend() {} } } as unknown as Game);
  const speakers = Array.from({ length: 13 }, (_, id) => ({
    type: "citizen",
    id,
    name: `${id}`,
    speech: { at: 100 - id, text: `Line ${id}` },
  }));
  hearing.handleThings(100, speakers as Thing[], new Map());
  expect(hearing.lines.map(({ id }) => id)).toEqual(speakers.map(({ id }) => id).reverse());
});
