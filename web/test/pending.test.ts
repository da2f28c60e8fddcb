import { expect, test } from "vitest";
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
