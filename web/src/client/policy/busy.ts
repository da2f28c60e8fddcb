// What the own door's `busy` means, by the citizen's certified receipts. An honest door that is full still gives each
// citizen a share. One that lets nothing through is shut, and is left. But if the next door delivers and then refuses
// too, the world is full, and shares may be rarer than any patience. Ticks without a refusal show room.

import type { Blame } from "./patience.ts";
import { LONG_AGO, MEMORY_TICKS, NEVER } from "./types.ts";

/** A door that has delivered nothing counts as shut once so many ticks have brought a refusal. */
const REFUSING_TICKS = 3;
/** A door that has shared, or may yet deliver, counts as shut after so many ticks without a receipt. */
const SHUT_TICKS = 6;
/** After a stall, every door may refuse all for so many ticks. */
const CLEARING_TICKS = 12;
/** A door has singled an action out only if so many others have applied meanwhile. */
const PICKY_RECEIPTS = 6;
/** The shortest lull that shows room. */
const ROOM_TICKS = 2;
/** A cheat can share too. So after this many ticks of refusals, another door is worth a try once the budget allows it. */
const SHARING_TICKS_MAX = 32;

/** What the own door has done. */
const NEW_DOOR = {
  /** The first of a spell of refusals. */
  beganAt: NEVER,
  /** Whether there was one since the last tick. */
  isNews: false,
  /** For how long this spell has gone on refusing new actions. */
  lastedMs: 0,
  /** How many actions that were sent in it have applied. */
  shared: 0,
  /** Since the last receipt: the first refusal, and the ticks that had one. */
  shutAt: NEVER,
  refusingTicks: 0,
  /** How many doors before this one have refused since the last receipt. */
  shutDoors: 0,
  /** This door has delivered after a shut one. Until it has long refused nothing, it is at worst slow. */
  excusedUntil: LONG_AGO,
};

export class Busy {
  #saidAt = LONG_AGO;
  #door = { ...NEW_DOOR };

  constructor(readonly tickMs: number) {}

  isRecent(now: number): boolean {
    return now < this.#saidAt + MEMORY_TICKS * this.tickMs;
  }

  /** In an overload a client that has slowed down is refused only now and then, so the lull must grow with the spell. */
  hasRoom(now: number): boolean {
    return !this.isRecent(now) || now >= this.#saidAt + ROOM_TICKS * this.tickMs + this.#door.lastedMs;
  }

  /** `isFirst` says that no door has refused this action before. */
  handleRefusal(isFirst: boolean, now: number): void {
    const door = this.#door;
    if (!this.isRecent(now)) [door.beganAt, door.lastedMs, door.shared] = [NEVER, 0, 0];
    if (!door.isNews) door.refusingTicks++;
    [door.beganAt, door.shutAt] = [Math.min(door.beganAt, now), Math.min(door.shutAt, now)];
    if (now < door.excusedUntil) door.excusedUntil = now + SHARING_TICKS_MAX * this.tickMs;
    if (isFirst) door.lastedMs = now - door.beganAt;
    [this.#saidAt, door.isNews] = [now, true];
  }

  /** Returns whether it ends a run of shut doors. */
  handleReceipt(sentAt: number): boolean {
    const door = this.#door;
    const endsRun = door.shutDoors > 1 && door.beganAt === NEVER;
    if (sentAt >= door.beganAt) door.shared++;
    if (door.shutDoors > 0) door.excusedUntil = sentAt + SHARING_TICKS_MAX * this.tickMs;
    // The refusals were another door's, and this one has room.
    if (door.beganAt === NEVER) this.#saidAt = LONG_AGO;
    [door.shutAt, door.refusingTicks, door.shutDoors] = [NEVER, 0, 0];
    return endsRun;
  }

  /** A new door is offered all that was held back, unless two in a row were shut: then the world may well be full. */
  handleMove(): void {
    const { shutDoors, refusingTicks } = this.#door;
    if (shutDoors === 0) this.#saidAt = LONG_AGO;
    this.#door = { ...NEW_DOOR, shutDoors: refusingTicks > 0 ? shutDoors + 1 : 0 };
  }

  /** Refusals in a stall say nothing about a door. */
  handleStall(): void {
    this.#door = { ...NEW_DOOR };
  }

  /** `mayDeliver` says that an action is on its way, and `isPicky` that one alone is refused time and again. */
  handleTick(mayDeliver: boolean, isPicky: boolean, isClearing: boolean, now: number): Blame | null {
    const { beganAt, isNews, shared, shutAt, refusingTicks, shutDoors, excusedUntil } = this.#door;
    this.#door.isNews = false;
    // Each shut door leaves the next less time, or a run of cheats would outlast an action's life.
    const hasRefused = refusingTicks >= Math.max(REFUSING_TICKS - shutDoors, 1);
    const ticks = isClearing ? CLEARING_TICKS : shared > 0 || mayDeliver ? SHUT_TICKS / Math.min(shutDoors + 1, 2) : 0;
    const singlesOut = isNews && isPicky && !isClearing && shared >= PICKY_RECEIPTS;
    if (singlesOut || (hasRefused && now >= Math.max(excusedUntil, shutAt + ticks * this.tickMs))) return "blocking";
    return isNews && now >= beganAt + SHARING_TICKS_MAX * this.tickMs ? "slow" : null;
  }
}
