// Whether a tick may pass for the present. A certificate shows only that it was the newest once, and our clock may be
// wrong either way. A quorum's proof needs no clock, and we count on from it. Once the proof is old, our clock must
// agree too, since the world gains on that count after a halt.

import { decode, toHex } from "./borsh.ts";
import { request } from "./http.ts";
import type { Certified, Founding } from "./protocol/founding.ts";
import { PresentProof, reachedBy, verifyPresent } from "./protocol/present.ts";

export const OLD_MS = 4_000;
/** For so long a proof overrules our clock. */
const PROOF_LIFE_MS = 12_000;

/** The boundary of the tick that it proved, and both clocks' readings when it was asked for. */
type Proof = { boundaryMs: number; at: number; atByWall: number };

/** The monotonic clock stands still while a device sleeps. */
const sinceMs = ({ at, atByWall }: Proof) => Math.max(performance.now() - at, Date.now() - atByWall);

const presents = new WeakMap<Founding, Present>();

export class Present {
  /** The last request for a proof. */
  proving = Promise.resolve();
  /** The newest tick that a proof has shown the world to have reached, and when. */
  reached = { tick: 0, at: 0 };
  #proofs: Proof[] = [];

  private constructor(readonly founding: Founding) {}

  /** One for all of a world's streams and lookups. */
  static of(founding: Founding): Present {
    if (!presents.has(founding)) presents.set(founding, new Present(founding));
    return presents.get(founding)!;
  }

  get isProved(): boolean {
    return this.#proofs.length > 0;
  }

  /** `spareMs` is taken off a proof's life, so that the next can be fetched in time. */
  includes({ boundaryMs }: Certified, spareMs = 0): boolean {
    return this.#proofs.some((proof) => {
      const byClock = sinceMs(proof) + spareMs < PROOF_LIFE_MS ? 0 : Date.now();
      return Math.max(proof.boundaryMs + sinceMs(proof), byClock) - boundaryMs <= OLD_MS;
    });
  }

  /** Counted on from the tick that the world has reached, whatever our clock says. Infinite without a proof. */
  ageMs(tick: number): number {
    const { tick: reached, at } = this.reached;
    return reached ? (reached - tick) * this.founding.record.tick_ms + performance.now() - at : Infinity;
  }

  /** Asks this witness for a proof. Having none convicts nobody: in a halt there is none. */
  prove(url: string): Promise<void> {
    return (this.proving = this.#prove(url));
  }

  async #prove(url: string): Promise<void> {
    const [challenge, at, atByWall] = [crypto.getRandomValues(new Uint8Array(32)), performance.now(), Date.now()];
    const proved = await request(`${url}/v1/peer/lease`, challenge)
      .then((bytes) => decode(PresentProof, bytes))
      .then((proof) => ({ proof, newest: verifyPresent(this.founding, toHex(challenge), proof) }))
      .catch(() => null);
    if (!proved) return;
    const [{ newest }, tick] = [proved, reachedBy(this.founding, proved.proof)];
    if (tick > this.reached.tick) this.reached = { tick, at: performance.now() };
    const alive = this.#proofs.filter((proof) => sinceMs(proof) < PROOF_LIFE_MS);
    this.#proofs = [...alive, { boundaryMs: this.founding.boundaryMs(newest), at, atByWall }];
  }
}
