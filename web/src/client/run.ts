// A pairing costs more than all else that a tick needs. Each header names the state hash of the one before, so in a run
// of old ticks the last certificate proves them all.

import { Lie } from "./borsh.ts";
import { TwoChains, type Certified, type Founding } from "./protocol/founding.ts";
import { stateHash } from "./protocol/hashes.ts";
import type { Update } from "./protocol/layouts.ts";

/** A run ends after so many ticks or bytes, or so long after it began. */
const [TICKS_MAX, BYTES_MAX, GATHER_MS] = [128, 4 << 20, 30];

export class Run {
  #updates: Update[] = [];
  #bytes = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;

  /** `take` is given each update in order, with its tick as certified if a later certificate has proved that. */
  constructor(
    readonly founding: Founding,
    readonly take: (update: Update, certified?: Certified) => void,
  ) {}

  add(update: Update, bytes: number): void {
    this.#timer ??= setTimeout(() => this.end(), GATHER_MS);
    if (this.#updates.push(update) >= TICKS_MAX || (this.#bytes += bytes) >= BYTES_MAX) this.end();
  }

  end(): void {
    const updates = this.drop();
    const proved = this.#prove(updates);
    updates.forEach((update, place) => this.take(update, proved[place]));
  }

  drop(): Update[] {
    clearTimeout(this.#timer);
    [this.#timer, this.#bytes] = [undefined, 0];
    return this.#updates.splice(0);
  }

  /** What this leaves unproved is checked by its own certificate, which also finds any lie. */
  #prove(updates: Update[]): (Certified | undefined)[] {
    const proved: (Certified | undefined)[] = [];
    if (updates.length < 2) return proved;
    try {
      this.founding.verify(updates.at(-1)!.certificate);
    } catch (error) {
      if (error instanceof Lie || error instanceof TwoChains) return proved;
      throw error;
    }
    for (let place = updates.length - 2; place >= 0; place--) {
      const { header } = updates[place]!.certificate;
      const [hash, { tick }] = [stateHash(header), header];
      if (hash !== updates[place + 1]!.certificate.header.previous) break;
      // Its own signatures were not checked, so they are not passed on.
      const certificate = { header, signers: "", signature: "" };
      proved[place] = { tick, stateHash: hash, signers: [], boundaryMs: this.founding.boundaryMs(tick), certificate };
    }
    return proved;
  }
}
