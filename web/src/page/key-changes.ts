// Replacing and lending keys, and when a key may therefore be saved or forgotten.

import { liveKey, type Hex } from "../client/index.ts";
import { LIFE_TICKS } from "../client/protocol/actions.ts";
import type { Deed } from "./deeds.ts";
import type { Game } from "./game.ts";
import { bestKey, isDeadIn, wasLive, type Kept, type Keyring } from "./keyring.ts";

export class KeyChanges {
  /** The keys that this tab is making or announcing. */
  readonly #announcing = new Set<"add_key" | "replace_key">();

  constructor(
    readonly game: Game,
    readonly keyring: Keyring,
  ) {
    game.deeds.on("fate", (deed) => this.#forgetUnused(deed).catch((error) => game.complain(error)));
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

  /** Whether the player would still have the citizen if this browser forgot all its keys of it. */
  get mayForget(): boolean {
    if (this.isReplacingKey) return false;
    if (this.game.passkeys.isCovered) return true;
    const [{ me }, keys] = [this.game, this.#held];
    // Without a record, any of them may be the owner's.
    const needed = me ? [bestKey(me, [this.game.key!, ...keys]) ?? []].flat() : keys.filter(({ isLent }) => !isLent);
    return needed.every((key) => this.game.hasCopyOf(key.public));
  }

  /** The game goes over to the new key, also after a reload. */
  replaceKey(): Promise<void> {
    return this.#announceKey("replace_key", { awaitedUntil: this.#awaitedUntil });
  }

  lendKey(): Promise<void> {
    return this.#announceKey("add_key", { isLent: true });
  }

  /** A new key is saved before it is announced. */
  async #announceKey(type: "add_key" | "replace_key", purpose: Partial<Kept>): Promise<void> {
    if (this.#announcing.has(type)) return;
    const [{ citizen }, me] = [this.game.key!, this.game.me!];
    this.#announcing.add(type);
    this.game.changed();
    try {
      const made = await this.game.checker.call("newKey");
      const key = made.public;
      await this.keyring.keep({ ...made, ...purpose, citizen, safeUntil: this.game.safeUntilFor(key, me) });
      if (this.game.isSignedIn && this.game.key!.citizen === citizen)
        await this.game.act(type === "add_key" ? { type, key, owner: false } : { type, key });
      else await this.keyring.forget({ ...made, citizen });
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

  /** A new key whose announcement is proved to have come to nothing, or a lent one that was revoked. */
  async #forgetUnused({ citizen, verb, fate, isLookedUp }: Deed): Promise<void> {
    const kept = "key" in verb && this.keyring.of(citizen).find((it) => it.public === verb.key);
    if (!kept || kept.public === this.game.publicKey) return;
    const isDone = fate!.outcome?.type === "keys_changed";
    if (!isLookedUp) {
      if (verb.type === "revoke_key" ? isDone && kept.isLent : !isDone) await this.keyring.forget(kept);
    } else if (verb.type === "replace_key" && !isDone) {
      // The wait is over, but the secret stays: the tab that sent the action may yet sign it anew.
      await this.keyring.amend({ ...kept, awaitedUntil: 0 });
    }
    this.game.changed();
  }
}
