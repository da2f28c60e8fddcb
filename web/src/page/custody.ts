// The only place that deletes a secret, and its rule: none goes that may be the last to own a citizen, to claim one or to
// open a letter.
//
// A secret may go if the player has a copy of it, or if it can do none of the three. What is not known counts as a need:
// a record that is missing or older than a change of keys, a pending action of any tab, a passkey that was not read back.

import { liveKey, type Citizen, type Hex } from "../client/index.ts";
import type { Deed } from "./deeds.ts";
import type { Game } from "./game.ts";
import { isDeadIn, wasLive, type Kept, type Keyring } from "./keyring.ts";

/** What a secret may be the last to do. */
export type Need = "own" | "claim" | "open";

interface Knowledge {
  /** Null unless it shows every change of keys that this browser has seen applied. */
  record: { me: Citizen; tick: number } | null;
  /** The keys that the player has in a file or a code. */
  copies: Hex[];
  /** Those that were copied after they had ended. Players are told that earlier copies stop working, and throw them away. */
  pastCopies: Hex[];
  /** Those that passkeys gave back. A passkey signs in only while its key is live, so only then is it a copy. */
  passkeys: Hex[];
  /** The keys that a pending action may revoke. */
  doomed: Hex[];
}

const isRequest = ({ isRequested, isLent }: Kept) => Boolean(isRequested && isLent);

const hasEnded = (kept: Kept, record: Knowledge["record"]) =>
  record ? !liveKey(record.me, kept.public) && (kept.isDead || isDeadIn(record.me, record.tick, kept)) : kept.isDead;

const hasSpareOwner = ({ record, copies, passkeys, doomed }: Knowledge) =>
  Boolean(record && [...copies, ...passkeys].some((key) => liveKey(record.me, key)?.owner && !doomed.includes(key)));

function needOf(kept: Kept, known: Knowledge): Need | null {
  const { record, copies, pastCopies, passkeys, doomed } = known;
  const isLive = record ? liveKey(record.me, kept.public) !== undefined : !kept.isDead;
  if ((hasEnded(kept, record) ? pastCopies : copies).includes(kept.public)) return null;
  if (isLive && passkeys.includes(kept.public) && !doomed.includes(kept.public)) return null;
  if (isRequest(kept)) return "claim";
  // A second key, which is no owner's and to which no letter is sealed.
  if (kept.isLent) return null;
  if (!record) return kept.isDead ? "open" : "own";
  if (kept.isDrawn && !isLive) return null;
  if (isLive ? !hasSpareOwner(known) : !kept.isDead && !isDeadIn(record.me, record.tick, kept)) return "own";
  // Only a lookup could show that no letter is sealed to it, and one may land after that.
  return record.me.handle ? "open" : null;
}

export class Custody {
  constructor(
    readonly game: Game,
    readonly keyring: Keyring,
  ) {
    game.deeds.on("fate", (deed) => this.#handleFate(deed).catch((error) => game.complain(error)));
  }

  /** Why this browser may not forget the played citizen. Empty if it may. */
  get needs(): Set<Need> {
    const needs = this.#needed.map(({ need }) => need);
    // The new key of a replacement may not be made yet.
    return new Set(this.game.keys.isReplacingKey ? ["own", ...needs] : needs);
  }

  /** The needed keys that the file of the key in use would lack, and that can be saved one by one. */
  get unsaved(): Kept[] {
    const { keyToSave, pastKeys, isReplacingKey } = this.game.keys;
    const inFile = keyToSave ? [keyToSave, ...pastKeys].map((kept) => kept.public) : [];
    const others = this.#needed.filter(({ kept, need }) => need !== "claim" && !inFile.includes(kept.public));
    return isReplacingKey ? [] : others.map(({ kept }) => kept);
  }

  get #needed(): { kept: Kept; need: Need }[] {
    const [key, known] = [this.game.key!, this.#knowledge(this.#record)];
    // With a full storage, a key that an early page saved may not be in the keyring.
    const held = [key, ...this.keyring.of(key.citizen).filter((kept) => kept.public !== key.public)];
    return held.flatMap((kept) => {
      const need = needOf(kept, known);
      return need ? { kept, need } : [];
    });
  }

  /** Whether the citizen would outlive this browser. */
  get isBackedUp(): boolean {
    return this.#copies.includes(this.game.publicKey!) || this.game.passkeys.isCovered;
  }

  noteCopies(keys: Hex[]): void {
    const { key } = this.game;
    const ended = [...this.keyring.all(), ...(key ? [key] : [])]
      .filter((kept) => keys.includes(kept.public))
      .filter((kept) => kept.isDead || (kept.citizen === key?.citizen && hasEnded(kept, this.#record)))
      .map((kept) => kept.public);
    this.game.extend("backedUpKeys", keys);
    if (ended.length > 0) this.game.extend("backedUpPastKeys", ended);
  }

  /** Deletes all of the played citizen's secrets, or none. `leave` is called at once, and awaited in between. */
  async forgetCitizen(leave: () => Promise<void>): Promise<boolean> {
    const [{ citizen }, record] = [this.game.key!, this.#record];
    await leave();
    return this.#delete((kept) => kept.citizen === citizen, record);
  }

  /** For a key that the world never heard of, or is proved not to have added. */
  async dropUnused({ citizen, public: key }: Kept): Promise<void> {
    await this.keyring.remove((kept) => kept.citizen === citizen && kept.public === key);
  }

  /** Throws unless a lookup proves that the request's key can claim nothing. One that may have been an owner's stays. */
  async giveUpRequest(request: Kept): Promise<void> {
    const { citizen, recoveries } = await this.game.checker.call("guard", request.citizen, this.game.now);
    if (liveKey(citizen, request.public) || recoveries.some(({ key }) => key === request.public))
      throw new Error(
        "This request is approved, so its key is kept. Have its approvals taken back or cancelled first.",
      );
    const kept = this.keyring.find(request.citizen, request.secret);
    if (kept?.wasClaimed || citizen.keys.some((it) => it.public === request.public))
      await this.keyring.amend({ ...request, isLent: false, isDrawn: false, isDead: true });
    else await this.dropUnused(request);
  }

  get #record(): Knowledge["record"] {
    const { me, tick } = this.game;
    return me && { me, tick: tick!.recordTick };
  }

  get #copies(): Hex[] {
    const { backedUp, backedUpKeys = [] } = this.game.saved;
    return [...(backedUp ? [backedUp] : []), ...backedUpKeys];
  }

  /** The pending actions are read first, since one is removed from storage only after its tick is noted. */
  #knowledge(record: Knowledge["record"], citizen = this.game.key!.citizen): Knowledge {
    const doomed = this.game.deeds
      .pendingInAnyTab(citizen)
      .flatMap(({ verb, signer }) =>
        verb.type === "revoke_key" ? verb.key : verb.type === "replace_key" ? signer : [],
      );
    const isCurrent = record && record.tick >= (this.game.stored.keysChangedAt ?? 0);
    const { checkedPasskeys: passkeys = [], backedUpPastKeys: pastCopies = [] } = this.game.saved;
    return { record: isCurrent ? record : null, copies: this.#copies, pastCopies, passkeys, doomed };
  }

  /** The rule is applied when this tab has its turn at the keyring, to all that any tab has put there. */
  #delete(isChosen: (kept: Kept) => boolean, record: Knowledge["record"]): Promise<boolean> {
    return this.keyring.remove(isChosen, (kept) => needOf(kept, this.#knowledge(record, kept.citizen)) === null);
  }

  async #handleFate({ citizen, verb, fate, isLookedUp }: Deed): Promise<void> {
    if (verb.type !== "add_key" && verb.type !== "revoke_key" && verb.type !== "replace_key") return;
    const isDone = fate!.outcome?.type === "keys_changed";
    if (isDone) this.game.save({ keysChangedAt: Math.max(fate!.tick, this.game.stored.keysChangedAt ?? 0) });
    const kept = this.keyring.of(citizen).find((it) => it.public === verb.key);
    // After a lookup, the tab that sent the action may yet sign it anew.
    if (!kept || kept.public === this.game.publicKey || isLookedUp) return;
    if (verb.type !== "revoke_key" && !isDone && !wasLive(kept)) await this.dropUnused(kept);
    else if (verb.type === "revoke_key" && isDone && kept.isLent)
      await this.#delete((it) => it.citizen === citizen && it.public === kept.public, null);
    this.game.changed();
  }
}
