// What the own door's `busy` means, by the citizen's certified receipts. An honest door that is full still gives each
// citizen a share. One that lets nothing through is shut, and is left. Ticks without a refusal show room.

import type { Blame } from "./patience.ts";
import { LONG_AGO, MEMORY_TICKS, NEVER } from "./types.ts";

/** A door that has shared, or may yet deliver, counts as shut after so many ticks without a receipt. */
const SHUT_TICKS = 6;
/** After a stall, every door may refuse all for so many ticks. */
const CLEARING_TICKS = 12;
/** A cheat can share too. So after this many ticks of refusals, another door is worth a try once the budget allows it. */
const SHARING_TICKS_MAX = 32;

/** What the own door has done. */
const NEW_DOOR = {
  /** The first of a spell of refusals. */
  beganAt: NEVER,
  /** Whether there was one since the last tick. */
  isNews: false,
  /** Whether an action that was sent in this spell has applied. */
  hasShared: false,
  /** Since the last receipt: the first refusal, and the ticks that had one. */
  shutAt: NEVER,
  refusingTicks: 0,
  /** The door before this one was shut, and nothing has applied since. */
  followsShut: false,
};

export class Busy {
  #saidAt = LONG_AGO;
  #door = { ...NEW_DOOR };

  constructor(readonly tickMs: number) {}

  isRecent(now: number): boolean {
    return now < this.#saidAt + MEMORY_TICKS * this.tickMs;
  }

  /** The more actions are held back, the longer the lull that shows room for them. */
  hasRoom(held: number, now: number): boolean {
    return now >= this.#saidAt + Math.min(held + 1, MEMORY_TICKS) * this.tickMs;
  }

  handleRefusal(now: number): void {
    const door = this.#door;
    if (!this.isRecent(now)) [door.beganAt, door.hasShared] = [NEVER, false];
    if (!door.isNews) door.refusingTicks++;
    [door.beganAt, door.shutAt] = [Math.min(door.beganAt, now), Math.min(door.shutAt, now)];
    [this.#saidAt, door.isNews] = [now, true];
  }

  handleReceipt(sentAt: number): void {
    const door = this.#door;
    door.hasShared ||= sentAt >= door.beganAt;
    // The refusals were another door's, and this one has room.
    if (door.beganAt === NEVER) this.#saidAt = LONG_AGO;
    [door.shutAt, door.refusingTicks, door.followsShut] = [NEVER, 0, false];
  }

  /** A new door is offered all that was held back, unless two in a row were shut: then the world may well be full. */
  handleMove(): void {
    if (!this.#door.followsShut) this.#saidAt = LONG_AGO;
    this.#door = { ...NEW_DOOR, followsShut: this.#door.refusingTicks > 0 };
  }

  /** Refusals in a stall say nothing about a door. */
  handleStall(): void {
    this.#door = { ...NEW_DOOR };
  }

  /** `mayDeliver` says that an action is on its way, and `isPicky` that one alone is refused time and again. */
  handleTick(mayDeliver: boolean, isPicky: boolean, isClearing: boolean, now: number): Blame | null {
    const { beganAt, isNews, hasShared, shutAt, refusingTicks, followsShut } = this.#door;
    this.#door.isNews = false;
    const hasLasted = (ticks: number) => refusingTicks > 2 && now >= shutAt + ticks * this.tickMs;
    let isShut: boolean;
    if (isClearing) isShut = hasLasted(CLEARING_TICKS);
    else if (hasShared || mayDeliver) isShut = hasLasted(SHUT_TICKS) || (isNews && isPicky);
    // After a shut door the next gets one chance, or a run of cheats would outlast an action's life.
    else isShut = refusingTicks + Number(followsShut) > 1;
    if (isShut) return "blocking";
    return isNews && now >= beganAt + SHARING_TICKS_MAX * this.tickMs ? "slow" : null;
  }
}
