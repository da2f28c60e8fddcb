// Finds handles, friends, mute lists and letters, each from a proof, in any game that includes `hollowmere-social`.

import { blake3 } from "@noble/hashes/blake3.js";
import { encode, toHex, type Hex } from "../borsh.ts";
import { savable } from "../json.ts";
import type { Key } from "../protocol/actions.ts";
import type { Account } from "../protocol/records.ts";
import { Turns } from "../turns.ts";
import type { Proved } from "../world.ts";
import { HANDLE_RULE, placeOf, toHandle } from "./handles.ts";
import { SealedLetter, type HandleEntry, type SocialPage } from "./layouts.ts";
import { open, seal, textBytesMax } from "./letters.ts";

const BOXES = 4;
/** A citizen who has not acted for this long is resting, and nobody sees it. */
const ABOUT_TICKS = 300;
/** A long list of friends must not meet a gateway's limits, or a lookup's time limit. */
const MEMBERS_AT_ONCE = 8;

/** Where a game keeps these things. `C` is its citizen's record. */
export interface Society<C extends Account> {
  world: Hex;
  /** The directory's first id, or null if this world has none. */
  directory: number | null;
  /** Of one of the directory's entities. None if it is vacant. */
  entries(id: number, since: number): Promise<Proved<HandleEntry[]>>;
  /** Null unless the id is a citizen who has a handle. */
  member(id: number, since: number): Promise<Proved<{ record: C; handle: string; firstPage: number } | null>>;
  page(id: number, number: number, since: number): Promise<SocialPage>;
}

/** A citizen who has a handle. */
export interface Member<C> {
  id: number;
  handle: string;
  /** Whether it has acted in the last three minutes. */
  isAbout: boolean;
  actedAt: number;
  /** The keys to which its letters go: its owners', and not those that it gave to bots. */
  readers: Hex[];
  letterBytesMax: number;
  /** Its lists are on this page, and its mailboxes on the next four. */
  firstPage: number;
  record: C;
}

export interface Letter {
  /** The same each time that it is fetched. */
  id: Hex;
  from: number;
  tick: number;
  /** Null if none of the keys opens it. It is a stranger's text: never treat it as markup. */
  text: string | null;
}

/** Each lookup passes over an answer from before the tick `since`, as those of `World` do. */
export class Social<C extends Account> {
  readonly #society: Society<C>;
  readonly #turns = new Turns(MEMBERS_AT_ONCE);

  constructor(society: Society<C>) {
    this.#society = society;
  }

  /** The citizen with exactly this handle, which may be typed as `@Ada`. */
  async find(handle: string, since = 0): Promise<Proved<Member<C> | null>> {
    const holder = await this.#holder(handle, since);
    if (holder.value === null) return { ...holder, value: null };
    const found = await this.member(holder.value, since);
    return found.value?.handle === toHandle(handle) ? found : { ...found, value: null };
  }

  /** False if somebody has this handle or a look-alike. The game may still have reserved it. */
  async isFree(handle: string, since = 0): Promise<boolean> {
    return (await this.#holder(handle, since)).value === null;
  }

  /** Null unless the id is a citizen who has a handle. */
  async member(id: number, since = 0): Promise<Proved<Member<C> | null>> {
    const { value, ...proved } = await this.#turns.take(() => this.#society.member(id, since));
    if (!value) return { ...proved, value };
    const { keys, allowance } = value.record;
    const readers = keys.filter((key) => key.owner && key.revoked_at === null).map((key) => key.public);
    const isAbout = proved.certified.tick - allowance.at < ABOUT_TICKS;
    const more = { id, isAbout, actedAt: allowance.at, readers, letterBytesMax: textBytesMax(readers.length) };
    return { ...proved, value: { ...value, ...more } };
  }

  async friends(id: number, since = 0): Promise<Member<C>[]> {
    const { friends } = await this.mailbox(id, since);
    return (await Promise.all(friends.map((friend) => this.member(friend, since)))).flatMap(({ value }) => value ?? []);
  }

  /** A citizen's mute list, and those to whose lists it subscribes. Both are empty if it has no handle. */
  async lists(id: number, since = 0): Promise<{ muted: number[]; subscriptions: number[] }> {
    const [page] = await this.#pages(id, [0], since);
    const { muted, subscriptions } = page?.type === "lists" ? page : { muted: [], subscriptions: [] };
    return { muted, subscriptions };
  }

  /**
   * Whose text a citizen does not want to see: all on its own mute list, and all but its friends on the lists to which
   * it subscribes and on those of `moreKeepers`.
   */
  async hidden(id: number | null, moreKeepers: number[] = [], since = 0): Promise<Set<number>> {
    const own = id === null ? { muted: [], subscriptions: [] } : await this.lists(id, since);
    const keepers = [...new Set([...own.subscriptions, ...moreKeepers])];
    const listed = (await Promise.all(keepers.map((keeper) => this.lists(keeper, since)))).flatMap((it) => it.muted);
    const friends = new Set(id !== null && listed.length > 0 ? (await this.mailbox(id, since)).friends : []);
    const all = [...own.muted, ...listed.filter((other) => !friends.has(other))];
    return savable(new Set(all.filter((other) => other !== id)));
  }

  /** All of a citizen's mailboxes as one, with the oldest letter first. */
  async mailbox(id: number, since = 0): Promise<{ friends: number[]; letters: SealedLetter[] }> {
    const numbers = Array.from({ length: BOXES }, (_, box) => 1 + box);
    const boxes = (await this.#pages(id, numbers, since)).filter((page) => page.type === "box");
    return {
      friends: boxes.flatMap((box) => box.friends).sort((one, other) => one - other),
      letters: boxes.flatMap((box) => box.letters).sort((one, other) => one.tick - other.tick),
    };
  }

  /** Give every key that the citizen has had: a letter opens with those that were its owners' when it was written. */
  async letters(id: number, keys: Key[], since = 0): Promise<Letter[]> {
    return (await this.mailbox(id, since)).letters.map((letter) => this.open(id, letter, keys));
  }

  open(to: number, { from, tick, sealed }: SealedLetter, keys: Key[]): Letter {
    const address = { world: this.#society.world, from, to };
    const text = keys.reduce<string | null>((text, key) => text ?? open(address, key.secret, sealed), null);
    return { id: toHex(blake3(encode(SealedLetter, { from, tick, sealed }))), from, tick, text };
  }

  /** The verb that sends this text. Look `to` up just before, since its keys may change. */
  letter(from: number, to: Member<C>, text: string): { type: "letter"; to: number; sealed: Uint8Array } {
    const address = { world: this.#society.world, from, to: to.id };
    return savable({ type: "letter", to: to.id, sealed: seal(address, to.readers, text) });
  }

  async #holder(typed: string, since: number): Promise<Proved<number | null>> {
    const [handle, { directory }] = [toHandle(typed), this.#society];
    if (handle === null) throw new RangeError(HANDLE_RULE);
    if (directory === null) throw new Error("This world has no room for handles.");
    const { id, mark } = placeOf(directory, handle);
    const proved = await this.#society.entries(id, since);
    return { ...proved, value: proved.value.find((entry) => entry.mark === mark)?.citizen ?? null };
  }

  async #pages(id: number, numbers: number[], since: number): Promise<SocialPage[]> {
    const { value } = await this.member(id, since);
    return value ? Promise.all(numbers.map((number) => this.#society.page(id, value.firstPage + number, since))) : [];
  }
}
