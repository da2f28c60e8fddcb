// What an update costs this client, plain, packed and lean, in microseconds of processor time.
//   npx tsx bench/updates.ts FILE, with the FILE of `cargo run --release --example update_bytes`

import { readFileSync } from "node:fs";
import { decode, fromHex } from "../src/client/borsh.ts";
import { Founding } from "../src/client/protocol/founding.ts";
import { Reply, type Update } from "../src/client/protocol/layouts.ts";
import { Unpacker } from "../src/client/protocol/packed.ts";
import { Verifier } from "../src/client/protocol/verifier.ts";
import { thingsIn } from "../src/client/rules/things.ts";

const [record, streams] = JSON.parse(readFileSync(process.argv[2]!, "utf8"));

for (const name of [1, 2, 3].flatMap(() => ["plain", "packed", "lean"])) {
  const [sums, founding] = [{ signature: 0, reading: 0, proofs: 0, things: 0 }, new Founding(record)];
  const counts = { ...sums };
  const own = (streams as [string, number, string[]][]).filter(([form]) => form === name);
  for (const [place, [, citizen, frames]] of own.entries()) {
    const [unpacker, verifier] = [new Unpacker(), new Verifier(founding, { type: "citizen", citizen })];
    for (const [at, hex] of frames.entries()) {
      function timed<T>(part: keyof typeof sums, work: () => T): T {
        const [start, result] = [process.cpuUsage(), work()];
        const { user, system } = process.cpuUsage(start);
        if (at > 0) [sums[part], counts[part]] = [sums[part] + user + system, counts[part] + 1];
        return result;
      }
      const frame = fromHex(hex);
      const update = timed("reading", () => unpacker.unpack(decode(Reply, frame)) as Update);
      // The founding record remembers the certificates that it has checked.
      if (place === 0) timed("signature", () => founding.verify(update.certificate));
      else founding.verify(update.certificate);
      const { surroundings } = timed("proofs", () => verifier.verify(update, 0, 0));
      timed("things", () => [...surroundings!.scenes.values()].map(thingsIn));
    }
  }
  const parts = Object.keys(sums) as (keyof typeof sums)[];
  console.log(name, parts.map((part) => `${part} ${(sums[part] / counts[part]).toFixed(0)}`).join(", "));
}
