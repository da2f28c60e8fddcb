// Handles, friends, mute lists and letters in the library: against the shared vectors, and against real witnesses.

import { readFileSync } from "node:fs";
import { afterAll, beforeAll, describe, expect, onTestFinished, test } from "vitest";
import { fromHex, toHex } from "../src/client/borsh.ts";
import { directoryBelowSlots, distance, Key, lookOfHandle, refusalOf, toHandle, World } from "../src/client/index.ts";
import type { Client, Verb } from "../src/client/index.ts";
import { placeOf } from "../src/client/social/handles.ts";
import { open, seal } from "../src/client/social/letters.ts";
import { startDevWorld, type DevWorld } from "./dev-world.ts";

describe("the vectors", () => {
  const vectors = JSON.parse(readFileSync(new URL("../../vectors/social.json", import.meta.url), "utf8"));
  const { params, directory, handles, letter } = vectors;

  test("handles have the same looks and places", () => {
    expect(directoryBelowSlots(params, 0)).toBe(directory);
    for (const { typed, handle, look, id } of handles) {
      expect(toHandle(typed)).toBe(handle);
      if (handle) expect([lookOfHandle(handle), placeOf(directory, handle).id]).toEqual([look, id]);
    }
  });

  test("a letter has the same bytes, and opens only whole, for its readers and at its address", () => {
    const sealed = seal(letter, letter.readers, letter.text, fromHex(letter.scalar), fromHex(letter.secret));
    expect(toHex(sealed)).toBe(letter.sealed);
    for (const seed of letter.seeds) expect(open(letter, seed, sealed)).toBe(letter.text);
    const [seed] = letter.seeds;
    expect(open(letter, new Key().secret, sealed)).toBeNull();
    expect(open({ ...letter, from: 6 }, seed, sealed)).toBeNull();
    expect(open(letter, seed, fromHex(letter.not_plain))).toBeNull();
    expect(open(letter, seed, sealed.with(0, 255))).toBeNull();
    expect(open(letter, seed, sealed.slice().fill(0, 1, 33))).toBeNull();
    for (let length = 0; length < sealed.length; length += 7)
      expect(open(letter, seed, sealed.subarray(0, length))).toBeNull();
    for (const text of ["", "\u009b", "é".repeat(92)])
      expect(() => seal(letter, [letter.readers[0]], text)).toThrow("1 to 182 bytes");
  });
});

describe("in a world", () => {
  let dev: DevWorld;
  let world: World;
  beforeAll(async () => {
    dev = await startDevWorld("--bots", "0");
    world = await World.open(dev.witnesses[0]!.url, dev.id);
  });
  afterAll(() => dev?.stop());

  async function refusal(client: Client, verb: Verb): Promise<string | null> {
    const fate = await client.act(verb, { lifeTicks: 96 });
    expect(fate.type).toBe("applied");
    return refusalOf(verb, fate.outcome);
  }
  const does = async (client: Client, verb: Verb) => expect(await refusal(client, verb)).toBeNull();

  async function joinAs(name: string, handle?: string): Promise<Client> {
    const client = await world.join(name);
    onTestFinished(() => client.close());
    if (handle) await does(client, { type: "claim_handle", handle });
    return client;
  }

  test("a distant friend is found by its handle and not its mimic, visited, and written to", async () => {
    const [ada, bram, eve] = await Promise.all([joinAs("Ada", "ada"), joinAs("Bram", "bram"), joinAs("Ada @ada")]);
    const { social } = world;
    expect(await refusal(eve, { type: "claim_handle", handle: "acla" })).toMatch(/looks like/);
    expect([await social.isFree("a_d4"), await social.isFree("eve")]).toEqual([false, true]);
    expect([(await social.find("acla")).value, (await social.member(eve.citizen)).value]).toEqual([null, null]);
    await expect(social.find("аda")).rejects.toThrow("a to z");

    await ada.act({ type: "travel", area: { x: 0, y: 0 } });
    await does(bram, { type: "befriend", citizen: (await social.find("@Ada")).value!.id, is_on: true });
    expect(await social.friends(bram.citizen)).toMatchObject([{ id: ada.citizen, handle: "ada", isAbout: true }]);
    await does(eve, { type: "visit", citizen: ada.citizen });
    expect(distance(eve.position, ada.position)).toBe(1);
    for (let times = 0; times < 3; times++) {
      const { things } = await eve.next(({ things }) => things);
      expect(things!.find(({ id }) => id === ada.citizen)).toMatchObject({ name: "Ada", handle: "ada" });
      expect(things!.find(({ id }) => id === eve.citizen)).not.toHaveProperty("handle");
    }

    const [laptop, bot] = [new Key(), new Key()];
    await ada.act({ type: "add_key", key: laptop.public, owner: true });
    await ada.act({ type: "add_key", key: bot.public, owner: false });
    const write = async (text: string) =>
      does(bram, social.letter(bram.citizen, (await social.find("ada")).value!, text));
    await write("first");
    await ada.act({ type: "revoke_key", key: laptop.public });
    await write("second");
    const readWith = async (key: Key) => (await social.letters(ada.citizen, [key])).map(({ text }) => text);
    expect(await Promise.all([ada.key!, laptop, bot, bram.key!].map(readWith))).toEqual([
      ["first", "second"],
      ["first", null],
      [null, null],
      [null, null],
    ]);
  });

  test("a subscriber hides those on a list, but not itself or its friends", async () => {
    const [keeper, reader, friend] = await Promise.all([
      joinAs("Keeper", "keeper"),
      joinAs("Reader", "reader"),
      joinAs("Friend", "friend"),
    ]);
    const [spammer, bore] = [100_001, 100_002];
    await Promise.all([
      does(keeper, { type: "mute", citizens: [spammer, reader.citizen, friend.citizen], is_on: true }),
      does(reader, { type: "mute", citizens: [bore], is_on: true }),
      does(reader, { type: "subscribe", citizen: keeper.citizen, is_on: true }),
      does(reader, { type: "befriend", citizen: friend.citizen, is_on: true }),
    ]);
    expect(await world.social.hidden(reader.citizen)).toEqual(new Set([spammer, bore]));
    expect(await world.social.hidden(null, [reader.citizen])).toEqual(new Set([bore]));
    expect(JSON.stringify(await world.social.hidden(null, [reader.citizen]))).toBe(`[${bore}]`);
  });
});
