// The entities and pages that one connection names (docs/reference/protocol.md, "Named entities").

import { check, toHex, type Hex } from "../borsh.ts";
import { EMPTY, entityHash, pageHash, pagesHash } from "./hashes.ts";
import type { HashChanges, Header, Name, Named, Proof } from "./layouts.ts";
import { ID_DEPTH, rootOf, type Leaf } from "./proofs.ts";

export const [NAMES_MAX, PAGE_NAMES_MAX] = [64, 16];
const [PAGES_MAX, PAGE_BYTES_MAX, RECORD_BYTES_MAX] = [4_096, 4_096, 16_384];

/** Null bytes stand for a vacant id, or a page that does not exist. */
export type NamedValue = Name & { bytes: Uint8Array | null };

interface Held {
  record: Uint8Array;
  leaf: Uint8Array;
  pageHashes: Uint8Array[] | null;
}

/** Rises as a list of names must. */
const rankOf = ({ entity, page }: Name) => entity * (PAGES_MAX + 1) + (page ?? -1);
const isBelow = (value: number, end: number) => Number.isInteger(value) && value >= 0 && value < end;
const isName = ({ entity, page }: Name) => isBelow(entity, 4 ** ID_DEPTH) && isBelow(page ?? 0, PAGES_MAX);

const isList = (names: Name[]) =>
  names.length <= NAMES_MAX &&
  names.filter(({ page }) => page !== null).length <= PAGE_NAMES_MAX &&
  names.every((name, at) => isName(name) && (at === 0 || rankOf(names[at - 1]!) < rankOf(name)));

/** In order, and each once. */
export function listOf(names: Name[]): Name[] {
  const list = [...new Map(names.map((name) => [rankOf(name), name])).values()];
  if (names.every(isName) && isList(list.sort((one, other) => rankOf(one) - rankOf(other)))) return list;
  throw new RangeError(
    `A stream names at most ${NAMES_MAX} things, of which ${PAGE_NAMES_MAX} may be pages. ` +
      `Ids are whole numbers below 2^24, and page numbers below ${PAGES_MAX}.`,
  );
}

function changed(old: Uint8Array[], { count, changed }: HashChanges): Uint8Array[] {
  check(count <= PAGES_MAX && changed.every(({ place }) => place < count), "a list of hashes is too long");
  const hashes = Array.from({ length: count }, (_, place) => old[place] ?? EMPTY);
  for (const { place, hash } of changed) hashes[place] = Uint8Array.from(hash);
  return hashes;
}

export class Naming {
  /** By its rank, from when on the monotonic clock the witness owes each name. */
  #dueAt = new Map<number, number>();
  /** The names that a list has dropped, and until when that list may still be on its way. */
  readonly #dropped = new Map<number, number>();
  #names: Name[] = [];
  #entities = new Map<number, Held>();
  #pages = new Map<Hex, Uint8Array>();
  #proof: Proof = { present: new Uint8Array(), hashes: [] };
  /** Whether a reply has come since the last update, and whether one came just before that. */
  #isFresh = false;
  #isOfLastUpdate = false;

  /** The connection is sent this list. The names that are new to it are due from `dueAt` at the latest. */
  ask(names: Name[], dueAt: number): void {
    const old = this.#dueAt;
    this.#dueAt = new Map(names.map(rankOf).map((rank) => [rank, old.get(rank) ?? dueAt]));
    for (const rank of old.keys()) if (!this.#dueAt.has(rank)) this.#dropped.set(rank, dueAt);
  }

  /** Checks all but the proof, which needs the header that follows. What is kept is copied out of its frame. */
  handleNamed(named: Named): void {
    const names = named.names ?? this.#names;
    const isShort = named.entities.length <= NAMES_MAX && named.pages.length <= PAGE_NAMES_MAX;
    check(isShort && isList(names), "the list of names is malformed");
    const [knownEntities, knownPages] = [new Map(this.#entities), new Map(this.#pages)];
    for (const { id, record, pages, page_hashes } of named.entities) {
      const pageHashes = page_hashes && changed(this.#entities.get(id)?.pageHashes ?? [], page_hashes);
      check(record.length <= RECORD_BYTES_MAX, "a record is too long");
      check(!pageHashes || toHex(pagesHash(pageHashes)) === toHex(pages), "the pages are not the entity's");
      knownEntities.set(id, { record: Uint8Array.from(record), leaf: entityHash(record, pages), pageHashes });
    }
    for (const page of named.pages) {
      check(page.length <= PAGE_BYTES_MAX, "a page is too long");
      knownPages.set(toHex(pageHash(page)), Uint8Array.from(page));
    }

    const [entities, pages] = [new Map<number, Held>(), new Map<Hex, Uint8Array>()];
    for (const { entity: id, page: number } of names) {
      const entity = knownEntities.get(id);
      check(entity && (number === null || entity.pageHashes), "a named entity was left out");
      entities.set(id, entity);
      const hash = number !== null && entity.pageHashes![number];
      if (!hash) continue;
      const page = knownPages.get(toHex(hash));
      check(page, "a named page was left out");
      pages.set(toHex(hash), page);
    }
    this.#proof = { present: named.present, hashes: changed(this.#proof.hashes, named.siblings) };
    [this.#names, this.#entities, this.#pages, this.#isFresh] = [names, entities, pages, true];
  }

  /** To be told of each update, also of one that is not used. */
  handleUpdate(): void {
    [this.#isOfLastUpdate, this.#isFresh] = [this.#isFresh, false];
  }

  /** What the last update's header proves of the names that were asked for. Null if one that is due is missing. */
  verify(header: Header, monotonicMs: number, mayBeFromHistory = false): NamedValue[] | null {
    if (this.#isOfLastUpdate) {
      const leaves = [...this.#entities].map(([id, { leaf }]): Leaf => [id, leaf]);
      check(rootOf(this.#proof, ID_DEPTH, leaves) === header.entities, "the named entities are not the certified ones");
    } else if (mayBeFromHistory) return [];
    const names = this.#isOfLastUpdate ? this.#names.filter((name) => this.#dueAt.has(rankOf(name))) : [];
    const proved = new Set(names.map(rankOf));
    if ([...this.#dueAt].some(([rank, dueAt]) => dueAt <= monotonicMs && !proved.has(rank))) return null;
    // A witness that has proved a name must go on.
    for (const [rank, until] of this.#dropped) if (until <= monotonicMs) this.#dropped.delete(rank);
    for (const rank of proved) if (!this.#dropped.has(rank)) this.#dueAt.set(rank, monotonicMs);
    return names.map((name) => ({ ...name, bytes: this.#bytesOf(name) }));
  }

  #bytesOf({ entity, page }: Name): Uint8Array | null {
    const { record, pageHashes } = this.#entities.get(entity)!;
    if (page === null) return record.length ? record : null;
    const hash = pageHashes![page];
    return hash ? this.#pages.get(toHex(hash))! : null;
  }
}
