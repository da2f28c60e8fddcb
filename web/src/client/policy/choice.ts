// Which witness to try next: after trouble, or in the search for a near one.

import { LONG_AGO, NEVER } from "./types.ts";

/** No search can gain more than this on a witness that is so near. */
export const NEAR_MS = 60;
/** Beyond this a near witness would take 100 ms off each wait, which is worth a search and a move. */
const FAR_MS = 160;
/** Round trips that differ by no more than this count as equal. */
const MARGIN_MS = 30;
/** So many are measured, and so many more probes may return to the best of those. */
const [PROBES_MAX, SECOND_LOOKS] = [8, 2];
/** The search rests for this many timely ticks after the first departure, and at most 512 times as long. */
const [REST_TICKS, DOUBLINGS_MAX] = [8, 9];
/** So many gateways are tried in a row without a wait, so their order hardly matters. */
export const FREE_TRIES_MAX = 8;

export class Choice {
  readonly liars = new Set<number>();
  /** Those that were added, and have not yet been our own. */
  readonly newcomers = new Set<number>();
  /** Of those that were measured. `NEVER` for one that gave no answer, or did not keep up. */
  readonly roundTripsMs = new Map<number, number>();
  /** The one that has waited longest for its turn comes first. */
  #order: number[];
  readonly #left = new Set<number>();
  /** After a departure, only those count whose results are still of use. */
  #probes = 0;
  /** Whether the last probe went to a gateway that had been measured before. */
  #isSecondLook = false;
  #departures = 0;
  #restTicks = 0;
  /** Whether the next try goes by nearness. Only one in a row does. */
  #prefersNear = false;

  constructor(order: number[]) {
    this.#order = [...order];
  }

  get count(): number {
    return this.#order.length;
  }

  /** Newcomers come by seat, and neighbours may fail together. So in a long order, `luck` gives each its turn. */
  add(gateway: number, luck: number): void {
    const { count } = this;
    const place = count < FREE_TRIES_MAX ? count : 1 + (((512 * (luck + 1) + count) ** 2 % 65_521) % count);
    if (!this.#order.includes(gateway)) this.#order.splice(place, 0, gateway);
    this.newcomers.add(gateway);
    for (const known of [this.liars, this.#left, this.roundTripsMs]) known.delete(gateway);
  }

  remove(gateway: number): void {
    this.#order = this.#order.filter((other) => other !== gateway);
  }

  /** The nearest that is known, and then each in turn. A liar comes last, and the own one only if there is no other. */
  next(own?: number): number {
    const others = this.#order.filter((it) => it !== own);
    const nearest = this.#prefersNear ? this.#nearest(own) : undefined;
    const next = nearest ?? others.find((it) => !this.liars.has(it)) ?? others[0] ?? own!;
    this.#prefersNear = false;
    this.sendBack(next);
    return next;
  }

  /** If the own gateway is far: one that is known to be near, or else the next unmeasured, or in the end the nearest. */
  worthProbing(own: number, ownMs: number): number | undefined {
    if (ownMs <= FAR_MS || this.#probes >= PROBES_MAX + SECOND_LOOKS) return undefined;
    const nearest = this.#nearest(own);
    const within = (ms: number) => (nearest !== undefined && this.#roundTripMs(nearest) <= ms ? nearest : undefined);
    const others = this.#probes < PROBES_MAX ? this.#others(own) : [];
    return within(NEAR_MS) ?? others.find((it) => !this.roundTripsMs.has(it)) ?? within(ownMs - NEAR_MS);
  }

  /** The longest round trip for which the last probe is worth a move. */
  wantedMs(ownMs: number): number {
    if (ownMs <= FAR_MS) return LONG_AGO;
    return this.#isSecondLook ? ownMs - NEAR_MS : NEAR_MS;
  }

  sendBack(gateway: number): void {
    this.#order.sort((one, other) => Number(one === gateway) - Number(other === gateway));
  }

  /** Newcomers serve nobody before their switch, so after one that is not ready all others come first. */
  handleNotReady(gateway: number): void {
    if (!this.newcomers.has(gateway)) return;
    this.#order.sort((one, other) => Number(this.newcomers.has(one)) - Number(this.newcomers.has(other)));
  }

  bringForward(gateway: number): void {
    this.#order.sort((one, other) => Number(other === gateway) - Number(one === gateway));
    this.#prefersNear = false;
  }

  /** A gateway is passed over until it has answered its probe. */
  handleProbe(gateway: number): void {
    this.#isSecondLook = this.roundTripsMs.has(gateway);
    this.roundTripsMs.set(gateway, NEVER);
    this.#probes++;
  }

  /** We have left our own gateway because of trouble. */
  handleDeparture(gateway: number): void {
    this.#left.add(gateway);
    const known = this.#others(undefined).filter((it) => this.#roundTripMs(it) < NEVER);
    this.#probes = Math.min(known.length, PROBES_MAX);
    this.#restTicks = REST_TICKS << Math.min(this.#departures++, DOUBLINGS_MAX);
  }

  get hasDeparted(): boolean {
    return this.#departures > 0;
  }

  /** Returns whether the search may go on. */
  handleTimelyTick(): boolean {
    this.#restTicks = Math.max(0, this.#restTicks - 1);
    return (this.#prefersNear = this.#restTicks === 0);
  }

  #roundTripMs(gateway: number): number {
    return this.roundTripsMs.get(gateway) ?? NEVER;
  }

  /** The first in turn of those that are about as near as the nearest. */
  #nearest(own?: number): number | undefined {
    const known = this.#others(own).filter((it) => this.#roundTripMs(it) < NEVER);
    const leastMs = Math.min(...known.map((it) => this.#roundTripMs(it)));
    return known.find((it) => this.#roundTripMs(it) <= leastMs + MARGIN_MS);
  }

  #others(own?: number): number[] {
    return this.#order.filter((it) => it !== own && !this.liars.has(it) && !this.#left.has(it));
  }
}
