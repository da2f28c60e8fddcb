// Recovery by guardians in the library: its bytes, and a recovery against real witnesses.

import { readFileSync } from "node:fs";
import { expect, onTestFinished, test } from "vitest";
import { decode, encode, fromHex, toHex } from "../src/client/borsh.ts";
import { defineGame } from "../src/client/game.ts";
import { guardOf, Key, lookUpGuard, readRequest, recover, requestFor, Verb, World } from "../src/client/index.ts";
import { RawRecord } from "../src/client/protocol/records.ts";
import { Clock } from "../src/client/protocol/recovery.ts";
import { startDevWorld } from "./dev-world.ts";
import { earn } from "./patron.ts";

const VECTORS = JSON.parse(readFileSync(new URL("../../vectors/recovery.json", import.meta.url), "utf8"));

test("the verbs of recovery have the bytes of the vectors, in any game", () => {
  const other = defineGame({ name: "other" }).verb;
  for (const { bytes, verb: json } of VECTORS.verbs) {
    const [type, fields] = typeof json === "string" ? [json, {}] : Object.entries<object>(json)[0]!;
    const verb = { type, ...fields } as Verb;
    expect([decode(Verb, fromHex(bytes)), toHex(encode(Verb, verb))]).toEqual([verb, bytes]);
    expect(decode(other, fromHex(bytes))).toEqual({ type: "engine", verb });
  }
  const added = { type: "add_key", key: "00".repeat(32), owner: true } as const;
  expect(decode(Verb, encode(Verb, added))).toEqual(added);
});

test("guards are read as in the vectors", () => {
  for (const { record, clock, ...guard } of VECTORS.guards)
    expect(guardOf(decode(RawRecord, fromHex(record)).account!, decode(Clock, fromHex(clock)).open)).toEqual(guard);
});

test("a request is read from a link, and a secret code is none", () => {
  const { ward, key } = readRequest(`https://example.org/?world=1#${VECTORS.request} `)!;
  expect([requestFor(ward, key), readRequest(`${ward}-${key}`)]).toEqual([VECTORS.request, null]);
  expect([readRequest(`${VECTORS.request}, thanks!`), readRequest(`${VECTORS.request}0`)]).toEqual([
    { ward, key },
    null,
  ]);
});

test("a bot waits for its guardian and the delay, and comes back as an owner", async () => {
  const dev = await startDevWorld("--bots", "0");
  onTestFinished(dev.stop);
  const [world, key] = [await World.open(dev.url, dev.id), new Key()];
  const [ada, bram] = await Promise.all([world.join("Ada"), world.join("Bram")]);
  onTestFinished(() => [ada, bram].forEach((bot) => bot.close()));
  await earn(bram, { good: "wood", amount: 1 });
  await expect(recover(world, ada.citizen, key)).rejects.toThrow("has no guardians");
  const named = await ada.act({ type: "name_guardians", citizens: [bram.citizen], needed: 1, delay_ticks: 16 });
  expect(named.outcome).toEqual({ type: "keys_changed" });
  await expect(recover(world, ada.citizen, key, { signal: AbortSignal.timeout(1) })).rejects.toThrow("timeout");

  const recovering = recover(world, ada.citizen, key);
  await expect.poll(async () => (await lookUpGuard(world, ada.citizen)).change).toBe(null);
  const shown = ada.next(({ me }) => me && guardOf(me).recoveries.length);
  const approved = await bram.act({ type: "approve_recovery", ward: ada.citizen, key: key.public });
  const { tick } = await shown;
  expect(tick).toBeLessThanOrEqual(approved.tick + 1);
  const back = await recovering;
  expect(back.tick!.tick).toBeGreaterThan(approved.tick + 16);
  back.close();
  const again = await world.rejoin(ada.citizen, key);
  onTestFinished(() => again.close());
  expect((await again.act({ type: "revoke_key", key: ada.key!.public })).outcome).toEqual({ type: "keys_changed" });
});
