// Keeps the chain of hand-overs between runs, so that none goes back to an earlier committee. Each hand-over has an
// entry of its own, and runs side by side only ever add entries.

import { decode, fromHex, toHex, type Hex } from "./borsh.ts";
import type { Founding } from "./protocol/founding.ts";
import { Handover } from "./protocol/layouts.ts";

interface Shelf {
  place: string;
  names(): string[];
  read(epoch: number): Hex;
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
  /** A link that leads nowhere may stand for a volume that is not mounted. */
  const isCutOff = (at: string): boolean => {
    if (fs.existsSync(at) || at === path.dirname(at)) return false;
    try {
      return fs.lstatSync(at).isSymbolicLink();
    } catch {
      return isCutOff(path.dirname(at));
    }
  };
  return {
    place,
    names() {
      try {
        return fs.readdirSync(place);
      } catch (error) {
        if (["ENOENT", "ENOTDIR"].includes((error as { code: string }).code) && !isCutOff(place)) return [];
        throw error;
      }
    },
    read: (epoch) => toHex(fs.readFileSync(fileOf(epoch))),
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
    names: () => Object.keys(storage).flatMap((key) => (key.startsWith(place) ? [key.slice(place.length + 1)] : [])),
    read(epoch) {
      const handover = storage.getItem(`${place}:${epoch}`);
      if (handover === null) throw new Error(`entry ${epoch} is missing`);
      return handover;
    },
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
    // Every entry up to the last is needed: to go on without one would be to trust the keys that it retired.
    const epochs = shelf.names().filter((name) => /^\d+$/.test(name));
    const last = Math.max(0, ...epochs.map(Number));
    while (chain.length < last) chain.push(shelf.read(chain.length + 1));
    for (const hex of chain) founding.learn(decode(Handover, fromHex(hex)));
  } catch (error) {
    throw new Error(`The chain of hand-overs in ${shelf.place} is refused: ${(error as Error).message}`);
  }
  founding.on("handover", ({ hex }) => {
    chain.push(hex);
    try {
      const names = shelf.names();
      for (const [at, handover] of chain.entries()) if (!names.includes(`${at + 1}`)) shelf.write(at + 1, handover);
    } catch (error) {
      console.warn(`Cannot keep the chain of hand-overs in ${shelf.place}: ${(error as Error).message}`);
    }
  });
}
