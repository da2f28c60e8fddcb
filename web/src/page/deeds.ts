// What the player has asked for, from the click to the fate.
//
// An action is in local storage from its signing until its fate is known, so a page that is opened later looks the fate
// up and reports it. Whichever tab learns of a rejection first removes the entry, and only that tab may send the verb again.
// A rejection is stored in turn, until the player dismisses it.

import { randomBytes } from "@noble/hashes/utils.js";
import { decode, fromHex, toHex } from "../client/borsh.ts";
import { Emitter } from "../client/emitter.ts";
import { isUsed } from "../client/gaps.ts";
import { liveKey, Verb, type Fate, type Hex } from "../client/index.ts";
import { Action, type ActionBody } from "../client/protocol/layouts.ts";
import type { Game } from "./game.ts";
import { isClaim } from "./quests.ts";
import { namesUnder, read } from "./storage.ts";
import { deedInWords, REVOKED, notDoneInWords, verbInWords } from "./words.ts";

const DEEDS_KEPT = 30;
const LOOK_TICKS = 3;
/** Once an action's life is over, so many lookups may fail before the player is told that nobody has its ticks. */
const FAILURES_MAX = 10;

/** Something that the player asked for. It is pending until it has a fate. */
export interface Deed {
  /** Of its entry in local storage. */
  name: string;
  citizen: number;
  verb: Verb;
  /** The key that signs it. */
  signer: Hex;
  fate?: Fate;
  /** Its fate comes from a lookup, and not from the client that sent it. */
  isLookedUp?: boolean;
  /** Whether its key could no longer act when the fate came. */
  isKeyRevoked?: boolean;
  /** By `performance.now`. Ticks would not do for how long a result is shown, since they come in a rush after a halt. */
  settledAt?: number;
}

export interface Rejection {
  /** Of its entry in local storage. */
  name: string;
  citizen: number;
  text: string;
}

const rejectionNameOf = ({ name }: Deed): string => name.replace(":action:", ":rejected:");

/** Errands send several of these in a tick, and the map shows what they did. They are not stored. */
export const isStep = ({ type }: Verb): boolean => type === "move" || type === "gather" || type === "attack";

export const bodyOf = (signed: Hex): ActionBody => decode(Action, fromHex(signed)).body;

function askedIn(signed: Hex): Pick<Deed, "citizen" | "verb" | "signer"> {
  const { citizen, verb, key } = bodyOf(signed);
  return { citizen, verb: decode(Verb, verb), signer: key };
}

export class Deeds extends Emitter<{ fate: Deed; signedAnew: Deed }> {
  /** Those that the player has yet to dismiss. */
  rejected: Rejection[] = [];
  #all: Deed[] = [];

  constructor(readonly game: Game) {
    super();
    this.on("signedAnew", (deed) => this.dismiss([{ name: rejectionNameOf(deed) }]));
    // An entry may be written anew and removed again between two lookups, so reading it then is not enough.
    addEventListener("storage", ({ key, newValue }) => {
      const deed = this.#all.find(({ name }) => name === key);
      if (deed && newValue) this.#handleSignedAnew(deed, JSON.parse(newValue));
    });
  }

  /** Those of the citizen who is being played, oldest first. */
  get own(): Deed[] {
    return this.#all.filter(({ citizen }) => citizen === this.game.saved.citizen);
  }

  /** A button's verb may not be valid yet, so it is compared field by field and not by its bytes. */
  isPending(verb: Verb): boolean {
    const isSame = (other: Record<string, unknown>) =>
      Object.entries(verb).every(([field, value]) => JSON.stringify(value) === JSON.stringify(other[field]));
    return this.own.some((deed) => !deed.fate && isSame(deed.verb));
  }

  /** Those that may still apply, with the key that signs each. Steps of other tabs are not stored, and so not known. */
  pendingInAnyTab(citizen: number): { verb: Verb; signer: Hex }[] {
    const stored = namesUnder(this.#prefix).flatMap((name) => read<Hex>(name) ?? []);
    return [...stored.map(askedIn), ...this.#all.filter(({ fate }) => !fate)].filter((it) => it.citizen === citizen);
  }

  /** Takes up the rejections that were not dismissed on an earlier page. */
  recallRejections(): void {
    this.rejected = namesUnder(`hollowmere:${this.game.id}:rejected:`).flatMap((name) => read<Rejection>(name) ?? []);
  }

  dismiss(rejections: Pick<Rejection, "name">[] = this.rejected): void {
    for (const { name } of rejections) localStorage.removeItem(name);
    this.rejected = this.rejected.filter(({ name }) => !rejections.some((it) => it.name === name));
  }

  #reject(deed: Deed, text: string): void {
    if (isStep(deed.verb)) return;
    const rejection = { name: rejectionNameOf(deed), citizen: deed.citizen, text };
    this.rejected.push(rejection);
    this.dismiss(this.rejected.slice(0, -DEEDS_KEPT));
    this.game.store(rejection.name, rejection);
  }

  /** Takes up the actions that were stored by an earlier page, or by another tab. */
  resume(): void {
    for (const name of namesUnder(this.#prefix)) {
      const signed = read<Hex>(name);
      if (!signed || this.#all.some((deed) => deed.name === name)) continue;
      void this.#lookUp(this.#add({ name, ...askedIn(signed) }), signed);
    }
  }

  /** Undefined if the action was not sent, or this tab's client ended first. */
  async act(verb: Verb): Promise<Fate | undefined> {
    const { game } = this;
    const name = `${this.#prefix}${Date.now()}-${toHex(randomBytes(8))}`;
    const deed = this.#add({ name, citizen: game.saved.citizen!, verb, signer: game.publicKey! });
    if (game.isKeyRevoked) {
      this.#reject(deed, notDoneInWords(verb, REVOKED));
      return void this.#drop(deed);
    }
    let [signed, isStored] = [undefined as Hex | undefined, false];
    const store = (action: Hex) => {
      if (signed) this.emit("signedAnew", deed);
      signed = action;
      isStored = !isStep(verb) && game.store(name, action);
    };
    // Another tab with this key may take our sequence number, or leap past it. The action is then proved never to
    // apply, so the verb can safely be sent again. But not a claim, which that tab has probably made.
    const maySendAgain = () =>
      !isClaim(verb) && game.saved.citizen === deed.citizen && (!isStored || read(name) !== null);
    try {
      let fate: Fate;
      do fate = await game.checker.act(verb, store);
      while (this.#wasShutOut(fate) && maySendAgain());
      this.#settle(deed, fate);
    } catch (error) {
      // A change of citizen or key closes the client, but what it has sent may still apply.
      if (signed && !isStep(verb)) void this.#lookUp(deed, signed);
      else this.#drop(deed);
      if (!signed) game.complain(error);
    }
    return deed.fate;
  }

  get #prefix(): string {
    return `hollowmere:${this.game.id}:action:`;
  }

  #add(deed: Deed): Deed {
    this.#all = [...this.#all.filter((old, i) => !old.fate || i >= this.#all.length - DEEDS_KEPT), deed];
    this.game.changed();
    return deed;
  }

  #drop(deed: Deed): void {
    localStorage.removeItem(deed.name);
    this.#all = this.#all.filter((other) => other !== deed);
    this.game.changed();
  }

  /** By the tab that sent it. Whatever this tab has learnt of the earlier action says nothing about the verb. */
  #handleSignedAnew(deed: Deed, signed: Hex): void {
    this.#all = this.#all.filter((other) => other !== deed);
    this.emit("signedAnew", deed);
    void this.#lookUp(this.#add({ name: deed.name, ...askedIn(signed) }), signed);
  }

  async #lookUp(deed: Deed, signed: Hex): Promise<void> {
    const { game } = this;
    deed.isLookedUp = true;
    for (let [due, failures] = [0, 0]; failures < FAILURES_MAX; due = game.now + LOOK_TICKS) {
      await new Promise<void>((resolve) => {
        const stop = game.on("tick", ({ tick }) => tick >= due && (stop(), resolve()));
      });
      const proved = await game.checker.call("fate", signed).catch(() => undefined);
      if (!this.#all.includes(deed)) return;
      // A fate waits for the record that shows it, if the page follows one.
      const shownTick = game.isSignedIn ? game.tick!.recordTick : Infinity;
      // The tab that sent it may be open still, and have signed it anew.
      const latest: Hex = read<Hex>(deed.name) ?? signed;
      if (latest !== signed) signed = latest;
      else if (proved && proved.value.tick <= shownTick) return this.#settle(deed, proved.value);
      else if (proved === undefined && game.now > bodyOf(signed).expiry) failures++;
    }
    this.#drop(deed);
    game.complain(`No witness can prove what became of “${verbInWords(deed.verb)}”. It may have been done.`);
  }

  #settle(deed: Deed, fate: Fate): void {
    const { me } = this.game;
    const isOwn = deed.citizen === this.game.saved.citizen;
    const isKeyRevoked = Boolean(me && isOwn && !liveKey(me, bodyOf(fate.signed).key));
    Object.assign(deed, { fate, isKeyRevoked, settledAt: performance.now() });
    if (fate.type !== "applied") this.#reject(deed, deedInWords(deed));
    this.emit("fate", deed);
    localStorage.removeItem(deed.name);
    this.game.changed();
  }

  #wasShutOut({ type, signed }: Fate): boolean {
    if (type !== "expired") return type === "displaced";
    const { key, sequence } = bodyOf(signed);
    const live = this.game.me && liveKey(this.game.me, key);
    return Boolean(live && isUsed(live.window, sequence));
  }
}
