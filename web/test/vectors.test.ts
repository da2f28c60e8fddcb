// The vectors are all that this client shares with the Rust.

import { readFileSync } from "node:fs";
import { describe, expect, test } from "vitest";
import { decode, encode, fromHex, Lie, toHex, type Codec } from "../src/client/borsh.ts";
import * as rules from "../src/client/index.ts";
import { isValid, Key, verifyFate } from "../src/client/protocol/actions.ts";
import { Founding, TwoChains } from "../src/client/protocol/founding.ts";
import { actionId, pageHash } from "../src/client/protocol/hashes.ts";
import * as layouts from "../src/client/protocol/layouts.ts";
import { expand } from "../src/client/protocol/lean.ts";
import { Unpacker } from "../src/client/protocol/packed.ts";
import { ActionsProof, verifyActions } from "../src/client/protocol/listing.ts";
import { PresentProof, verifyPresent } from "../src/client/protocol/present.ts";
import { areaIndex, verifyEntity, verifyPage } from "../src/client/protocol/proofs.ts";
import { Meter, verifyScene } from "../src/client/protocol/scenes.ts";
import { Verifier } from "../src/client/protocol/verifier.ts";

const load = (name: string) => JSON.parse(readFileSync(new URL(`../../vectors/${name}.json`, import.meta.url), "utf8"));
const read = <T>(codec: Codec<T>, hex: string) => decode(codec, fromHex(hex));

/** Only a `Lie` counts as a refusal. Any other error fails the test. */
function passes(verify: () => unknown): boolean {
  try {
    verify();
    return true;
  } catch (error) {
    if (error instanceof Lie) return false;
    throw error;
  }
}

describe("lean scenes", () => {
  const { scenes, edges } = load("lean");
  function digestOf(held: string, lean: Uint8Array): string {
    let digest = "-";
    passes(() => (digest = toHex(pageHash(expand([{ bytes: fromHex(held) }], lean))).slice(0, 8)));
    return digest;
  }

  test.each<any>(scenes)("scene %# expands as in the Rust, also when damaged", ({ held, lean, entries, damaged }) => {
    const [bytes, digests] = [fromHex(lean), damaged.split(" ") as string[]];
    expect(toHex(expand([{ bytes: fromHex(held) }], bytes))).toBe(entries);
    expect(digests.map((_, at) => digestOf(held, bytes.with(at, bytes[at]! ^ (1 << (at % 8)))))).toEqual(digests);
  });

  test.each<any>(edges)("refused: $name", ({ right, digest, wrong }) => {
    expect([right, wrong].map((lean) => digestOf(scenes[0].held, fromHex(lean)))).toEqual([digest, "-"]);
  });
});

describe("the protocol", () => {
  const vectors = load("protocol");
  const founding = new Founding(vectors.founding.record);
  const updateIn = (frame: Uint8Array) => decode(layouts.Reply, frame) as layouts.Update;
  const afterFirstUpdate = () => {
    const verifier = new Verifier(founding, { type: "citizen", citizen: vectors.stream.citizen });
    const { frame, at_ms } = vectors.stream.updates[0];
    verifier.verify(updateIn(fromHex(frame)), at_ms, at_ms);
    return verifier;
  };

  test("the founding record has the same bytes and id, and is refused under another id", () => {
    expect(toHex(encode(layouts.FoundingRecord, founding.record))).toBe(vectors.founding.bytes);
    expect(founding.id).toBe(vectors.founding.world_id);
    expect(() => new Founding(vectors.founding.record, "00".repeat(32))).toThrow(Lie);
  });

  test.each<any>(vectors.founding_records_to_refuse)("a founding record is refused: $name", ({ record }) => {
    expect(() => new Founding(record)).toThrow(Lie);
  });

  test.each<any>(vectors.actions)("action: $name", ({ bytes, id, valid }) => {
    const action = read(layouts.Action, bytes);
    expect([actionId(action.body), isValid(founding.id, action)]).toEqual([id, valid]);
  });

  test("signing gives the same bytes", () => {
    const { seed, citizen, sequence, expiry, verb, bytes } = vectors.actions[0];
    const action = new Key(seed).sign(founding.id, {
      citizen,
      sequence: BigInt(sequence),
      expiry,
      verb: fromHex(verb),
    });
    expect(toHex(encode(layouts.Action, action))).toBe(bytes);
  });

  test.each<any>(vectors.certificates)("certificate: $name", ({ bytes, json, state_hash, valid }) => {
    expect(read(layouts.Certificate, bytes)).toEqual(json);
    expect(passes(() => expect(founding.verify(json).stateHash).toBe(state_hash))).toBe(valid);
  });

  test.each<any>(vectors.proofs_of_the_present)("proof of the present: $name", ({ challenge, bytes, newest }) => {
    const verify = () => expect(verifyPresent(founding, challenge, read(PresentProof, bytes))).toBe(newest);
    expect(passes(verify)).toBe(newest !== null);
  });

  test.each(["succession", "resizing"])("%s: hand-overs lead to later committees, until a second chain", (kind) => {
    const { handovers, certificates, knows, reply } = vectors[kind];
    const learner = new Founding(vectors.founding.record);
    for (const { name, bytes, verdict, committee_id } of handovers.slice(0, -1)) {
      let isNews = false;
      const isValid = passes(() => (isNews = learner.learn(read(layouts.Handover, bytes))));
      const expected = [name, verdict === "new" || verdict === "known", verdict === "new", committee_id];
      expect([name, isValid, isNews, learner.committees.at(-1)!.id]).toEqual(expected);
    }
    const verify = (bytes: string) => learner.verify(read(layouts.Certificate, bytes));
    for (const { name, bytes, valid } of certificates)
      expect([name, passes(() => verify(bytes))]).toEqual([name, valid]);
    expect(read(layouts.Request, knows)).toEqual({ type: "knows", committee: learner.committees.at(-1)!.id });
    expect(read(layouts.Reply, reply).type).toBe("handover");
    expect(() => learner.learn(read(layouts.Handover, handovers.at(-1).bytes))).toThrow(TwoChains);
    expect(() => verify(certificates[0].bytes)).toThrow(TwoChains);
  });

  test.each<any>(vectors.fates)("fate: $name", ({ action, proof, fate }) => {
    const verify = () => verifyFate(founding, read(layouts.Action, action).body, read(layouts.FateProof, proof));
    expect(passes(verify) ? verify().fate.type : null).toBe(fate);
  });

  test.each<any>(vectors.pages_of_actions.pages)("page of actions: $name", ({ from, through, proof, valid }) => {
    const { header } = vectors.pages_of_actions;
    expect(passes(() => verifyActions(header, from, through, read(ActionsProof, proof)))).toBe(valid);
  });

  test("entities, pages and scenes are proved, or refused", () => {
    const { certificate, entities, pages, scenes } = vectors.lookups;
    const { header } = founding.verify(certificate).certificate;
    for (const { id, proof, valid } of entities) {
      expect(passes(() => verifyEntity(header, id, read(layouts.EntityProof, proof)))).toBe(valid);
    }
    for (const { id, number, proof, valid } of pages) {
      expect(passes(() => verifyPage(header, id, number, read(layouts.PageProof, proof)))).toBe(valid);
    }
    for (const { area, proof, valid } of scenes) {
      expect(passes(() => verifyScene(header, area, 0, read(layouts.SceneProof, proof)))).toBe(valid);
    }
  });

  test.each<[string, any]>(Object.entries(vectors.messages))("message %s", (name, hex) => {
    const codec: Codec<{ type: string }> = /^(hello|submit|ping|recall:|inquire|search|full:|lean|filler: to)/.test(
      name,
    )
      ? layouts.Request
      : layouts.Reply;
    expect(name.startsWith(read(codec, hex).type)).toBe(true);
    expect(toHex(encode(codec, read(codec, hex)))).toBe(hex);
  });

  test("a proof that the world is full takes over a third of the witnesses, and holds for its own tick", () => {
    const [proof, weak] = ["two of four", "too few"].map(
      (by) => read(layouts.Reply, vectors.messages[`fullness: tick 4, by ${by}`]) as layouts.Fullness,
    );
    const cases = [proof!, weak!, { ...proof!, tick: 5 }, { ...weak!, signers: proof!.signers }];
    expect(cases.map((it) => founding.provesFull(it))).toEqual([true, false, false, false]);
  });

  test("a stream gives the same ticks, receipts and scenes", () => {
    const verifier = new Verifier(founding, { type: "citizen", citizen: vectors.stream.citizen });
    for (const { frame, at_ms, state_hash, receipt_count, scenes, thinning, citizen_count } of vectors.stream.updates) {
      const { certified, receipts, surroundings } = verifier.verify(updateIn(fromHex(frame)), at_ms, at_ms);
      expect([certified.stateHash, receipts.length]).toEqual([state_hash, receipt_count]);
      expect(surroundings).toMatchObject({ thinning, citizenCount: citizen_count });
      expect(
        [...surroundings!.scenes].map(([index, { leaves }]) => [
          index,
          leaves.map(({ bytes }) => toHex(bytes)).join(""),
        ]),
      ).toEqual(scenes.map(({ area, scene }: any) => [areaIndex(area), scene]));
    }
  });

  test.each<any>(vectors.stream.lies_after_the_first_update)("a lie leaves no trace: $name", ({ frame, at_ms }) => {
    const verifier = afterFirstUpdate();
    expect(() => verifier.verify(updateIn(fromHex(frame)), at_ms, at_ms)).toThrow(Lie);
    verifier.verify(updateIn(fromHex(vectors.stream.updates[1].frame)));
  });

  test.each<any>(vectors.stream.lies_after_the_second_update)("a lie in an idle tick: $name", ({ frame, at_ms }) => {
    const verifier = afterFirstUpdate();
    verifier.verify(updateIn(fromHex(vectors.stream.updates[1].frame)));
    expect(() => verifier.verify(updateIn(fromHex(frame)), at_ms, at_ms)).toThrow(Lie);
    verifier.verify(updateIn(fromHex(vectors.stream.updates[2].frame)));
  });

  test.each<any>(vectors.stream.lies_after_the_fifth_update)("a lie about a crowd: $name", ({ frame, at_ms }) => {
    const verifier = afterFirstUpdate();
    for (const { frame } of vectors.stream.updates.slice(1, 5)) verifier.verify(updateIn(fromHex(frame)));
    expect(() => verifier.verify(updateIn(fromHex(frame)), at_ms, at_ms)).toThrow(Lie);
    verifier.verify(updateIn(fromHex(vectors.stream.updates[5].frame)));
  });

  /** The last of these frames, unpacked and verified. */
  function receive(frames: Uint8Array[]) {
    const [unpacker, verifier] = [
      new Unpacker(),
      new Verifier(founding, { type: "citizen", citizen: vectors.stream.citizen }),
    ];
    const updates = frames.map((frame) => unpacker.unpack(decode(layouts.Reply, frame)) as layouts.Update);
    return { update: updates.at(-1)!, verified: updates.map((update) => verifier.verify(update, 0, 0)).at(-1) };
  }
  const packedFrames: Uint8Array[] = vectors.packed.updates.map(({ frame }: any) => fromHex(frame));

  test("packed updates unpack to the same bytes, which verify", () => {
    for (const [at, { unpacked }] of vectors.packed.updates.entries())
      expect(toHex(encode(layouts.Reply, receive(packedFrames.slice(0, at + 1)).update))).toBe(
        unpacked ?? toHex(packedFrames[at]!),
      );
  });

  test("updates with lean scenes prove what the packed ones do", () => {
    const frames: Uint8Array[] = vectors.lean.map(fromHex);
    for (let count = 1; count <= frames.length; count++)
      expect(receive(frames.slice(0, count)).verified).toEqual(receive(packedFrames.slice(0, count)).verified);
  });

  test.each<any>(vectors.packed.lies)("a false packed update: $name", ({ after, frame }) => {
    expect(() => receive([...packedFrames.slice(0, after), fromHex(frame)])).toThrow(Lie);
  });

  test("a short packed update cannot stand for scenes without bound", () => {
    const unpacker = new Unpacker();
    unpacker.unpack(decode(layouts.Reply, packedFrames[0]!));
    const bytes = fromHex(`${toHex(packedFrames[1]!.subarray(5))}3b00000000${"1b".repeat(140_000)}41`);
    expect(() => unpacker.unpack({ type: "packed", bytes })).toThrow("too long");
  });

  test("no damaged packed update changes what is shown, or raises anything but a lie", () => {
    const [first, frame] = [packedFrames[0]!, packedFrames[1]!];
    const { verified } = receive([first, frame]);
    for (let at = 1; at < frame.length; at += 3)
      passes(() => expect(receive([first, frame.with(at, frame[at]! ^ (1 << (at % 8)))]).verified).toEqual(verified));
  });

  test("changes that come too fast allow a crowd to be thinned, for a while", () => {
    let meter = new Meter();
    for (const { tick, thinning, wider, delta_bytes, allowed } of vectors.stream.meter) {
      meter = meter.after(tick, thinning, wider, delta_bytes);
      expect(
        [allowed, allowed + 1].map((deeper) => meter.allows(tick + 1, deeper, { count: 1, length: 150_001 })),
      ).toEqual([true, false]);
    }
  });

  test("an update without surroundings is taken only once its tick is old", () => {
    for (const { frame, at_ms, valid } of vectors.stream.from_history_after_the_first_update) {
      expect(passes(() => afterFirstUpdate().verify(updateIn(fromHex(frame)), at_ms, at_ms))).toBe(valid);
    }
  });

  test("no damaged update changes what is shown, or raises anything but a lie", () => {
    const frame = fromHex(vectors.stream.updates[1].frame);
    const truth = afterFirstUpdate().verify(updateIn(frame));
    let verifier = afterFirstUpdate();
    for (let at = 1; at < frame.length; at += 3) {
      expect(passes(() => updateIn(frame.subarray(0, at)))).toBe(false);
      const damaged = frame.with(at, frame[at]! ^ (1 << (at % 8)));
      if (passes(() => expect(verifier.verify(updateIn(damaged), 0, 0)).toEqual(truth))) verifier = afterFirstUpdate();
    }
  });
});

describe("the rules", () => {
  const vectors = load("rules");
  const land = new rules.Land({ ...vectors.params, seed: String(vectors.params.seed) });
  const fromTick100 = (length: number, at: (now: number) => unknown) => Array.from({ length }, (_, i) => at(100 + i));

  /** Our values in the vectors' JSON: enums as `"name"` or `{ name: fields }`, and goods without their zeros. */
  function asJson(value: any): any {
    if (typeof value === "bigint") return Number(value);
    if (value instanceof Uint8Array) return toHex(value);
    if (Array.isArray(value)) return value.map(asJson);
    if (value === null || typeof value !== "object") return value;
    const { type, allowance, has_earned, keys, ...fields } = value;
    if (keys)
      Object.assign(fields, type ? { account: { allowance, has_earned, keys } } : { allowance, has_earned, keys });
    const entries = Object.entries(fields).filter(([, field]) => !("coin" in fields) || field !== 0);
    const json = Object.fromEntries(entries.map(([name, field]) => [name, asJson(field)]));
    if ("scroll" in json)
      return { kind: json.holds ? { vault: json.holds } : type, scroll: json.scroll, written: json.written };
    if (!type || entries.length === 0) return type ?? json;
    const isBare = entries.length === 1 && ["failed", "name", "citizen"].includes(type);
    return { [type]: isBare ? Object.values(json)[0] : json };
  }

  const codecs = {
    account_verbs: rules.Verb,
    verbs: rules.Verb,
    outcomes: rules.Outcome,
    records: rules.EntityRecord,
    pages: rules.Page,
    sights: rules.Sight,
  };
  test.each<[string, Codec<unknown>]>(Object.entries(codecs))("%s have the same bytes and meaning", (name, codec) => {
    expect(vectors[name].length).toBeGreaterThan(2);
    for (const { bytes, value } of vectors[name]) {
      expect(asJson(read(codec, bytes))).toEqual(value);
      expect(toHex(encode(codec, read(codec, bytes)))).toBe(bytes);
    }
  });

  test("the engine's outcomes are read as a change of keys or a failure", () => {
    expect(vectors.account_outcomes).toHaveLength(8);
    for (const { bytes, value } of vectors.account_outcomes) {
      const expected = value === "keys_changed" ? { type: value } : { type: "failed", failure: value };
      expect(read(rules.Outcome, bytes)).toEqual(expected);
    }
  });

  test("the terrain is the same", () => {
    const signs = { grass: ".", road: "=", water: "~", boulder: "#" };
    const rows: string[] = vectors.terrain_rows;
    expect(rows.map((row, y) => [...row].map((_, x) => signs[land.terrain(x, y)]).join(""))).toEqual(rows);
  });

  test("walks, roaming, healing and regrowth are the same", () => {
    for (const { from, goal, walk, positions_from_tick_100: positions } of vectors.walks) {
      expect(land.walkEnd(from, goal)).toEqual(walk?.to ?? from);
      if (walk) expect(fromTick100(positions.length, (now) => rules.walkPosition(walk, now))).toEqual(positions);
    }
    for (const {
      id,
      creature,
      health_from_tick_100: health,
      positions_from_tick_100: positions,
    } of vectors.creatures) {
      expect(fromTick100(positions.length, (now) => land.creaturePosition(creature, id, now))).toEqual(positions);
      expect(fromTick100(health.length, (now) => rules.creatureHealth(creature, now))).toEqual(health);
    }
    for (const { xp, level } of vectors.levels) expect(rules.level(xp)).toBe(level);
    for (const { areas_per_side: side, row_by_row: regions } of vectors.regions) {
      const map = new rules.Land({ seed: "1", areas_per_side: side });
      const regionAt = (_: unknown, at: number) => map.region({ x: at % side, y: Math.floor(at / side) });
      expect(regions.map(regionAt)).toEqual(regions);
    }
    for (const { resource, stock_from_tick_100: stocks } of vectors.resources) {
      expect(fromTick100(stocks.length, (now) => rules.stock(resource, now))).toEqual(stocks);
    }
  });

  test("legs lead round ponds and boulders to every open tile, and to the shore of any other", () => {
    for (let tile = 0; tile < 64 * 64; tile += 7) {
      const goal = { x: tile % 64, y: tile >> 6 };
      let here = { x: 16, y: 16 };
      for (let legs = 0, to; (to = land.nextLeg(here, goal)); legs++) {
        expect(legs).toBeLessThan(12);
        here = land.walkEnd(here, to);
      }
      expect(rules.distance(here, goal)).toBeLessThanOrEqual(land.isOpen(goal.x, goal.y) ? 0 : 4);
    }
  });
});
