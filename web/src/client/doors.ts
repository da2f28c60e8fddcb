// What the doors have said to a newcomer's expired joins, and when that is enough to say why it cannot enter.

import { clamp } from "./policy/types.ts";

export type Refusal = "join_elsewhere" | "unauthorised";
/** By the address of each door that was tried. Null if it did not refuse. */
export type Answers = Map<string, Refusal | null>;

export class Doors {
  readonly #answers: Answers = new Map();

  /** A door that cannot take the join's slot sends it elsewhere whoever asks, so that says nothing of the newcomer. */
  handleExpiry(answers: Answers, takesSlot: (url: string) => boolean): void {
    for (const [url, answer] of answers)
      if (takesSlot(url) || answer === "unauthorised") this.#answers.set(url, answer);
  }

  /** A follower sends every join elsewhere. */
  async forgetFollowers(isFollower: (url: string) => Promise<boolean>): Promise<void> {
    const shut = [...this.#answers].filter(([, answer]) => answer === "join_elsewhere");
    await Promise.all(shut.map(async ([url]) => (await isFollower(url)) && this.#answers.delete(url)));
  }

  /** A refusal may be a lie, and a door that was not reached may be open. So enough must agree. */
  verdict(knownCount: number): Refusal | undefined {
    const answers = [...this.#answers.values()];
    if (answers.includes(null)) return undefined;
    const needed = Math.min(knownCount, clamp(Math.floor(knownCount / 3) + 1, 3, 8));
    return answers.find((one) => answers.filter((other) => other === one).length >= needed) ?? undefined;
  }
}
