// A link that starts a newcomer beside its sender: `#invite/HANDLE`.
//
// Anybody can write such a link with any handle, so a citizen who already plays is never moved by it, but only shown
// whom it names.

import { toHandle, type Member } from "../client/index.ts";
import type { Game } from "./game.ts";
import { permanent } from "./links.ts";

const RETRY_TICKS = 5;

export const invitationLink = (game: Game, handle: string): string => permanent(game, `#invite/${handle}`);

export class Invitation {
  /** Whom the page's address names, once that is proved. */
  host: Member | undefined;
  #isNewcomer = false;
  #lookupTick = 0;

  constructor(readonly game: Game) {
    game.on("change", () => (this.#isNewcomer ||= game.phase === "joining" && location.hash.startsWith("#invite/")));
    game.on("tick", () => void this.#follow());
  }

  async #follow(): Promise<void> {
    const { game } = this;
    const typed = /^#invite\/(.*)/.exec(location.hash)?.[1];
    const handle = typed && toHandle(typed);
    if (this.host?.handle !== handle) this.host = undefined;
    if (typed === undefined || game.now < this.#lookupTick) return;
    if (!this.host) {
      this.#lookupTick = Infinity;
      const found = handle ? await game.checker.call("find", handle, game.now).catch(() => undefined) : { value: null };
      this.#lookupTick = found ? 0 : game.now + RETRY_TICKS;
      if (found?.value === null) {
        this.#end();
        return game.complain("That invitation names nobody in this world. You can play all the same.");
      }
      this.host = found?.value ?? undefined;
      game.changed();
    }
    const { host } = this;
    if (!host || !game.me) return;
    const isNewcomer = this.#isNewcomer;
    this.#end();
    if (!isNewcomer) return game.showPerson({ id: host.id, name: host.record.name, handle: host.handle });
    const outcome = await game.act({ type: "visit", citizen: host.id });
    if (outcome?.type === "moved") game.notify(`You are beside @${host.handle}, who invited you`);
    else game.showPerson({ id: host.id, name: host.record.name, handle: host.handle });
  }

  #end(): void {
    [this.host, this.#isNewcomer] = [undefined, false];
    history.replaceState(null, "", location.pathname + location.search);
  }
}
