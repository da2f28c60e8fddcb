// The played citizen's friends and mute lists, and other citizens' handles. All of it is in the world, and proved.

import { SOCIAL_VERSION, type Hex, type Letter } from "../client/index.ts";
import type { Game } from "./game.ts";
import { Poll } from "./polling.ts";
import { read } from "./storage.ts";

/** The ticks between lookups. A gateway serves each, so they are rare unless a panel shows what they find. */
const GAP_TICKS = { mailShown: 4, mail: 50, friends: 25, lists: 100 };
const MUTED_A_VERB_MAX = 62;

/** Whom lists hid from a citizen when any tab last looked, in this tick or later. */
interface Hidden {
  tick: number;
  citizens: number[];
}

export class Society {
  readonly mail: Poll<{ friends: number[]; letters: Letter[] }>;
  readonly lists;
  /** With who is about. */
  readonly friends;
  /** A handle is for ever, so each is looked up once. */
  readonly #handles = new Map<number, string | undefined>();
  /** What is stored, so that a new page, another tab and a spectator hide them before any lookup. */
  #hidden: { name: string; citizens: Set<number> } | undefined;

  constructor(readonly game: Game) {
    const { checker } = game;
    const whenNamed = (gap: () => number | null) => () => (game.me?.handle ? gap() : null);
    const isShown = () => game.panel === "friends" || game.panel === "letters";
    this.mail = new Poll(
      game,
      whenNamed(() => (isShown() ? GAP_TICKS.mailShown : document.hidden ? null : GAP_TICKS.mail)),
      (citizen, since) => this.#lookUpMail(citizen, game.keys.secrets, since),
    );
    this.lists = new Poll(
      game,
      whenNamed(() => GAP_TICKS.lists),
      async (citizen, since) => {
        const lists = await checker.call("hidden", citizen, since);
        this.#storeHidden(citizen, since, () => lists.hidden);
        return lists;
      },
    );
    this.friends = new Poll(
      game,
      whenNamed(() => (game.panel === "friends" ? GAP_TICKS.friends : null)),
      (citizen, since) => checker.call("friends", citizen, since),
    );
    addEventListener("storage", ({ key }) => {
      if (key !== this.#hidden?.name) return;
      this.#hidden = undefined;
      this.lists.refresh();
    });
    game.deeds.on("fate", ({ citizen, verb, fate }) => {
      // The lookup that follows may fail.
      if (verb.type === "mute" && verb.is_on && fate!.outcome?.type === "said")
        this.#storeHidden(citizen, fate!.tick, (old) => [...old, ...verb.citizens]);
      if (verb.type === "befriend") [this.mail, this.friends, this.lists].forEach((poll) => poll.refresh());
      else if (verb.type === "mute" || verb.type === "subscribe") this.lists.refresh();
    });
  }

  /** Whether the world's rules have handles. */
  get isOpen(): boolean {
    return this.game.rulesVersion >= SOCIAL_VERSION;
  }

  isFriend(citizen: number): boolean {
    return Boolean(this.mail.value?.friends.includes(citizen));
  }

  /** On the player's own mute list, or on one to which the player subscribes. */
  isListed(citizen: number): boolean {
    const name = this.game.noteName("hidden");
    if (this.#hidden?.name !== name) this.#hidden = { name, citizens: new Set(read<Hidden>(name)?.citizens) };
    return this.#hidden.citizens.has(citizen);
  }

  #storeHidden(citizen: number, tick: number, change: (old: number[]) => Iterable<number>): void {
    const name = this.game.noteName("hidden", citizen);
    const old = read<Hidden>(name) ?? { tick: 0, citizens: [] };
    if (tick < old.tick || this.game.phase === "leaving") return;
    const citizens = [...new Set(change(old.citizens))].sort((one, other) => one - other);
    this.#hidden = { name, citizens: new Set(citizens) };
    // Only a change is written, since each write makes the other tabs look the lists up.
    if (`${citizens}` !== `${old.citizens}`) this.game.store(name, { tick, citizens } satisfies Hidden);
  }

  /** Undefined until it has been looked up. Ask only for a citizen who is known to have one. */
  handleOf(citizen: number): string | undefined {
    if (!this.#handles.has(citizen)) {
      this.#handles.set(citizen, undefined);
      this.game.checker.call("member", citizen, this.game.now).then(
        ({ value }) => (this.#handles.set(citizen, value?.handle), this.game.changed()),
        () => this.#handles.delete(citizen),
      );
    }
    return this.#handles.get(citizen);
  }

  /** Puts citizens on the player's public mute list, in as many actions as that takes. */
  async publish(citizens: number[]): Promise<void> {
    for (let at = 0; at < citizens.length; at += MUTED_A_VERB_MAX) {
      const outcome = await this.game.act({
        type: "mute",
        citizens: citizens.slice(at, at + MUTED_A_VERB_MAX),
        is_on: true,
      });
      if (!outcome || outcome.type === "failed") return;
    }
  }

  /** Sets the citizen down beside another. */
  async visit(citizen: number): Promise<void> {
    this.game.errands.stop();
    const outcome = await this.game.act({ type: "visit", citizen });
    if (outcome?.type === "moved") this.game.show(null);
  }

  async #lookUpMail(citizen: number, secrets: Hex[], since: number) {
    const mail = await this.game.checker.call("mail", citizen, secrets, since);
    this.game.letters.receive(citizen, mail.letters, mail.friends);
    return mail;
  }
}
