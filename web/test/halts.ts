// An action lives for 12 s of wall-clock time, in a halt too, and a busy machine can stretch any halt beyond that.

import { expect } from "vitest";
import { decode, fromHex, toHex } from "../src/client/borsh.ts";
import { Action } from "../src/client/protocol/layouts.ts";
import type { DevWorld } from "./dev-world.ts";
import type { Player } from "./player.ts";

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

/** Gives the witness's refusal, or "taken". */
export async function offer({ witnesses }: DevWorld, { body, signature }: Action): Promise<string> {
  const action = { ...body, sequence: Number(body.sequence), verb: toHex(body.verb), signature: toHex(signature) };
  const question = { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(action) };
  return (await (await fetch(`${witnesses[0]!.url}/v1/actions`, question)).json()).error ?? "taken";
}

/** Returns once a witness has taken the action, which none does far into a halt. */
export async function deliver(dev: DevWorld, action: Action): Promise<void> {
  await expect.poll(() => offer(dev, action)).toMatch(/taken|duplicate|number_used/);
}
