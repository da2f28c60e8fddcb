// The secrets that this browser holds for one world. A key cannot be made again, so each has an entry of its own, which
// no write of another key, by this tab or another, can touch.
//
// Every entry is kept twice. IndexedDB says when a write is on the disk, while local storage loses its last seconds if
// the browser is killed. Local storage, in turn, is not evicted when the disk runs short. Both copies change inside one
// transaction of IndexedDB, in which tabs take turns, so no tab writes back a key that another has forgotten.

import { isSoleKey, liveKey, type Citizen, type Hex } from "../client/index.ts";
import { namesUnder, read, write } from "./storage.ts";

const STORE = "keys";

export interface Kept {
  citizen: number;
  secret: Hex;
  public: Hex;
  /** A join drew this id, and nothing has proved yet that the citizen is ours alone. False once the key was seen live. */
  isDrawn?: boolean;
  /** Through this tick, no newcomer can have replaced the citizen. It is 0 for the key that made the join. */
  safeUntil?: number;
  /** Made for another device, and kept only so that its link can be shown again. This page does not play with it. */
  isLent?: boolean;
  /** Made for guardians to approve. It counts as lent until it is an owner's. */
  isRequested?: boolean;
  /** A request was seen to have an approval. */
  wasApproved?: boolean;
  /** A request's claim was begun, so the key may have been an owner's. */
  wasClaimed?: boolean;
  /** Made to replace another key, by an action that may apply up to this tick. 0 once a record has ended that wait. */
  awaitedUntil?: number;
  /** The key that this one was made to replace. An open tab of 0.2.0 deletes that key's own entry. */
  replaces?: Pick<Kept, "secret" | "public">;
  /** A record has shown that it cannot act. It still opens the letters of its time, but the page does not offer to play with it. */
  isDead?: boolean;
}

/** Whether the key has been its citizen's. A record that lacks it has then dropped it, and is not about to add it. */
export const wasLive = ({ isDrawn, safeUntil }: Kept): boolean => isDrawn === false || (!isDrawn && safeUntil === 0);

/** Whether a record of this tick shows that the key cannot act, and is not about to. */
export function isDeadIn(me: Citizen, tick: number, key: Kept): boolean {
  if (key.isDrawn || liveKey(me, key.public)) return false;
  if (wasLive(key) || me.keys.some((it) => it.public === key.public)) return true;
  // The page of 0.1.0 noted neither tick with a key that it had only just announced.
  return tick > (key.awaitedUntil ?? (key.safeUntil === undefined ? Infinity : 0));
}

/** An owner's key if there is one. A drawn id counts only if the citizen is that key's alone. */
export function bestKey(me: Citizen, keys: Kept[]): Kept | undefined {
  const usable = keys.filter((key) => !key.isLent && (key.isDrawn ? isSoleKey : liveKey)(me, key.public));
  return usable.find((key) => liveKey(me, key.public)!.owner) ?? usable[0];
}

const resultOf = <T>(request: IDBRequest<T>) =>
  new Promise<T>((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

export class Keyring {
  readonly #prefix: string;

  constructor(readonly world: Hex) {
    this.#prefix = `hollowmere:${world}:key:`;
  }

  all(): Kept[] {
    const all = namesUnder(this.#prefix).flatMap((name) => read<Kept>(name) ?? []);
    for (const { citizen, replaces } of [...all])
      if (replaces && !all.some((it) => it.citizen === citizen && it.public === replaces.public))
        all.push({ ...replaces, citizen, isDrawn: false, isDead: true });
    return all;
  }

  of(citizen: number): Kept[] {
    return this.all().filter((kept) => kept.citizen === citizen);
  }

  find(citizen: number | undefined, secret: Hex | undefined): Kept | undefined {
    return this.all().find((kept) => kept.citizen === citizen && kept.secret === secret);
  }

  /** Puts back what local storage has lost. */
  restore(): Promise<void> {
    return this.#change((_, durable) => durable.forEach((kept) => this.#store(kept)));
  }

  /** Once this has returned, the key is on the disk and may be announced. `isDue` is asked when this tab has its turn. */
  keep(kept: Kept, isDue = () => true): Promise<void> {
    return this.#put(kept, isDue);
  }

  /** Does nothing if the key has been forgotten meanwhile. */
  amend(kept: Kept): Promise<void> {
    return this.#put(kept, (durable) =>
      [...durable, ...this.all()].some((it) => this.#nameOf(it) === this.#nameOf(kept)),
    );
  }

  /**
   * For `Custody` alone. Removes the chosen keys, with the ids that their joins drew in vain, if each `mayGo` when this
   * tab has its turn. Returns whether it did.
   */
  async remove(isChosen: (kept: Kept) => boolean, mayGo = (_: Kept) => true): Promise<boolean> {
    let isRemoved = false;
    await this.#change((store, durable) => {
      const all = [...durable, ...this.all()];
      const chosen = all.filter(isChosen);
      if (!(isRemoved = chosen.every((kept) => mayGo(kept)))) return;
      const isLostDraw = (kept: Kept) => kept.isDrawn && chosen.some(({ secret }) => secret === kept.secret);
      for (const kept of [...chosen, ...all.filter(isLostDraw)]) {
        store.delete(this.#nameOf(kept));
        localStorage.removeItem(this.#nameOf(kept));
      }
    });
    return isRemoved;
  }

  async #put(kept: Kept, isDue: (durable: Kept[]) => boolean): Promise<void> {
    try {
      await this.#change((store, durable) => {
        if (!isDue(durable)) return;
        this.#store(kept);
        store.put(kept, this.#nameOf(kept));
      });
    } catch (error) {
      throw new Error(`This browser cannot store a key (${(error as Error | null)?.name}). Its storage may be full.`);
    }
  }

  #store(kept: Kept): void {
    write(this.world, this.#nameOf(kept), kept);
  }

  #nameOf({ citizen, public: key }: Kept): string {
    return `${this.#prefix}${citizen}:${key}`;
  }

  /** `apply` is given all that IndexedDB holds, and no other tab's change comes between that and its own. */
  async #change(apply: (store: IDBObjectStore, durable: Kept[]) => void): Promise<void> {
    const opening = indexedDB.open(`hollowmere:${this.world}`);
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
    const database = await resultOf(opening);
    const transaction = database.transaction(STORE, "readwrite", { durability: "strict" });
    const store = transaction.objectStore(STORE);
    const applied = resultOf<Kept[]>(store.getAll()).then((durable) => apply(store, durable));
    database.close();
    const committed = new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error);
    });
    await Promise.all([applied, committed]);
  }
}
