// What a stream says of the world: live, behind or halted.

import type { Gateways } from "./gateways.ts";
import { getJson } from "./http.ts";
import type { Policy } from "./policy/index.ts";
import { OLD_MS, Present } from "./present.ts";
import type { Certified, Founding } from "./protocol/founding.ts";

const HALT_MS = 3_000;
/** Slow witnesses put off the word on a halt no longer than this. */
const ASKING_MS_MAX = 7_000;
/** Nothing keeps a client `live` once its next tick is this late. One that has run all along has found out why by then. */
const LIVE_MS_MAX = ASKING_MS_MAX + 200;
/** Witnesses count as answering for this long after one said that it is not ready. */
const TURNED_AWAY_MS = 10_000;
/** While no tick is proved current, one witness after another is asked for a proof: after this pause, and up to five times it. */
const PROVE_MS = 1_000;

export type Health =
  /** No tick yet, or none for long, and we have yet to find out why. */
  | "connecting"
  /** Ticks are coming, but old ones. */
  | "catching_up"
  | "live"
  /** Witnesses answer, and none has a newer tick: there is no quorum. */
  | "halted"
  /** No honest witness answers. */
  | "unreachable"
  /** A certified tick held bytes that this client cannot read, so the rules are newer than it. No tick will follow. */
  | "outdated"
  /** Two different lines of committees are certified, and nobody can tell which is the world's. No tick will follow. */
  | "two_chains";

export class Monitor {
  /** When this program last woke from a pause of its own. */
  wokeAt = -Infinity;
  /** In a halt every witness turns a new stream away. */
  turnedAwayAt = -Infinity;
  /** The gateways that have said, since the last tick and the last silence, that they have no newer one. */
  readonly stalled = new Set<number>();
  /** What was last found out. */
  finding: Health = "connecting";
  #newest: Certified | null = null;
  #tickAt = performance.now();
  /** The monotonic clock stands still while a device sleeps. */
  #tickAtByWall = Date.now();
  /** The least age at which a tick has come since one was last fresh by our clock. */
  #ageLeastMs = Infinity;
  readonly #present: Present;
  #provingSince = -Infinity;
  /** How many were asked for a proof since a tick was last current. */
  #provers = 0;
  /** Of the gateways that were asked for their seats since the last tick, whether each request has ended. */
  #seatRequests = new Map<number, boolean>();

  constructor(
    readonly founding: Founding,
    readonly gateways: Gateways,
    readonly policy: Policy,
    /** By the policy's numbers for them. */
    readonly urls: readonly string[],
  ) {
    this.#present = Present.of(founding);
  }

  /** Goes by the clocks whenever it is read, so that no timer, sleep or rule of asking can keep an old tick `live`. */
  get health(): Health {
    const sinceMs = Math.max(performance.now() - this.#tickAt, Date.now() - this.#tickAtByWall);
    const saysTicksCome = this.finding === "live" || this.finding === "catching_up";
    return saysTicksCome && sinceMs > this.founding.record.tick_ms + LIVE_MS_MAX ? "connecting" : this.finding;
  }

  /** Whether the newest tick is fresh, by a proof of the present. */
  get isCurrent(): boolean {
    return this.#newest !== null && this.#present.includes(this.#newest);
  }

  /** Resolves once the proof of the present that this tick calls for, if any, has come or failed. */
  async handleTick(newest: Certified, url: string): Promise<void> {
    [this.#newest, this.#tickAt, this.#tickAtByWall] = [newest, performance.now(), Date.now()];
    this.stalled.clear();
    this.#seatRequests = new Map();
    const ageMs = Date.now() - newest.boundaryMs;
    const isGaining = ageMs > OLD_MS && ageMs + this.founding.record.tick_ms / 4 < this.#ageLeastMs;
    this.#ageLeastMs = ageMs > OLD_MS ? Math.min(this.#ageLeastMs, ageMs) : Infinity;
    if (this.#present.includes(newest, 5 * PROVE_MS)) return void (this.#provers = 0);
    // Not while we gain on our clock, or the end of a halt would bring every player's request at once.
    if (isGaining || performance.now() < this.#provingSince + PROVE_MS * this.#provers) return;
    const urls = this.#provers === 0 ? [url] : this.gateways.all();
    [this.#provingSince, this.#provers] = [performance.now(), Math.min(5, this.#provers + 1)];
    await this.#present.prove(urls[Math.floor(Math.random() * urls.length)]!);
  }

  examine(): void {
    const [now, newest, { policy }] = [performance.now(), this.#newest, this];
    const quietMs = now - this.#tickAt - this.founding.record.tick_ms;
    const hasWaited = Math.min(quietMs, now - this.wokeAt) > ASKING_MS_MAX;
    // What was said before our own network went down says nothing of the world now.
    if (policy.isSilent(now)) this.stalled.clear();
    const isDue = quietMs > HALT_MS && (hasWaited || policy.hasAskedAround);
    if (policy.bestLine !== null) this.#findHalt(policy.isLineHalted);
    else if (isDue && !newest && now < this.turnedAwayAt + TURNED_AWAY_MS) this.finding = "halted";
    else if (isDue && policy.isSilent(now)) this.finding = "unreachable";
    else if (!newest) this.finding = "connecting";
    // One witness that has no new tick may be cut off.
    else if (isDue) this.#findHalt(policy.opinionsAmong(this.stalled) > (policy.hasAskedAround ? 0 : 1));
    else if (quietMs < 0 && this.isCurrent) this.finding = "live";
    else if (quietMs < 0 && (this.#present.isProved || Date.now() - newest.boundaryMs > OLD_MS))
      this.finding = "catching_up";
  }

  /** Gateways that seem to show a halt may all be one witness's relays, so the word waits for their seats. */
  #findHalt(seemsHalted: boolean): void {
    if (!seemsHalted) this.finding = "connecting";
    else if (this.finding === "halted" || this.#knowsSeats()) this.finding = "halted";
  }

  /** A browser cannot read the header in which a stream names its seat. */
  #knowsSeats(): boolean {
    const [stalled, requests] = [[...this.policy.stalled], this.#seatRequests];
    if (stalled.length < 2) return true;
    for (const gateway of stalled.filter((it) => !requests.has(it))) {
      requests.set(gateway, false);
      void getJson(`${this.urls[gateway]}/v1/status`)
        .catch(() => null)
        .then((status) => {
          this.policy.handleSeat(gateway, Number.isInteger(status?.witness) ? status.witness : null);
          requests.set(gateway, true);
        });
    }
    return stalled.every((gateway) => requests.get(gateway));
  }
}
