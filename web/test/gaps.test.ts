// What the records around a gap prove, and what they do not. crates/gateway/tests/liars.rs tells the same stories.

import { expect, test } from "vitest";
import { toHex } from "../src/client/borsh.ts";
import { Gaps } from "../src/client/gaps.ts";
import { FOUNDING, KEY } from "./scripted.ts";

const GAP = { from: 1_000, through: 1_149 };
const ACTION = KEY.sign(FOUNDING.id, { citizen: 0, sequence: 1n, expiry: 1_019, verb: new Uint8Array() }).body;

const numbered = (sequence: number) => ({ key: KEY.public, sequence: BigInt(sequence) });

function keysAfter(...sequences: number[]) {
  const [used, highest] = [new Uint8Array(64), Math.max(...sequences)];
  for (const it of sequences) if (highest - it < 512) used[(it % 512) >> 3]! |= 1 << (it & 7);
  const window = { highest: BigInt(highest), used: toHex(used) };
  return [{ public: KEY.public, owner: true, revoked_at: null, window }];
}

/** As it is put to a witness that knows no search. */
function recall(gaps: Gaps) {
  const asked = gaps.question();
  return asked?.everyTick ? { from: asked.from, through: asked.from } : asked;
}

/** `truth` has the number that was used in each tick. Returns the ticks that were news. */
function search(gaps: Gaps, truth: Record<number, number>, isHiding: boolean): number[] {
  const news = [];
  for (let asked; (asked = recall(gaps));) {
    let tick = isHiding ? asked.through : asked.from;
    while (tick < asked.through && !(tick in truth)) tick++;
    if (gaps.handleAnswer(asked.from, tick, tick in truth ? [numbered(truth[tick]!)] : [])) news.push(tick);
  }
  return news.toSorted();
}

test.each([false, true])("a key that was forgotten and counts from zero hides no receipt (hiding: %s)", (isHiding) => {
  for (const [again, shown] of [[{ 1_140: 0 }], [{ 1_140: 0, 1_149: 1 }], [{ 1_140: 0 }, 1]] as const) {
    const [gaps, later] = [new Gaps(), shown ? [shown] : []];
    const actedAt = Math.max(...Object.keys(again).map(Number));
    const after = { keys: keysAfter(...Object.values(again), ...later), actedAt };
    gaps.open(GAP, keysAfter(0), after, later.map(numbered), [ACTION]);
    expect(gaps.mayHold(ACTION)).toBe(true);
    expect(search(gaps, { 1_001: 1, ...again }, isHiding)).toEqual([1_001, ...Object.keys(again).map(Number)]);
  }
});

test.each([false, true])("a number that slid out of the window hides no receipt (hiding: %s)", (isHiding) => {
  const gaps = new Gaps();
  gaps.open(GAP, keysAfter(0), { keys: keysAfter(0, 1, 1_000), actedAt: 1_005 }, [], []);
  expect(search(gaps, { 1_002: 1, 1_005: 1_000 }, isHiding)).toEqual([1_002, 1_005]);
});

test("nor does one that was left unused before the gap", () => {
  const gaps = new Gaps();
  gaps.open(GAP, keysAfter(0, 2), { keys: keysAfter(0, 1, 2, 514), actedAt: 1_005 }, [], []);
  // The witness points straight at the one receipt that the windows list, past number 1 in tick 1,002.
  gaps.handleAnswer(gaps.question()!.from, 1_005, [numbered(514)]);
  expect(search(gaps, { 1_002: 1, 1_005: 514 }, false)).toEqual([1_002]);
});

test("another key's receipt is found in a gap of over 256 ticks", () => {
  const gaps = new Gaps();
  gaps.open({ from: 1_000, through: 1_299 }, keysAfter(0), { keys: keysAfter(0, 1), actedAt: 1_005 }, [], []);
  expect(search(gaps, { 1_005: 1 }, false)).toEqual([1_005]);
});

test("the search of a long gap ends at the last action, and waits for the fate of a later action", () => {
  const gaps = new Gaps();
  gaps.open({ from: 100, through: 899 }, keysAfter(0), { keys: keysAfter(0, 2), actedAt: 700 }, [], []);
  gaps.open(GAP, keysAfter(0, 2), { keys: keysAfter(0, 1, 2), actedAt: 1_005 }, [], [ACTION]);
  expect(gaps.question()!.from).toBe(GAP.from);
  expect(search(gaps, { 700: 2, 701: 9, 1_005: 1 }, true)).toEqual([1_005, 700]);
});

test("after a long halt, an action that did not apply needs no old tick", () => {
  const gaps = new Gaps();
  gaps.open(GAP, keysAfter(0), { keys: keysAfter(0), actedAt: 990 }, [], [ACTION]);
  expect(gaps.question()).toBeNull();
});

/** What is asked of an honest witness, if no tick has a receipt. */
function questions(gaps: Gaps): string[] {
  const all = [];
  for (let asked; (asked = recall(gaps)); all.push(`${asked.from}-${asked.through}`))
    gaps.handleAnswer(asked.from, asked.through, []);
  return all;
}

const expiring = (expiry: number) => ({ ...ACTION, sequence: BigInt(expiry), expiry });

test("actions of many expiries share one walk through a gap", () => {
  const [gaps, pending] = [new Gaps(), Array.from({ length: 100 }, (_, at) => expiring(at + 1))];
  gaps.open({ from: 1, through: 100 }, [], null, [], pending);
  expect(questions(gaps).length).toBeLessThanOrEqual(200);
});

test("a later gap holds up no second pass", () => {
  const gaps = new Gaps();
  gaps.open({ from: 1, through: 18 }, [], null, [], [expiring(2)]);
  gaps.open({ from: 20, through: 38 }, [], null, [], [expiring(21)]);
  expect(questions(gaps)).toEqual(["1-2", "1-1", "2-2", "20-21", "20-20", "21-21"]);
});
