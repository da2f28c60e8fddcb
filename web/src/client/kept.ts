// Keeps the chain of hand-overs between runs, so that none goes back to an earlier committee. Each hand-over has an
// entry of its own, and runs side by side only ever add entries.

import { decode, fromHex, toHex, type Hex } from "./borsh.ts";
import type { Founding } from "./protocol/founding.ts";
import { Handover } from "./protocol/layouts.ts";

interface Shelf {
  place: string;
  read(epoch: number): Hex | null;
  write(epoch: number, handover: Hex): void;
}

/** The folder that the other clients and the command line use too. */
function inFiles(world: Hex): Shelf {
  const [fs, path] = [process.getBuiltinModule("node:fs"), process.getBuiltinModule("node:path")];
  const named = process.env.XDG_STATE_HOME ?? "";
  const state = path.isAbsolute(named)
    ? named
    : path.join(process.getBuiltinModule("node:os").homedir(), ".local/state");
  const place = path.join(state, "hollowmere", `${world}.chain`);
  const fileOf = (name: unknown) => path.join(place, `${name}`);
  return {
    place,
    read(epoch) {
      try {
        return toHex(fs.readFileSync(fileOf(epoch)));
      } catch (error) {
        // To go on without a file that is there would be to trust the keys that its hand-over retired.
        if (["ENOENT", "ENOTDIR"].includes((error as { code: string }).code)) return null;
        throw error;
      }
    },
    write(epoch, handover) {
      const draft = fileOf(`${crypto.randomUUID()}.new`);
      fs.mkdirSync(place, { recursive: true });
      fs.writeFileSync(draft, fromHex(handover), { flush: true });
      fs.renameSync(draft, fileOf(epoch));
      // A new name survives a loss of power once its folder is synced. Windows cannot sync one.
      for (const folder of process.platform === "win32" ? [] : [place, path.dirname(place)]) {
        const descriptor = fs.openSync(folder, "r");
        try {
          fs.fsyncSync(descriptor);
        } finally {
          fs.closeSync(descriptor);
        }
      }
    },
  };
}

function inStorage(world: Hex): Shelf {
  // This throws where the browser forbids storage.
  const storage = localStorage;
  const place = `hollowmere-chain:${world}`;
  return {
    place,
    read: (epoch) => storage.getItem(`${place}:${epoch}`),
    write: (epoch, handover) => storage.setItem(`${place}:${epoch}`, handover),
  };
}

/** A web worker has none, nor has a user without a home. */
function shelfOf(world: Hex): Shelf | undefined {
  const open = globalThis.process?.versions?.node ? inFiles : "localStorage" in globalThis ? inStorage : null;
  try {
    return open?.(world);
  } catch (error) {
    console.warn(`Cannot keep the chain of hand-overs: ${(error as Error).message}`);
    return undefined;
  }
}

/** Teaches `founding` what was kept, and keeps what it learns. */
export function keepChain(founding: Founding): void {
  const shelf = shelfOf(founding.id);
  if (!shelf) return;
  const chain: Hex[] = [];
  try {
    for (let hex; (hex = shelf.read(chain.length + 1)) !== null; chain.push(hex))
      founding.learn(decode(Handover, fromHex(hex)));
  } catch (error) {
    throw new Error(`The chain of hand-overs in ${shelf.place} is refused: ${(error as Error).message}`);
  }
  founding.on("handover", ({ hex }) => {
    chain.push(hex);
    try {
      for (const [at, handover] of chain.entries()) if (shelf.read(at + 1) === null) shelf.write(at + 1, handover);
    } catch (error) {
      console.warn(`Cannot keep the chain of hand-overs in ${shelf.place}: ${(error as Error).message}`);
    }
  });
}
