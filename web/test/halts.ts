// An action lives for 12 s of wall-clock time, in a halt too, and a busy machine can stretch any halt beyond that.

import { expect } from "vitest";
import { decode, fromHex, toHex } from "../src/client/borsh.ts";
import type { World } from "../src/client/index.ts";
import { Action } from "../src/client/protocol/layouts.ts";
import type { DevWorld } from "./dev-world.ts";
import type { Player } from "./player.ts";

/** An action's life, less the ticks that it needs once the world is back. */
const SHORT_HALT_TICKS = 15;

export interface HaltStory {
  players: Player[];
  /** Signs the actions, in a world that has halted. */
  act(): Promise<unknown>;
  endHalt(): Promise<unknown>;
  hasApplied(): Promise<boolean>;
}

/**
 * Passes only once a story's actions have applied. If one is rejected, the test fails, unless the world was back too
 * late for it: that halt was no short one, so another is made.
 */
export async function expectToOutliveAShortHalt(world: World, halt: () => Promise<HaltStory>): Promise<void> {
  const { founded_at_ms, tick_ms } = world.founding.record;
  const tickDue = () => Math.floor((Date.now() - founded_at_ms) / tick_ms);
  for (;;) {
    const { players, act, endHalt, hasApplied } = await halt();
    const signedAt = tickDue();
    await act();
    const overdue = tickDue();
    await endHalt();
    await expect.poll(async () => (await world.tick()).tick).toBeGreaterThanOrEqual(overdue);
    const haltTicks = tickDue() - signedAt;
    const rejections = () => Promise.all(players.map((it) => it.rejections())).then((it) => it.flat());
    await expect.poll(async () => (await hasApplied()) || (await rejections()).length > 0).toBe(true);
    if (await hasApplied()) return;
    expect(haltTicks, `${await rejections()}`).toBeGreaterThan(SHORT_HALT_TICKS);
  }
}

/** Until the result is called, these pages sign as if at one moment, 40 s from now. So their actions live for 52 s. */
export async function postdate(...players: Player[]): Promise<() => Promise<unknown>> {
  const stop = (at: number) => {
    const { now } = Date;
    Date.now = () => at;
    return { restore: () => void (Date.now = now) };
  };
  const at = Date.now() + 40_000;
  const clocks = await Promise.all(players.map(({ page }) => page.workers()[0]!.evaluateHandle(stop, at)));
  return () => Promise.all(clocks.map((clock) => clock.evaluate(({ restore }) => restore())));
}

/** The newest action that the page keeps for want of its fate. */
export async function lastSigned({ page }: Player): Promise<Action> {
  const entries = Object.entries(await page.evaluate(() => ({ ...localStorage })));
  const [, stored] = entries
    .filter(([name]) => name.includes(":action:"))
    .sort()
    .at(-1)!;
  return decode(Action, fromHex(JSON.parse(stored)));
}

/** Returns once a witness has taken the action, which none does far into a halt. */
export async function deliver({ witnesses }: DevWorld, { body, signature }: Action): Promise<void> {
  const action = { ...body, sequence: Number(body.sequence), verb: toHex(body.verb), signature: toHex(signature) };
  const question = { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(action) };
  const send = async () => (await (await fetch(`${witnesses[0]!.url}/v1/actions`, question)).json()).error ?? "taken";
  await expect.poll(send).toMatch(/taken|duplicate|number_used/);
}
