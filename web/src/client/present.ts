// Whether a tick may pass for the present. A certificate shows only that it was the newest once. If it is old by our
// clock, that clock is ahead, or the world is late, or witnesses keep us behind, and only a quorum can rule out the last.

import { decode, toHex } from "./borsh.ts";
import { request } from "./http.ts";
import type { Certified, Founding } from "./protocol/founding.ts";
import { PresentProof, verifyPresent } from "./protocol/present.ts";

export const OLD_MS = 4_000;
/** A proof counts for this long. The world may have gained on our clock since, as it does after a halt. */
const PROOF_LIFE_MS = 12_000;

export class Present {
  /** Each with the boundary of the tick that it proved, and both clocks' readings when it was asked for. */
  #proofs: { boundaryMs: number; at: number; atByWall: number }[] = [];

  constructor(readonly founding: Founding) {}

  includes({ boundaryMs }: Certified): boolean {
    const readings = this.#alive().map((proof) => proof.boundaryMs + proof.sinceMs);
    return Math.min(Date.now(), ...readings) - boundaryMs <= OLD_MS;
  }

  /** Asks this witness for a proof. Having none convicts nobody: in a halt there is none. */
  async prove(url: string): Promise<void> {
    const [challenge, at, atByWall] = [crypto.getRandomValues(new Uint8Array(32)), performance.now(), Date.now()];
    const newest = await request(`${url}/v1/peer/lease`, challenge)
      .then((proof) => verifyPresent(this.founding, toHex(challenge), decode(PresentProof, proof)))
      .catch(() => null);
    if (newest !== null)
      this.#proofs = [...this.#alive(), { boundaryMs: this.founding.boundaryMs(newest), at, atByWall }];
  }

  /** The monotonic clock stands still while a device sleeps. */
  #alive() {
    return this.#proofs
      .map((proof) => ({ ...proof, sinceMs: Math.max(performance.now() - proof.at, Date.now() - proof.atByWall) }))
      .filter(({ sinceMs }) => sinceMs < PROOF_LIFE_MS);
  }
}
