// Notices a key that came from elsewhere, as those of a finished recovery do, however long the page was closed.

import { liveKey, type Citizen, type Hex } from "../client/index.ts";
import type { Game } from "./game.ts";
import { read } from "./storage.ts";

const liveKeysOf = (me: Citizen) => me.keys.filter((key) => key.revoked_at === null);

/** A key is known in one role. A second key that has become an owner's is news. */
const roleOf = (key: Hex, isOwner: boolean) => (isOwner ? key : `${key}:second`);
/** The browser goes on knowing a passkey's key as such, so its end is noted. */
const endOf = (key: Hex) => `ended:${key}`;

export class Owners {
  constructor(readonly game: Game) {}

  /** For a sign-in that brings a citizen to this browser. The keys that it has then are the player's own. */
  acceptAll(citizen: number, me: Citizen): void {
    const keys = liveKeysOf(me).map((key) => roleOf(key.public, key.owner));
    this.game.store(this.game.noteName("owners", citizen), keys);
  }

  /**
   * The live keys that this browser neither made, nor found at its first sign-in, nor was told about by the player.
   * An owner is told of second keys too, since one outlives the owner's key that added it.
   */
  get strange(): Citizen["keys"] {
    const { game } = this;
    const own = game.me && liveKey(game.me, game.publicKey!);
    // An older record may list a second key that this browser has revoked and deleted.
    if (!own || game.tick!.recordTick < (game.stored.keysChangedAt ?? 0)) return [];
    const held = game.keys.keyring.of(game.saved.citizen!).filter(({ isDead }) => !isDead);
    const known = [...held.map((kept) => roleOf(kept.public, !kept.isLent || !!kept.isRequested)), ...this.#accepted];
    const isPasskey = (key: Hex) => game.passkeys.holds(key) && !known.includes(endOf(key));
    const isKnown = (key: Hex, isOwner: boolean) =>
      key === own.public || isPasskey(key) || known.includes(key) || known.includes(roleOf(key, isOwner));
    return liveKeysOf(game.me!).filter((key) => (key.owner || own.owner) && !isKnown(key.public, key.owner));
  }

  accept(key: Hex, isOwner: boolean): void {
    this.game.store(this.#name, [...this.#accepted, roleOf(key, isOwner)]);
    this.game.changed();
  }

  /** A revoked key may be in other hands, so it is news if it returns. */
  forgetRevoked(me: Citizen): void {
    const revoked = me.keys.filter((key) => key.revoked_at !== null && !liveKey(me, key.public));
    const accepted = this.#accepted;
    const kept = accepted.filter((role) => !revoked.some((key) => role.startsWith(key.public)));
    const passkeys = revoked.filter((key) => this.game.passkeys.holds(key.public));
    const ends = passkeys.map((key) => endOf(key.public)).filter((end) => !kept.includes(end));
    if (kept.length < accepted.length || ends.length > 0) this.game.store(this.#name, [...kept, ...ends]);
  }

  get #accepted(): string[] {
    return read<string[]>(this.#name) ?? [];
  }

  get #name(): string {
    return this.game.noteName("owners");
  }
}
