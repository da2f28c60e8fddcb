// Notices an owner's key that came from elsewhere, as that of a finished recovery does, however long the page was closed.

import type { Hex } from "../client/index.ts";
import type { Game } from "./game.ts";
import { read } from "./storage.ts";

export class Owners {
  #seen: number | undefined;

  constructor(readonly game: Game) {
    game.on("tick", () => {
      if (!game.me || this.#seen === game.saved.citizen) return;
      this.#seen = game.saved.citizen;
      // The owners that this browser finds at its first sight of a citizen are the player's own.
      if (!read(this.#name)) game.store(this.#name, this.#live);
    });
  }

  /** The live owners' keys that this browser neither made, nor found at first, nor was told about by the player. */
  get strange(): Hex[] {
    const { game } = this;
    const known = game.hasLiveKey && read<Hex[]>(this.#name);
    if (!known) return [];
    const held = game.keys.keyring.of(game.saved.citizen!).map((kept) => kept.public);
    return this.#live.filter((key) => !known.includes(key) && !held.includes(key) && !game.passkeys.holds(key));
  }

  accept(key: Hex): void {
    this.game.store(this.#name, [...(read<Hex[]>(this.#name) ?? []), key]);
    this.game.changed();
  }

  get #live(): Hex[] {
    return this.game.me!.keys.filter((key) => key.owner && key.revoked_at === null).map((key) => key.public);
  }

  get #name(): string {
    return this.game.noteName("owners");
  }
}
