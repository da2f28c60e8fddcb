// What the own door's `busy` means, by the citizen's certified receipts. An honest door that is full still gives each
// citizen a share. One that lets nothing through is shut, and is left. But if the next door delivers and then refuses
// too, the world is full: shares may be rarer than the usual patience, and actions late. That finding outlasts moves
// and stalls. Ticks without a refusal show room.

import type { Blame } from "./patience.ts";
import { LONG_AGO, MEMORY_TICKS, NEVER } from "./types.ts";

/** A door that has delivered nothing counts as shut once so many ticks have brought a refusal, or a miss after one. */
const FAILING_TICKS = 3;
/** A door that has shared, or may yet deliver, counts as shut after so many ticks without a receipt. */
const SHUT_TICKS = 6;
/** After a stall every door may refuse all for so many ticks, and in a full world every new door. */
const CLEARING_TICKS = 12;
/** A door has singled an action out only if so many others have applied meanwhile. */
const PICKY_RECEIPTS = 6;
/** The shortest lull that shows room, and the ticks for which a full world must also have refused no new action. */
const [ROOM_TICKS, FULL_ROOM_TICKS] = [2, 16];
/**
 * A cheat can share too. So after this many ticks of refusals, another door is worth a try once the budget allows it.
 * A world stays full for as long after its last refusal, and a share may take as long there.
 */
const SHARING_TICKS_MAX = 32;

/** The own door's refusals, since it became the own one or the world last stalled. */
const NO_SPELL = {
  beganAt: NEVER,
  /** Whether there was a refusal since the last tick. */
  isNews: false,
  /** For how long the door has gone on refusing new actions. */
  lastedMs: 0,
  /** How many actions that were sent in the spell have applied, and whether a refusal came after one. */
  shared: 0,
  isRationed: false,
  /** Since the last receipt: the first refusal or miss, and the ticks that had one. */
  shutAt: NEVER,
  failingTicks: 0,
  /** How many doors before this one have refused since the last receipt. */
  shutDoors: 0,
};

export class Busy {
  /** The last refusal, and the last of a new action. */
  #saidAt = LONG_AGO;
  #saidFirstAt = LONG_AGO;
  /** The last refusal of an earlier door. */
  #otherSaidAt = LONG_AGO;
  #fullUntil = LONG_AGO;
  /** Whether the own door has delivered anything. */
  #hasDelivered = false;
  #spell = { ...NO_SPELL };

  constructor(readonly tickMs: number) {}

  isRecent(now: number): boolean {
    return now < this.#saidAt + MEMORY_TICKS * this.tickMs;
  }

  isFull(now: number): boolean {
    return now < this.#fullUntil;
  }

  /** Whether the citizen is known to get a share, so that no old action need test the door. */
  isRationed(now: number): boolean {
    return this.#spell.isRationed || this.isFull(now);
  }

  /** Whether this door alone is known to keep refusing new actions. It may then have room all the same. */
  isDoubtful(now: number): boolean {
    return this.#spell.lastedMs > 0 && !this.isFull(now);
  }

  /** In an overload a client that has slowed down is refused only now and then, so the lull must grow with the spell. */
  hasRoom(now: number): boolean {
    const lullMs = Math.min(ROOM_TICKS * this.tickMs + this.#spell.lastedMs, MEMORY_TICKS * this.tickMs);
    if (this.isFull(now) && now < this.#saidFirstAt + FULL_ROOM_TICKS * this.tickMs) return false;
    return now >= this.#saidAt + lullMs;
  }

  /** `isFirst` says that no door has refused this action before. */
  handleRefusal(isFirst: boolean, now: number): void {
    const [spell, memoryMs] = [this.#spell, SHARING_TICKS_MAX * this.tickMs];
    if (this.isFull(now) || (this.#hasDelivered && now < this.#otherSaidAt + memoryMs))
      this.#fullUntil = now + memoryMs;
    if (!this.isRecent(now)) [spell.beganAt, spell.lastedMs, spell.shared] = [NEVER, 0, 0];
    [spell.beganAt, spell.isRationed] = [Math.min(spell.beganAt, now), spell.shared > 0];
    if (isFirst) [this.#saidFirstAt, spell.lastedMs] = [now, now - spell.beganAt];
    this.#fail(now);
    [this.#saidAt, spell.isNews] = [now, true];
  }

  /** A full door is often a late one. So beside its refusals, a tick in which actions miss counts as one more of those. */
  handleMiss(now: number): void {
    if (this.isRecent(now) || this.isFull(now)) this.#fail(now);
  }

  /** Returns whether it ends a run of shut doors. */
  handleReceipt(sentAt: number, now: number): boolean {
    const spell = this.#spell;
    // The refusals were another door's, and this one has room.
    const hasRoom = spell.beganAt === NEVER && !this.isFull(now);
    if (hasRoom) this.#saidAt = LONG_AGO;
    const endsRun = spell.shutDoors > 1 && hasRoom;
    if (sentAt >= spell.beganAt) spell.shared++;
    [this.#hasDelivered, spell.shutAt, spell.failingTicks, spell.shutDoors] = [true, NEVER, 0, 0];
    return endsRun;
  }

  /** A new door is offered all that was held back, unless two in a row were shut: then the world may well be full. */
  handleMove(now: number): void {
    const { shutDoors, failingTicks } = this.#spell;
    [this.#otherSaidAt, this.#hasDelivered] = [Math.max(this.#otherSaidAt, this.#saidAt), false];
    if (shutDoors === 0 && !this.isFull(now)) this.#saidAt = LONG_AGO;
    this.#spell = { ...NO_SPELL, shutDoors: failingTicks > 0 ? shutDoors + 1 : 0 };
  }

  /** Refusals in a stall say nothing about a door. */
  handleStall(): void {
    this.#spell = { ...NO_SPELL };
  }

  /** `mayDeliver` says that an action is on its way, and `isPicky` that one alone is refused time and again. */
  handleTick(mayDeliver: boolean, isPicky: boolean, isClearing: boolean, now: number): Blame | null {
    const [{ beganAt, isNews, shared, shutAt, failingTicks, shutDoors }, isFull] = [this.#spell, this.isFull(now)];
    this.#spell.isNews = false;
    // Each shut door leaves the next less time, or a run of cheats would outlast an action's life.
    const hasFailed = failingTicks >= Math.max(FAILING_TICKS - shutDoors, 1);
    let ticks = shared > 0 || mayDeliver ? SHUT_TICKS / Math.min(shutDoors + 1, 2) : 0;
    if (isFull || isClearing) ticks = isFull && this.#hasDelivered ? SHARING_TICKS_MAX : CLEARING_TICKS;
    const singlesOut = isNews && isPicky && !isClearing && shared >= PICKY_RECEIPTS;
    if (singlesOut || (hasFailed && now >= shutAt + ticks * this.tickMs)) return "blocking";
    return isNews && now >= beganAt + SHARING_TICKS_MAX * this.tickMs ? "slow" : null;
  }

  #fail(now: number): void {
    if (!this.#spell.isNews) this.#spell.failingTicks++;
    this.#spell.shutAt = Math.min(this.#spell.shutAt, now);
  }
}
