// Notices a key that came from elsewhere, as those of a finished recovery do, however long the page was closed.

import { liveKey, type Citizen, type Hex } from "../client/index.ts";
import type { Game } from "./game.ts";
import { read } from "./storage.ts";

const liveKeysOf = (me: Citizen) => me.keys.filter((key) => key.revoked_at === null);

export class Owners {
  constructor(readonly game: Game) {}

  /** For a sign-in that brings a citizen to this browser. The keys that it has then are the player's own. */
  acceptAll(citizen: number, me: Citizen): void {
    const keys = liveKeysOf(me).map((key) => key.public);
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
    const held = game.keys.keyring.of(game.saved.citizen!).map((kept) => kept.public);
    const known = [own.public, ...held, ...(read<Hex[]>(this.#name) ?? [])];
    return liveKeysOf(game.me!).filter(
      (key) => (key.owner || own.owner) && !known.includes(key.public) && !game.passkeys.holds(key.public),
    );
  }

  accept(key: Hex): void {
    this.game.store(this.#name, [...(read<Hex[]>(this.#name) ?? []), key]);
    this.game.changed();
  }

  get #name(): string {
    return this.game.noteName("owners");
  }
}
