// The letters that this browser has read or sent.
//
// The world keeps only the newest, each for the keys that its recipient had then, and their writer cannot open them. So
// the page keeps a copy of each, beside the keys and no better guarded, and deletes the copies with the keys.

import { randomBytes } from "@noble/hashes/utils.js";
import { toHex } from "../client/borsh.ts";
import { refusalOf, type Hex, type Letter } from "../client/index.ts";
import type { Game } from "./game.ts";
import { read } from "./storage.ts";

/** More than a mailbox holds, which comes on top. */
const COPIES_KEPT = 300;

export interface Copy {
  id: Hex;
  /** The other citizen. */
  peer: number;
  tick: number;
  /** Null if no key of this browser opens it. */
  text: string | null;
  state: "sent" | "unread" | "read";
}

export class Letters {
  /** What has been typed and not yet sent, by recipient. */
  readonly drafts = new Map<number, string>();
  /** To whom a letter is on its way. */
  readonly sending = new Set<number>();
  #loaded: { citizen: number; copies: Copy[] } | undefined;

  constructor(readonly game: Game) {
    addEventListener("storage", ({ key }) => key?.includes(":letters:") && (this.#loaded = undefined));
  }

  /** Oldest first, and without those of muted citizens. */
  get all(): Copy[] {
    return this.#copiesOf(this.game.saved.citizen!).filter(({ peer }) => !this.game.hearing.isMuted(peer));
  }

  /** Takes all that the mailbox holds. */
  receive(citizen: number, letters: Letter[], friends: number[]): void {
    const copies = new Map(this.#copiesOf(citizen).map((copy) => [copy.id, copy]));
    const news = letters.filter(({ id, text }) => !copies.has(id) || (text !== null && copies.get(id)!.text === null));
    if (news.length === 0) return;
    for (const { id, from, tick, text } of news) copies.set(id, { id, peer: from, tick, text, state: "unread" });
    // A stranger's letter goes with the mailbox's, so that strangers cannot push a correspondence out.
    const inMailbox = new Set(letters.map(({ id }) => id));
    const known = new Set([
      ...friends,
      ...[...copies.values()].filter(({ state }) => state === "sent").map(({ peer }) => peer),
    ]);
    const all = [...copies.values()].sort((one, other) => one.tick - other.tick);
    const kept = new Set(all.filter(({ peer }) => known.has(peer)).slice(-COPIES_KEPT));
    this.#save(
      citizen,
      all.filter((copy) => kept.has(copy) || inMailbox.has(copy.id)),
    );
    const isOfFriend = news.some(({ from }) => friends.includes(from) && !this.game.hearing.isMuted(from));
    if (isOfFriend && this.game.panel !== "letters") this.game.notify("A friend has written to you");
  }

  markRead(peer: number): void {
    const citizen = this.game.saved.citizen!;
    const isNew = (copy: Copy) => copy.peer === peer && copy.state === "unread";
    if (!this.#copiesOf(citizen).some(isNew)) return;
    this.#save(
      citizen,
      this.#copiesOf(citizen).map((copy) => (isNew(copy) ? { ...copy, state: "read" } : copy)),
    );
    this.game.changed();
  }

  /** The draft stays until a tick has proved that it was delivered. Throws if the letter was refused. */
  async send(peer: number, text: string): Promise<void> {
    const { game } = this;
    const [citizen, draft] = [game.saved.citizen!, this.drafts.get(peer)];
    this.sending.add(peer);
    game.changed();
    try {
      const verb = await game.checker.call("letter", citizen, peer, text, game.now);
      const fate = game.saved.citizen === citizen ? await game.deeds.act(verb) : undefined;
      if (fate?.type !== "applied") return;
      const refusal = refusalOf(verb, fate.outcome);
      if (refusal) throw new Error(refusal);
      const copy: Copy = { id: toHex(randomBytes(16)), peer, tick: fate.tick, text, state: "sent" };
      this.#save(citizen, [...this.#copiesOf(citizen), copy]);
      if (this.drafts.get(peer) === draft) this.drafts.delete(peer);
    } finally {
      this.sending.delete(peer);
      game.changed();
    }
  }

  forget(citizen: number): void {
    localStorage.removeItem(this.#nameOf(citizen));
  }

  #copiesOf(citizen: number): Copy[] {
    if (this.#loaded?.citizen !== citizen)
      this.#loaded = { citizen, copies: read<Copy[]>(this.#nameOf(citizen)) ?? [] };
    return this.#loaded.copies;
  }

  #save(citizen: number, copies: Copy[]): void {
    // A lookup that ends after a log-out must not bring forgotten letters back.
    if (this.game.phase === "leaving") return;
    this.#loaded = { citizen, copies };
    this.game.store(this.#nameOf(citizen), copies);
  }

  #nameOf(citizen: number): string {
    return `hollowmere:${this.game.id}:letters:${citizen}`;
  }
}
