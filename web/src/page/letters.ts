// The letters that this browser has read or sent.
//
// The world keeps only the newest, each for the keys that its recipient had then, and their writer cannot open them. So
// the page keeps a copy of each, beside the keys and no better guarded, and deletes the copies with the keys.

import { sha256 } from "@noble/hashes/sha2.js";
import { toHex } from "../client/borsh.ts";
import { refusalOf, type Hex, type Letter } from "../client/index.ts";
import type { Deed } from "./deeds.ts";
import type { Game } from "./game.ts";
import { read } from "./storage.ts";

/** For correspondents, and as many again for strangers, who thus push no correspondence out. The mailbox comes on top. */
const COPIES_KEPT = 300;

export interface Copy {
  id: Hex;
  /** The other citizen. */
  peer: number;
  tick: number;
  /** Null if no key of this browser opens it. */
  text: string | null;
  /** A letter is `sending` from before it is signed until a tab learns its fate. */
  state: "sending" | "sent" | "undelivered" | "unread" | "read";
}

export const isOwn = ({ state }: Copy): boolean => state !== "unread" && state !== "read";

const idOfSent = ({ sealed }: { sealed: Uint8Array }) => toHex(sha256(sealed));

/** Takes copies oldest first. The longest correspondence loses its oldest, until the rest fit. */
function fairShare(copies: Copy[], room: number): Copy[] {
  const byPeer = new Map(copies.map(({ peer }) => [peer, [] as Copy[]]));
  for (const copy of copies) byPeer.get(copy.peer)!.push(copy);
  const threads = [...byPeer.values()];
  for (let count = copies.length; count > room; count--)
    threads.reduce((longest, thread) => (thread.length > longest.length ? thread : longest)).shift();
  return threads.flat();
}

export class Letters {
  /** What has been typed and not yet sent, by recipient. */
  readonly drafts = new Map<number, string>();
  /** To whom a letter is on its way. */
  readonly sending = new Set<number>();
  #loaded: { citizen: number; copies: Copy[] } | undefined;

  constructor(readonly game: Game) {
    addEventListener("storage", ({ key }) => key?.includes(":letters:") && (this.#loaded = undefined));
    game.deeds.on("fate", (deed) => this.#handleFate(deed));
  }

  /** Oldest first, and without those that muted citizens wrote. */
  get all(): Copy[] {
    return this.#copiesOf(this.game.saved.citizen!).filter(
      (copy) => isOwn(copy) || !this.game.hearing.isMuted(copy.peer),
    );
  }

  /** Takes all that the mailbox holds. */
  receive(citizen: number, letters: Letter[], friends: number[]): void {
    const copies = new Map(this.#copiesOf(citizen).map((copy) => [copy.id, copy]));
    const news = letters
      .filter(({ from }) => !this.game.hearing.isMuted(from))
      .filter(({ id, text }) => !copies.has(id) || (text !== null && copies.get(id)!.text === null));
    if (news.length === 0) return;
    for (const { id, from, tick, text } of news) copies.set(id, { id, peer: from, tick, text, state: "unread" });
    const inMailbox = new Set(letters.map(({ id }) => id));
    const all = [...copies.values()].sort((one, other) => one.tick - other.tick);
    const known = new Set([...friends, ...all.filter(isOwn).map(({ peer }) => peer)]);
    const [ofKnown, ofStrangers] = [
      all.filter(({ peer }) => known.has(peer)),
      all.filter(({ peer }) => !known.has(peer)),
    ];
    const seen = fairShare(
      ofStrangers.filter(({ state }) => state === "read"),
      COPIES_KEPT,
    );
    const unseen = fairShare(
      ofStrangers.filter(({ state }) => state === "unread"),
      COPIES_KEPT - seen.length,
    );
    const kept = new Set([...fairShare(ofKnown, COPIES_KEPT), ...seen, ...unseen]);
    this.#save(
      citizen,
      all.filter((copy) => kept.has(copy) || inMailbox.has(copy.id)),
    );
    const isOfFriend = news.some(({ from }) => friends.includes(from));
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
      if (game.saved.citizen !== citizen) return;
      const id = idOfSent(verb);
      this.#save(citizen, [...this.#copiesOf(citizen), { id, peer, tick: game.now, text, state: "sending" }]);
      const fate = await game.deeds.act(verb);
      const refusal = refusalOf(verb, fate?.outcome);
      if (fate?.type === "applied" && !refusal) {
        if (this.drafts.get(peer) === draft) this.drafts.delete(peer);
      } else if (
        !game.deeds.pendingInAnyTab(citizen).some((it) => it.verb.type === "letter" && idOfSent(it.verb) === id)
      ) {
        // The draft has the text.
        this.#save(
          citizen,
          this.#copiesOf(citizen).filter((copy) => copy.id !== id),
        );
      }
      if (refusal) throw new Error(refusal);
    } finally {
      this.sending.delete(peer);
      game.changed();
    }
  }

  #handleFate({ citizen, verb, fate }: Deed): void {
    if (verb.type !== "letter") return;
    const [id, copies] = [idOfSent(verb), this.#copiesOf(citizen)];
    const state = fate!.type === "applied" && !refusalOf(verb, fate!.outcome) ? "sent" : "undelivered";
    // A slow tab may learn of an earlier try's rejection last.
    const isOpen = (copy: Copy) => copy.id === id && copy.state !== "sent";
    if (copies.some(isOpen))
      this.#save(
        citizen,
        copies.map((copy) => (isOpen(copy) ? { ...copy, tick: fate!.tick, state } : copy)),
      );
  }

  #copiesOf(citizen: number): Copy[] {
    if (this.#loaded?.citizen !== citizen)
      this.#loaded = { citizen, copies: read<Copy[]>(this.game.noteName("letters", citizen)) ?? [] };
    return this.#loaded.copies;
  }

  #save(citizen: number, copies: Copy[]): void {
    // A lookup that ends after a log-out must not bring forgotten letters back.
    if (this.game.phase === "leaving") return;
    this.#loaded = { citizen, copies };
    this.game.store(this.game.noteName("letters", citizen), copies);
  }
}
