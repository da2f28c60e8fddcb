// A pairing costs more than all else that a tick needs. Each header names the state hash of the one before, so in a run
// of old ticks the last certificate proves them all.

import { Lie, type Hex } from "./borsh.ts";
import { TwoChains, type Certified, type Founding } from "./protocol/founding.ts";
import { stateHash } from "./protocol/hashes.ts";
import type { Certificate, Update } from "./protocol/layouts.ts";

/** A run ends after so many steps or bytes, or so long after it began. */
const [STEPS_MAX, BYTES_MAX, GATHER_MS] = [128, 4 << 20, 30];

export class Run {
  /** The updates, and what is to be done between them. */
  #steps: (Update | (() => void))[] = [];
  #bytes = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;

  /** `take` is given each update in order, with its tick as certified if a later certificate has proved that. */
  constructor(
    readonly founding: Founding,
    readonly namesSigners: boolean,
    readonly take: (update: Update, certified?: Certified) => void,
  ) {}

  get isEmpty(): boolean {
    return this.#steps.length === 0;
  }

  add(step: Update | (() => void), bytes: number): void {
    this.#timer ??= setTimeout(() => this.end(), GATHER_MS);
    if (this.#steps.push(step) >= STEPS_MAX || (this.#bytes += bytes) >= BYTES_MAX) this.end();
  }

  end(): void {
    const steps = this.#steps;
    this.drop();
    const proved = this.#prove(steps.filter((step) => typeof step !== "function"));
    for (const step of steps) {
      try {
        if (typeof step === "function") step();
        else this.take(step, proved.shift());
      } catch (error) {
        // A listener's error must not lose the other ticks, or the witness would seem to have left them out.
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }

  drop(): void {
    clearTimeout(this.#timer);
    [this.#timer, this.#bytes, this.#steps] = [undefined, 0, []];
  }

  /** What this leaves unproved is checked by its own certificate, which also finds any lie. */
  #prove(updates: Update[]): (Certified | undefined)[] {
    const proved: (Certified | undefined)[] = [];
    if (updates.length < 2 || !verified(this.founding, updates.at(-1)!.certificate)) return proved;
    for (let place = updates.length - 2; place >= 0; place--) {
      const { certificate } = updates[place]!;
      const hash = stateHash(certificate.header);
      if (hash !== updates[place + 1]!.certificate.header.previous) break;
      proved[place] = provedByChain(this.founding, certificate, hash, this.namesSigners);
    }
    return proved;
  }
}

function verified(founding: Founding, certificate: Certificate): Certified | null {
  try {
    return founding.verify(certificate);
  } catch (error) {
    if (error instanceof Lie || error instanceof TwoChains) return null;
    throw error;
  }
}

/** The tick's own signatures are never passed on unchecked. With `namesSigners`, they are checked when first read. */
function provedByChain(founding: Founding, unchecked: Certificate, hash: Hex, namesSigners: boolean): Certified {
  const { header } = unchecked;
  const unsigned = { signers: [], certificate: { header, signers: "", signature: "" } };
  let own: Pick<Certified, "signers" | "certificate"> | undefined = namesSigners ? undefined : unsigned;
  const checked = () => (own ??= verified(founding, unchecked) ?? unsigned);
  return {
    tick: header.tick,
    stateHash: hash,
    boundaryMs: founding.boundaryMs(header.tick),
    get signers() {
      return checked().signers;
    },
    get certificate() {
      return checked().certificate;
    },
  };
}
