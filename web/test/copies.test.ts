// Which copies of letters the page keeps.

import { beforeEach, expect, test, vi } from "vitest";
import type { Game } from "../src/page/game.ts";
import { Letters } from "../src/page/letters.ts";

const [ME, FRIEND, PEST] = [1, 2, 3];
const muted = new Set<number>();
let letters: Letters;
let tick = 0;

beforeEach(() => {
  vi.stubGlobal("addEventListener", () => {});
  vi.stubGlobal("localStorage", { getItem: () => null });
  muted.clear();
  const hearing = { isMuted: (peer: number) => muted.has(peer) };
  const game = { saved: { citizen: ME }, hearing, deeds: { on() {} }, noteName() {}, store() {}, notify() {} };
  letters = new Letters(game as unknown as Game);
  return () => void vi.unstubAllGlobals();
});

/** Each letter pushes the one before out of the mailbox. */
function receive(from: number, count: number): void {
  for (const end = tick + count; tick < end; tick++)
    letters.receive(ME, [{ id: `${tick}`, from, tick, text: "Hello" }], [FRIEND, PEST]);
}

const ticksOf = (peer: number) => letters.all.filter((copy) => copy.peer === peer).map(({ tick }) => tick);

test("one who writes a great deal pushes out only their own oldest letters", () => {
  receive(FRIEND, 20);
  const before = ticksOf(FRIEND);
  receive(PEST, 400);
  expect(ticksOf(FRIEND)).toEqual(before);
  expect(ticksOf(PEST)).toEqual(Array.from({ length: 280 }, (_, at) => tick - 280 + at));
});

test("muting keeps a citizen's earlier letters, and no later ones", () => {
  receive(FRIEND, 290);
  receive(PEST, 10);
  const before = letters.all;
  muted.add(PEST);
  receive(PEST, 400);
  muted.clear();
  expect(letters.all).toEqual(before);
});
