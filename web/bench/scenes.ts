// What a change to one scene costs this client, in microseconds of processor time: hashing and decoding.
//   npx tsx bench/scenes.ts

import { concatBytes } from "@noble/hashes/utils.js";
import { encode, u32 } from "../src/client/borsh.ts";
import { census, Scene } from "../src/client/protocol/scenes.ts";
import { keyOf } from "../src/client/protocol/trie.ts";
import { Sight } from "../src/client/rules/layouts.ts";
import { thingsIn } from "../src/client/rules/things.ts";

const FILTER = { viewer: 0, thinning: 0 };

const body = (started: number) =>
  encode(Sight, { type: "citizen", walk: { to: { x: 1, y: 1 }, from_dx: 0, from_dy: 0, started } });

function delta(sights: [key: number, sight: Uint8Array][]): Uint8Array {
  sights.sort(([one], [other]) => one - other);
  return Uint8Array.from(
    sights.flatMap(([key, sight]) => [...concatBytes(encode(u32, key), Uint8Array.of(sight.length), sight)]),
  );
}

/** The least of some rounds, since a busy machine only ever adds time. */
function micros(work: () => unknown): string {
  const round = () => {
    const [start, end] = [process.cpuUsage(), performance.now() + 100];
    let runs = 0;
    for (; runs === 0 || performance.now() < end; runs++) work();
    const { user, system } = process.cpuUsage(start);
    return (user + system) / runs;
  };
  return Math.min(...Array.from({ length: 7 }, round)).toFixed(0);
}

const name = encode(Sight, { type: "name", text: "Aldwyn", look: { tool: null, weapon: null, armour: null } });
const tree = (full_at: number) => encode(Sight, { type: "resource", kind: "tree", tile: { x: 1, y: 1 }, full_at });
const times = <T>(length: number, item: (at: number) => T) => Array.from({ length }, (_, at) => item(at));
for (const size of [3, 100, 7_000, 12_000]) {
  const whole = delta([
    ...times(size, (id): [number, Uint8Array] => [keyOf(id, 0), body(0)]),
    ...times(size, (id): [number, Uint8Array] => [keyOf(id, 1), name]),
    ...times(171, (id): [number, Uint8Array] => [keyOf(size + id, 128), tree(0)]),
  ]);
  const scene = new Scene(FILTER).apply(whole);
  for (const count of new Set([1, Math.min(100, size), size])) {
    const changes = delta(times(count, (at) => [keyOf((at * 7919) % size, 0), body(1)]));
    const verifying = micros(() => census(FILTER, [scene.apply(changes)], []));
    console.log(
      `${count} of ${size}: ${verifying} to verify, ${micros(() => thingsIn(scene.apply(changes)))} with decoding`,
    );
  }
  console.log(`whole scene of ${size}: ${micros(() => new Scene(FILTER).apply(whole))}`);
}
