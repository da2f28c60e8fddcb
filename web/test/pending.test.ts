import { expect, test } from "vitest";
import { Patience } from "../src/client/patience.ts";
import { Pending, type Entry } from "../src/client/pending.ts";

const entry = (id: string, now: number) =>
  ({ id, action: { id }, isUrgent: false, giveUpAt: now + 12_000 }) as unknown as Entry;

test("a witness that refuses one action slowly is blamed in time, however many others it delivers", () => {
  const pending = new Pending(600);
  pending.add(entry("forbidden", 0), true, 0);
  const blamed = [];
  for (let tick = 1; tick <= 7; tick++) {
    const now = tick * 600;
    pending.add(entry(`${tick}`, now - 500), true, now - 500);
    if (tick % 4 === 0) pending.handleRefusal("forbidden", "not_ready", now - 100);
    pending.remove(`${tick}`, false);
    if (pending.handleTick(now, 600, 400)) blamed.push(tick);
    pending.release(now, () => true);
  }
  expect(blamed).toEqual([7]);
});

/** One action a tick, each of which misses as many ticks as `misses` says. Returns the ticks that blamed. */
function blames(count: number, misses: (tick: number) => number): number[] {
  const pending = new Pending(600);
  const blamed = [];
  for (let tick = 1; tick <= count; tick++) {
    const now = tick * 600;
    pending.add(entry(`${tick}`, now - 800), true, now - 800);
    for (const { id } of pending.all()) if (tick >= Number(id) + misses(Number(id))) pending.remove(id, false);
    if (pending.handleTick(now, 600, 400)) blamed.push(tick);
  }
  return blamed;
}

test("one miss is never blamed, and a sudden second one is", () => {
  expect(blames(100, (tick) => Number(tick % 30 < 3))).toEqual([]);
  expect(blames(100, () => 1)).toEqual([]);
  expect(blames(12, (tick) => (tick < 10 ? 0 : 3))).toEqual([11]);
});

test("a witness that slows down by degrees is borne for a while, and then blamed", () => {
  expect(blames(60, (tick) => Math.min(3, Math.floor(tick / 5)))[0]).toBe(43);
});

test("a late receipt counts as a late tick, so a player who acts seldom leaves as soon as a busy one", () => {
  const patience = new Patience();
  const blamed = Array.from({ length: 80 }, (_, tick) => {
    if (tick % 2 === 0) patience.handleMiss(2);
    else patience.handleReceipt(2);
    return patience.handleTick(false);
  });
  expect(blamed.indexOf("overloaded")).toBe(32);
});

test("a rush of ticks uses up no slack", () => {
  const patience = new Patience();
  for (let tick = 0; tick < 16; tick++) expect(patience.handleTick(true)).toBeNull();
  patience.handleMiss(2);
  expect(patience.handleTick(false)).toBeNull();
});

test("an action that is refused again and again is sent and blamed in every tick of its second half of life", () => {
  const pending = new Pending(600);
  pending.add(entry("refused", 0), true, 0);
  const [blamed, sent] = [[] as number[], [] as number[]];
  for (let tick = 1; tick < 20; tick++) {
    pending.handleRefusal("refused", "busy", tick * 600 - 100);
    if (pending.handleTick(tick * 600, 600, 400)) blamed.push(tick);
    if (pending.release(tick * 600, () => true).length > 0) sent.push(tick);
  }
  const secondHalf = [11, 12, 13, 14, 15, 16, 17, 18, 19];
  expect([blamed, sent].map((ticks) => ticks.filter((tick) => tick > 10))).toEqual([secondHalf, secondHalf]);
});

test("a spent allowance holds actions until the next tick, and does not lower the rate", () => {
  const pending = new Pending(600);
  for (let id = 0; id < 10; id++) pending.add(entry(`${id}`, 600), true, 600);
  for (const now of [600, 1_200, 1_800]) {
    for (const { id } of pending.all()) pending.handleRefusal(id, "over_allowance", now);
    expect(pending.release(now, () => true)).toHaveLength(0);
    pending.handleTick(now + 600, 600, 400);
    expect(pending.release(now + 600, () => true)).toHaveLength(4);
  }
});

/** After a stall, a tick has `receipts` and lacks one action. Later ones apply. Returns the ticks that resend that one. */
function resends(receipts: number): number[] {
  const pending = new Pending(600);
  pending.add(entry("dropped", 0), true, 0);
  const ticks = [];
  for (let tick = 0; tick < 8; tick++) {
    const now = 7_000 + tick * 600;
    pending.add(entry("later", now - 500), true, now - 500);
    pending.remove("later", false);
    expect(pending.handleTick(now, tick ? 600 : 7_000, 400, tick ? 1 : receipts)).toBeNull();
    if (pending.release(now, () => true).length > 0) ticks.push(tick);
  }
  return ticks;
}

test("an action that a tick may have dropped as over the allowance is sent again, once its door takes a copy", () => {
  expect(resends(16)).toEqual([2]);
  expect(resends(15)).toEqual([]);
});
