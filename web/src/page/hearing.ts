// What the player hears of those in sight: all that is neither muted nor folded.

import type { Thing } from "../client/index.ts";
import { Floods, type Line } from "./floods.ts";
import type { Game } from "./game.ts";

export const SPEECH_TICKS = 12;

export interface Named {
  id: number;
  name: string;
  handle?: string;
}

export class Hearing {
  readonly floods = new Floods(
    (citizen) => this.isTrusted(citizen),
    (citizen) => this.isMuted(citizen),
  );
  /** The names in the chat that more than one citizen has, in the chat or in sight. */
  #sharedNames = new Set<string>();

  constructor(readonly game: Game) {}

  get lines(): Line[] {
    return this.floods.shown;
  }

  isMuted(citizen: number): boolean {
    return this.game.saved.muted.includes(citizen) || this.game.society.isListed(citizen);
  }

  isTrusted(citizen: number): boolean {
    const { saved, society } = this.game;
    return citizen === saved.citizen || society.isFriend(citizen) || Boolean(saved.unfolded?.includes(citizen));
  }

  /** Whether the name could pass for another's, for a handle, or for no name at all. */
  needsNumber({ id, name, handle }: Named): boolean {
    if (handle || (id === this.game.saved.citizen && !this.game.spectating)) return false;
    return this.#sharedNames.has(name) || /^\P{L}*$|@/u.test(name.normalize("NFKC"));
  }

  /** Whether the citizen's speech is kept off the map. */
  hides(citizen: number): boolean {
    return this.isMuted(citizen) || this.floods.hides(citizen);
  }

  handleThings(now: number, things: Thing[], before: Map<number, Thing>): void {
    const lines: Line[] = [];
    for (const thing of things) {
      if (thing.type !== "citizen" || !thing.speech) continue;
      const { id, name, handle, speech } = thing;
      const old = before.get(id);
      // Of someone who has just come into sight, only fresh words are heard.
      const isNew = old?.type === "citizen" ? old.speech?.at !== speech.at : now - speech.at <= SPEECH_TICKS;
      if (!isNew || this.isMuted(id)) continue;
      // Several lines that were said in one tick come as one speech.
      for (const text of speech.text.split("\n")) lines.push({ id, name, handle, at: speech.at, text });
    }
    // By when they were said, or all that a new page hears in its first tick would be a din.
    this.floods.hear(
      now,
      lines.sort((one, other) => one.at - other.at),
    );

    const speakers = new Map(this.lines.map(({ name, id }) => [name, id]));
    const named = [...this.lines, ...things.filter((thing) => thing.type === "citizen")];
    this.#sharedNames = new Set(
      named.filter(({ name, id }) => (speakers.get(name) ?? id) !== id).map(({ name }) => name),
    );
  }
}
