// The secrets that this browser holds for one world. A key cannot be made again, so each has an entry of its own, which
// no write of another key, by this tab or another, can touch.
//
// Every entry is kept twice. IndexedDB says when a write is on the disk, while local storage loses its last seconds if
// the browser is killed. Local storage, in turn, is not evicted when the disk runs short.

import type { Hex } from "../client/index.ts";

const STORE = "keys";

export interface Kept {
  citizen: number;
  secret: Hex;
  public: Hex;
  /** A join drew this id, and nothing has proved yet that the citizen is ours alone. */
  isDrawn?: boolean;
  /** Through this tick, no newcomer can have replaced the citizen. It is 0 for the key that made the join. */
  safeUntil?: number;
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
    const names = Object.keys(localStorage).filter((name) => name.startsWith(this.#prefix));
    return names.sort().flatMap((name) => JSON.parse(localStorage.getItem(name) ?? "[]"));
  }

  find(citizen: number | undefined, secret: Hex | undefined): Kept | undefined {
    return this.all().find((kept) => kept.citizen === citizen && kept.secret === secret);
  }

  /** Puts back what local storage has lost. */
  async restore(): Promise<void> {
    const durable: Kept[] = await this.#commit((store) => store.getAll());
    for (const kept of durable) this.#store(kept);
  }

  /** Once this has returned, the key is on the disk and may be announced. */
  async keep(kept: Kept): Promise<void> {
    try {
      await this.#commit((store) => store.put(kept, this.#nameOf(kept)));
      this.#store(kept);
    } catch (error) {
      throw new Error(`This browser cannot store a key (${(error as Error | null)?.name}). Its storage may be full.`);
    }
  }

  /** With the ids that its join drew in vain. */
  async forget({ citizen, secret }: Kept): Promise<void> {
    for (const kept of this.all().filter((it) => it.secret === secret && (it.citizen === citizen || it.isDrawn))) {
      await this.#commit((store) => store.delete(this.#nameOf(kept)));
      localStorage.removeItem(this.#nameOf(kept));
    }
  }

  #store(kept: Kept): void {
    for (;;) {
      try {
        return localStorage.setItem(this.#nameOf(kept), JSON.stringify(kept));
      } catch (error) {
        if (!this.#dropLongestChain()) throw error;
      }
    }
  }

  /** A link can lead to a forged world, with hand-overs of any length. Returns whether another world had any. */
  #dropLongestChain(): boolean {
    const [longest] = Object.entries<string>(localStorage)
      .filter(([name]) => /^hollowmere:[0-9a-f]{64}$/.test(name) && name !== `hollowmere:${this.world}`)
      .sort(([, one], [, other]) => other.length - one.length)
      .map(([name, value]) => ({ name, saved: JSON.parse(value) }))
      .filter(({ saved }) => saved.handovers?.length);
    if (longest) localStorage.setItem(longest.name, JSON.stringify({ ...longest.saved, handovers: [] }));
    return Boolean(longest);
  }

  #nameOf({ citizen, public: key }: Kept): string {
    return `${this.#prefix}${citizen}:${key}`;
  }

  async #commit<T>(ask: (store: IDBObjectStore) => IDBRequest<T>): Promise<T> {
    const opening = indexedDB.open(`hollowmere:${this.world}`);
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
    const database = await resultOf(opening);
    const transaction = database.transaction(STORE, "readwrite", { durability: "strict" });
    const request = ask(transaction.objectStore(STORE));
    database.close();
    return new Promise((resolve, reject) => {
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
    });
  }
}
