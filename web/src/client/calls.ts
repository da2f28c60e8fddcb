// When the verb of an expired action may be signed anew. It must never follow a later call that it could undo.

import { accountVerbOf } from "./protocol/records.ts";
import { recoveryVerbOf } from "./protocol/recovery.ts";

/** Undefined for a game's verb. */
export const kindOf = (verb: Uint8Array) => recoveryVerbOf(verb) ?? accountVerbOf(verb[0]);
type Kind = ReturnType<typeof kindOf>;

const adds = (kind: Kind) => kind === "add_key" || kind === "replace_key" || kind === "claim_recovery";
const revokes = (kind: Kind) => kind === "revoke_key" || kind === "replace_key";
/** A revocation undoes only the adding of a key. */
const mayUndo = (kind: Kind, later: Kind) => !revokes(kind) || adds(later);

export interface Call {
  readonly kind: Kind;
  /** Of its newest action. One that is `out` has applied or may yet. */
  state: "unsigned" | "out" | "expired";
  mayRepeat: boolean;
}

/** The calls of `act` that have not returned, oldest first. */
export class Calls {
  readonly #open: Call[] = [];
  readonly #sleepers: (() => void)[] = [];

  begin(kind: Kind): Call {
    // Changes of keys that could undo each other are never sent again together, so none of them waits for another.
    if (adds(kind) || revokes(kind))
      for (const it of this.#open) if (adds(it.kind) || revokes(it.kind)) it.mayRepeat &&= !mayUndo(it.kind, kind);
    // A join is its caller's to repeat.
    const call: Call = { kind, state: "unsigned", mayRepeat: kind !== "join" };
    this.#open.push(call);
    return call;
  }

  note(call: Call, state: Call["state"]): void {
    call.state = state;
    this.wake();
  }

  end(call: Call): void {
    const place = this.#open.indexOf(call);
    if (call.state === "out")
      for (const it of this.#open.slice(0, place)) it.mayRepeat &&= !mayUndo(it.kind, call.kind);
    this.#open.splice(place, 1);
    this.wake();
  }

  /** Its turn comes when no later action is out, and each earlier one that expired has had its own. A thief waits for none. */
  isTurnOf(call: Call): boolean {
    const own = this.#open.indexOf(call);
    const isInTheWay = ({ state }: Call, place: number) => state === (place < own ? "expired" : "out");
    return revokes(call.kind) || !this.#open.some(isInTheWay);
  }

  /** Resolves at the next `wake`. */
  change(): Promise<void> {
    return new Promise((resolve) => this.#sleepers.push(resolve));
  }

  wake(): void {
    for (const resolve of this.#sleepers.splice(0)) resolve();
  }
}
