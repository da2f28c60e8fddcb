// Which witness to try next: after trouble, or in the search for a near one.
//
// The order of the addresses is random. The search goes through that order and stops at the first witness that is near,
// so players spread evenly over the near ones, and being nearer still draws nobody. Nearness is only ever a round trip
// that we timed. Every near witness may be a cheat, so one that we left is never sought again, and each departure
// doubles the time for which nearness counts for nothing.

import type { Gateways } from "./gateways.ts";

/** A tenth of the usual tick. No search can gain more than this on a witness that is so near. */
export const NEAR_MS = 60;
/** Round trips that differ by no more than this count as equal. */
const MARGIN_MS = 30;
/** For a player who has no witness near. This many nearly always include one of the nearest quarter. */
const PROBES_MAX = 16;
/** The search rests for this many timely ticks after the first departure, and at most 512 times as long. */
const REST_TICKS = 8;
const DOUBLINGS_MAX = 9;

export const isNearer = (roundTripMs: number, otherMs: number) => roundTripMs + MARGIN_MS < otherMs;

export class Choice {
  /** Of those that were measured. Infinite for one that gave no answer, or did not keep up. */
  readonly roundTripsMs = new Map<string, number>();
  /** Those that have had a turn, with the longest ago first. */
  readonly #taken = new Set<string>();
  /** The one that goes before all others, until it has had its turn. */
  #first: string | undefined;
  readonly #left = new Set<string>();
  /** Since the last departure. */
  #probes = 0;
  #departures = 0;
  #restTicks = 0;
  /** Whether the next try after trouble goes by nearness. Only one in a row does. */
  #prefersNear = false;

  constructor(
    readonly gateways: Gateways,
    first?: string,
  ) {
    this.#first = first;
  }

  /**
   * After trouble: the nearest that is known, and then each in turn, so that a run of bad witnesses is no longer than
   * chance makes it. The own one only if there is no other: its link may have died unseen.
   */
  next(own?: string): string | undefined {
    let url = this.#prefersNear ? this.#nearest(own) : undefined;
    this.#prefersNear = false;
    if (url === undefined) {
      if (own !== undefined && this.#round()[0] === own) this.sendBack(own);
      url = this.#round()[0];
    }
    if (url !== undefined) this.sendBack(url);
    return url;
  }

  /** The first in turn that is known to be nearer than the own witness, which is `roundTripMs` away, or else may be. */
  worthProbing(own: string, roundTripMs: number): string | undefined {
    if (this.#probes >= PROBES_MAX) return undefined;
    const others = this.#others(own);
    const known = others.find((url) => isNearer(this.roundTripsMs.get(url) ?? Infinity, roundTripMs));
    return known ?? others.find((url) => !this.roundTripsMs.has(url));
  }

  /** Makes it the last in the round. */
  sendBack(url: string): void {
    this.#taken.delete(url);
    this.#taken.add(url);
  }

  /** Makes it the next after trouble. */
  bringForward(url: string): void {
    this.#taken.delete(url);
    [this.#first, this.#prefersNear] = [url, false];
  }

  /** A witness is passed over until it has answered its probe. */
  handleProbe(url: string): void {
    this.roundTripsMs.set(url, Infinity);
    this.#probes++;
  }

  /** We have left our own witness because of trouble. */
  handleDeparture(url: string): void {
    this.#left.add(url);
    this.#probes = 0;
    this.#restTicks = REST_TICKS << Math.min(this.#departures++, DOUBLINGS_MAX);
  }

  /** Returns whether the search may go on. */
  handleTimelyTick(): boolean {
    this.#restTicks = Math.max(0, this.#restTicks - 1);
    return (this.#prefersNear = this.#restTicks === 0);
  }

  /** The first in turn of those that are about as near as the nearest. */
  #nearest(own?: string): string | undefined {
    const roundTripMs = (url: string) => this.roundTripsMs.get(url) ?? Infinity;
    const known = this.#others(own).filter((url) => roundTripMs(url) < Infinity);
    const leastMs = Math.min(...known.map(roundTripMs));
    return known.find((url) => !isNearer(leastMs, roundTripMs(url)));
  }

  #others(own?: string): string[] {
    return this.#round().filter((url) => url !== own && !this.#left.has(url));
  }

  #round(): string[] {
    const all = this.gateways.all();
    const urls = new Set([...all.filter((url) => url === this.#first), ...all]);
    return [...[...urls].filter((url) => !this.#taken.has(url)), ...[...this.#taken].filter((url) => urls.has(url))];
  }
}
