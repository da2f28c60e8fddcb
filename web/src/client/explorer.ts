// Finding an action by its id, and a citizen's past (docs/reference/protocol.md, "Looking back"). An index only says where to
// look. All that is returned here, but for an index's word on what it covers, was proved by `World.actions`.

import { check, Lie, type Hex } from "./borsh.ts";
import { isUsed, WINDOW_NUMBERS } from "./gaps.ts";
import { Gateways } from "./gateways.ts";
import { getJson } from "./http.ts";
import { TwoChains } from "./protocol/founding.ts";
import type { Account } from "./protocol/records.ts";
import { LAST_ID } from "./protocol/listing.ts";
import type { Applied, World } from "./stock.ts";
import type { Proved } from "./world.ts";

/** So many gateways are asked which indexes they know, and so many of those that each names are tried. */
const GATEWAYS_ASKED = 8;
const NAMED_MAX = 2;
const PLACES_MAX = 4;
const TICKS_MAX = 10;

export interface Place {
  tick: number;
  citizen: number;
}

export interface Past {
  /** Newest first. Of each tick that occurs here, all of the citizen's. */
  actions: Applied[];
  /** Where the next page begins. Null if no index lists anything older, which proves nothing. */
  next: number | null;
  /** False if no index gave an answer that could be checked, so that only the tick asked for was looked at. */
  hasIndex: boolean;
}

/** What a citizen's account proves about a list of its actions. */
export interface Accounting {
  /** Actions that the account counts and the list lacks. They may be older than the list. */
  unlisted: number;
  /** Those of them that are numbered above a listed action of the same key: left out, or applied out of order. */
  gaps: number;
  /** The list has every action of every key that the account holds. */
  isWhole: boolean;
  /** The list reaches back beyond the last 512 numbers of a key, of which alone the account can tell. */
  isBeyond: boolean;
}

/** Every receipt uses one sequence number, and an account marks the numbers that were used. */
export function accountFor({ keys }: Account, actions: Applied[]): Accounting {
  const total = { unlisted: 0, gaps: 0, isWhole: true, isBeyond: false };
  for (const { public: key, window } of keys) {
    const listed = new Set(actions.filter((action) => action.key === key).map(({ sequence }) => sequence));
    const lowest = window.highest < WINDOW_NUMBERS ? 0n : window.highest - WINDOW_NUMBERS + 1n;
    let isAboveListed = [...listed].some((sequence) => sequence < lowest);
    total.isBeyond ||= isAboveListed;
    total.isWhole &&= lowest === 0n;
    for (let sequence = lowest; sequence <= window.highest; sequence++) {
      if (listed.has(sequence)) isAboveListed = true;
      else if (isUsed(window, sequence)) {
        total.unlisted++;
        if (isAboveListed) total.gaps++;
      }
    }
  }
  return { ...total, isWhole: total.isWhole && total.unlisted === 0 };
}

const isWithin = (value: unknown, most: number) =>
  Number.isSafeInteger(value) && (value as number) >= 0 && (value as number) <= most;

export class Explorer {
  readonly #liars = new Set<string>();

  constructor(readonly world: World) {}

  /**
   * The action with this id. With its `place` it needs no index, however old it is.
   * Null proves nothing: the action may be older than every index, or they may hide it.
   */
  async action(id: Hex, place?: Place): Promise<Proved<Applied> | null> {
    if (!/^[0-9a-f]{64}$/.test(id)) throw new RangeError("An action's id is 64 hex digits, in lower case.");
    const lookAt = async ({ tick, citizen }: Place) => {
      const proved = await this.world.actions(tick, citizen, citizen);
      const value = proved.value.actions.find((action) => action.id === id);
      return value ? { ...proved, value } : null;
    };
    if (place) return lookAt(place);
    const found = await this.#askIndexes(`actions/${id}`, async ({ places }) => {
      check(Array.isArray(places) && places.length <= PLACES_MAX, "the index gave no list of places");
      // An index keeps only the start of an id, so a place without the action convicts nobody.
      for (const place of places) {
        check(isWithin(place?.tick, Infinity) && isWithin(place.citizen, LAST_ID), "the index named no place");
        const proved = await lookAt(place);
        if (proved) return proved;
      }
      return null;
    });
    if (found.length === 0)
      throw new Error("No index gave an answer that could be checked, and an id alone needs one.");
    return found.find(Boolean) ?? null;
  }

  /**
   * Some ticks' worth of a citizen's actions, back from the tick `through`. Begin at its account's `allowance.at`.
   * They end with its join. All indexes are asked, so an action is left out only if none of them names its tick.
   */
  async past(citizen: number, through: number): Promise<Past> {
    const fetched = new Map<number, Promise<Applied[]>>();
    const fetchTick = async (tick: number) =>
      (await this.world.actions(tick, citizen, citizen)).value.actions.toReversed();
    const actionsIn = (tick: number) => fetched.get(tick) ?? fetched.set(tick, fetchTick(tick)).get(tick)!;
    const newest = await actionsIn(through);
    const lists = await this.#askIndexes(`citizens/${citizen}/${through}`, async ({ ticks }) => {
      const isFalling = (tick: number, at: number) => isWithin(tick, at === 0 ? through : ticks[at - 1] - 1);
      check(Array.isArray(ticks) && ticks.length <= TICKS_MAX && ticks.every(isFalling), "the index gave no ticks");
      const older = await Promise.all(ticks.filter((tick) => tick < through).map(actionsIn));
      check(!older.some(({ length }) => length === 0), "the index named a tick in which the citizen did nothing");
      return ticks as number[];
    });
    // A list that passes ticks over reaches further back, to where the others have not vouched for it yet.
    const named = new Set(lists.flat().filter((tick) => tick < through || newest.length > 0));
    const ticks = [...named].sort((one, other) => other - one).slice(0, TICKS_MAX);
    const older = await Promise.all(ticks.filter((tick) => tick < through).map(actionsIn));
    const [actions, hasIndex] = [[...newest, ...older.flat()], lists.length > 0];
    // Anything before the join was done by a lapsed citizen who had the id.
    const join = actions.find(({ outcome }) => outcome?.type === "joined");
    if (join) return { actions: actions.filter(({ tick }) => tick >= join.tick), next: null, hasIndex };
    return { actions, next: ticks.length < TICKS_MAX ? null : ticks.at(-1)! - 1, hasIndex };
  }

  /** Asks every index that can be found, all at once. Returns what `follow` made of each answer that it could check. */
  async #askIndexes<T>(path: string, follow: (answer: any) => Promise<T>): Promise<T[]> {
    const [asked, found] = [new Set<string>(), [] as T[]];
    const ask = async (url: string) => {
      if (asked.has(url) || this.#liars.has(url)) return;
      asked.add(url);
      try {
        found.push(await follow(await getJson(`${url}/v1/index/${path}`)));
      } catch (error) {
        if (error instanceof TwoChains) throw error;
        if (!(error instanceof Lie)) return;
        this.#liars.add(url);
        this.world.gateways.drop(url, error.message);
      }
    };
    const askThrough = async (url: string) => {
      const known = await getJson(`${url}/v1/index`).catch(() => null);
      const named = Array.isArray(known?.others) ? new Gateways(known.others).all().slice(0, NAMED_MAX) : [];
      await Promise.all([...(known?.is_kept || known?.covered ? [url] : []), ...named].map(ask));
    };
    await Promise.all(this.world.gateways.all().slice(0, GATEWAYS_ASKED).map(askThrough));
    return found;
  }
}
