// Getting a lost citizen back. Owners and guardians need only `act`, with the verbs of protocol/recovery.ts.

import { decode, encode } from "./borsh.ts";
import type { ClientOptions, GameClient } from "./client.ts";
import type { Types } from "./game.ts";
import { liveKey } from "./protocol/accounts.ts";
import type { Key } from "./protocol/actions.ts";
import { guardOf, type Guard } from "./protocol/recovery.ts";
import { AccountVerb } from "./protocol/records.ts";
import type { GameWorld } from "./world.ts";

const CLAIM = encode(AccountVerb, { type: "claim_recovery" });
/** While the end is far, so many ticks pass between two looks. */
const [LOOK_TICKS_MIN, LOOK_TICKS_MAX] = [2, 50];

/** A citizen's guardians as they are now. Each `due` is read against `open`. */
export interface Guarded<G extends Types> extends Guard {
  citizen: G["citizen"];
  open: number;
}

export async function lookUpGuard<G extends Types>(
  world: GameWorld<G, GameClient<G>>,
  id: number,
  since = 0,
): Promise<Guarded<G>> {
  // In this order, the record is at least as new as the clock.
  const { value: open } = await world.openTicks(since);
  const { value: entity } = await world.entity(id, since);
  const citizen = entity && world.game.asCitizen(entity);
  if (!citizen) throw new RangeError(`There is no citizen ${id}.`);
  return { ...guardOf(citizen, open), citizen, open };
}

/** Whether the key is an owner's, or can become one now. */
export function isRecoverable<G extends Types>({ citizen, recoveries, open }: Guarded<G>, key: string): boolean {
  return Boolean(liveKey(citizen, key)?.owner) || (recoveries.find((it) => it.key === key)?.due ?? Infinity) <= open;
}

/** One try at making the key an owner's. Null if that failed, as it does once an owner has cancelled. */
export async function claimRecovery<G extends Types, C extends GameClient<G>>(
  world: GameWorld<G, C>,
  id: number,
  key: Key,
  options?: ClientOptions,
): Promise<C | null> {
  const client = world.play(id, { ...options, key });
  const isOwner = () => liveKey(client.me, key.public)?.owner;
  try {
    await client.next(({ me }) => me !== undefined);
    if (!isOwner()) await client.act(decode(world.game.verb, CLAIM), { lifeTicks: 20 });
    if (isOwner()) return client;
  } catch (error) {
    client.close();
    throw error;
  }
  client.close();
  return null;
}

export interface RecoverOptions<G extends Types> extends ClientOptions {
  /** Told each look at the citizen's guardians. */
  onProgress?: (guarded: Guarded<G>) => void;
  signal?: AbortSignal;
}

/**
 * Waits until enough guardians have approved the key and the delay is over, and then plays the citizen as an owner.
 * Save the key before you hand out `requestFor(id, key.public)`. A later run with the same key goes on.
 */
export async function recover<G extends Types, C extends GameClient<G>>(
  world: GameWorld<G, C>,
  id: number,
  key: Key,
  { onProgress, signal, ...options }: RecoverOptions<G> = {},
): Promise<C> {
  for (let guarded: Guarded<G> | null = await lookUpGuard(world, id); ;) {
    let ticks = LOOK_TICKS_MAX;
    if (guarded) {
      onProgress?.(guarded);
      const client = isRecoverable(guarded, key.public) && (await claimRecovery(world, id, key, options));
      if (client) return client;
      const { guardians, change, recoveries, open } = guarded;
      if (!(change?.to ?? guardians).needed) throw new Error(`Citizen ${id} has no guardians.`);
      const due = change?.due ?? recoveries.find((it) => it.key === key.public)?.due ?? open + guardians.delay_ticks;
      ticks = Math.min(Math.max((due - open) / 4, LOOK_TICKS_MIN), LOOK_TICKS_MAX);
    }
    await pause(ticks * world.founding.record.tick_ms, signal);
    // A wait of days outlasts halts and outages.
    guarded = await lookUpGuard(world, id).catch((error: Error) => {
      if (error.message.startsWith("No witness could prove it")) return null;
      throw error;
    });
  }
}

function pause(ms: number, signal?: AbortSignal): Promise<void> {
  signal?.throwIfAborted();
  return new Promise((resolve, reject) => {
    const abort = () => (clearTimeout(timer), reject(signal!.reason));
    const timer = setTimeout(() => (signal?.removeEventListener("abort", abort), resolve()), ms);
    signal?.addEventListener("abort", abort, { once: true });
  });
}
