// Replacing and lending keys, and which keys may therefore be saved.

import { liveKey, type Hex } from "../client/index.ts";
import { LIFE_TICKS } from "../client/protocol/actions.ts";
import type { Deed } from "./deeds.ts";
import type { Game } from "./game.ts";
import { isDeadIn, wasLive, type Kept, type Keyring } from "./keyring.ts";

export class KeyChanges {
  /** The keys that this tab is making or announcing. */
  readonly #announcing = new Set<"add_key" | "replace_key">();

  constructor(
    readonly game: Game,
    readonly keyring: Keyring,
  ) {
    game.deeds.on("fate", (deed) => this.#endWait(deed).catch((error) => game.complain(error)));
    game.deeds.on("signedAnew", (deed) => this.#awaitAgain(deed).catch((error) => game.complain(error)));
    game.on("tick", () => this.#dateSuccessors().catch(() => {}));
  }

  get #held(): Kept[] {
    return this.keyring.of(this.game.key!.citizen);
  }

  /** Of all keys that may open a letter, also those that were revoked since it was written. */
  get secrets(): Hex[] {
    return this.#held.filter(({ isLent }) => !isLent).map(({ secret }) => secret);
  }

  /** Whether a replacement of the key in use, by any tab or an earlier page, may still apply. */
  get isReplacingKey(): boolean {
    if (this.#announcing.has("replace_key")) return true;
    const { me } = this.game;
    const isAboutToSwitch =
      me && this.game.isKeyRevoked && this.#others.some(({ public: key }) => liveKey(me, key) !== undefined);
    return (
      Boolean(isAboutToSwitch) ||
      this.#successors.some(({ public: key, awaitedUntil }) =>
        me ? !this.#isListed(key) && this.game.tick!.recordTick < (awaitedUntil ?? Infinity) : Boolean(awaitedUntil),
      )
    );
  }

  /** The keys that the page could go over to. */
  get #others(): Kept[] {
    return this.#held.filter((kept) => !kept.isLent && !kept.isDrawn && kept.public !== this.game.publicKey);
  }

  /** The keys that may have been made to replace the one in use. The page of 0.1.0 marked none as such. */
  get #successors(): Kept[] {
    return this.#others.filter((kept) => !wasLive(kept));
  }

  #isListed(key: Hex): boolean {
    return this.game.me!.keys.some((it) => it.public === key);
  }

  /** The last tick in which a replacement that has been asked for by now can apply. */
  get #awaitedUntil(): number {
    const { founded_at_ms, tick_ms } = this.game.record;
    const byWall = (Date.now() - founded_at_ms) / tick_ms;
    const present = Math.ceil(Math.max(byWall, this.game.now + (performance.now() - this.game.tickAt) / tick_ms));
    // One life for the action, and one for the time until it is signed.
    return present + 2 * LIFE_TICKS;
  }

  /**
   * An unmarked key that the record lacks is awaited from the first current tick at which a page finds it. The end of a
   * wait is noted too, for a later page that gets no record.
   */
  async #dateSuccessors(): Promise<void> {
    if (!this.game.me || this.game.health !== "live") return;
    const undated = this.#successors.filter((kept) => kept.awaitedUntil === undefined && !this.#isListed(kept.public));
    const awaited = this.#successors.filter((kept) => kept.awaitedUntil);
    const dead = awaited.filter((kept) => isDeadIn(this.game.me!, this.game.tick!.recordTick, kept));
    for (const kept of undated) await this.keyring.amend({ ...kept, awaitedUntil: this.#awaitedUntil });
    for (const kept of dead) await this.keyring.amend({ ...kept, awaitedUntil: 0 });
  }

  get isLendingKey(): boolean {
    return (
      this.#announcing.has("add_key") ||
      this.game.deeds.own.some(({ verb, fate }) => verb.type === "add_key" && !verb.owner && !fate)
    );
  }

  /** The key in use, unless a copy of it would be dead or about to die. */
  get keyToSave(): Kept | undefined {
    return this.game.isKeyRevoked || this.isReplacingKey ? undefined : this.game.key;
  }

  /** The live second keys that were made in this browser, oldest first. */
  get lentKeys(): Kept[] {
    const held = this.#held.filter((kept) => kept.public !== this.game.publicKey);
    const live = this.game.me?.keys.filter((key) => key.revoked_at === null && !key.owner) ?? [];
    return live.flatMap((key) => held.filter((kept) => kept.public === key.public));
  }

  /** The keys that can no longer act, but may open letters. A key file carries them. */
  get pastKeys(): Kept[] {
    const { me, tick } = this.game;
    const isPast = (kept: Kept) =>
      me ? !liveKey(me, kept.public) && (kept.isDead || isDeadIn(me, tick!.recordTick, kept)) : kept.isDead;
    return this.#others.filter(isPast);
  }

  /** The game goes over to the new key, also after a reload. */
  replaceKey(): Promise<void> {
    const replaces = { secret: this.game.key!.secret, public: this.game.publicKey! };
    return this.#announceKey("replace_key", { awaitedUntil: this.#awaitedUntil, replaces });
  }

  lendKey(): Promise<void> {
    return this.#announceKey("add_key", { isLent: true });
  }

  /** A new key is saved before it is announced. */
  async #announceKey(type: "add_key" | "replace_key", purpose: Partial<Kept>): Promise<void> {
    if (this.#announcing.has(type)) return;
    const [{ citizen, replaces }, me] = [this.game.key!, this.game.me!];
    this.#announcing.add(type);
    this.game.changed();
    try {
      const made = await this.game.checker.call("newKey");
      const key = made.public;
      // The entry that is about to end may be all that holds the key before it.
      const earlier = purpose.replaces && this.keyring.find(citizen, replaces?.secret);
      if (earlier) await this.keyring.amend(earlier);
      await this.keyring.keep({ ...made, ...purpose, citizen, safeUntil: this.game.safeUntilFor(key, me) });
      if (this.game.isSignedIn && this.game.key!.citizen === citizen)
        await this.game.act(type === "add_key" ? { type, key, owner: false } : { type, key });
      else await this.game.custody.dropUnused({ ...made, citizen });
    } catch (error) {
      this.game.complain(error);
    }
    this.#announcing.delete(type);
    this.game.changed();
  }

  async #awaitAgain({ citizen, verb }: Deed): Promise<void> {
    const kept = verb.type === "replace_key" && this.keyring.of(citizen).find((it) => it.public === verb.key);
    if (kept) await this.keyring.amend({ ...kept, awaitedUntil: this.#awaitedUntil });
    this.game.changed();
  }

  /** The secret stays, since the tab that sent the action may yet sign it anew. */
  async #endWait({ citizen, verb, fate, isLookedUp }: Deed): Promise<void> {
    if (verb.type !== "replace_key" || !isLookedUp || fate!.outcome?.type === "keys_changed") return;
    const kept = this.keyring.of(citizen).find((it) => it.public === verb.key);
    if (kept && kept.public !== this.game.publicKey) await this.keyring.amend({ ...kept, awaitedUntil: 0 });
    this.game.changed();
  }
}
