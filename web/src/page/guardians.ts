// What the page keeps of recovery by guardians: the clock of its delays, and this browser's own requests and approvals.

import { delaysOf, guardOf, safeUntilOf, type Guard, type Guardians, type Hex } from "../client/index.ts";
import { LIFE_TICKS } from "../client/protocol/actions.ts";
import type { Deed } from "./deeds.ts";
import type { Game } from "./game.ts";
import type { Kept } from "./keyring.ts";
import { read } from "./storage.ts";

const RETRY_TICKS = 5;
const NOTHING_TO_CALL_OFF = "No change of guardians is waiting, so nothing was sent. Check who your guardians are.";

/** A change that the player asked for or put away, and the tick from which a record shows it. 0.2.0 noted no tick. */
type Wanted = Guardians & { tick?: number };

/** The key that the played citizen last approved for each ward, and in which tick. */
type Approved = Record<number, { key: Hex; tick: number } | undefined>;

const termsOf = ({ citizens, needed, delay_ticks }: Guardians): Guardians => ({ citizens, needed, delay_ticks });
const isSame = (one: Guardians, other: Guardians) => JSON.stringify(termsOf(one)) === JSON.stringify(termsOf(other));

export class Guardianship {
  /** The world's count of open ticks. Null until a delay has made us look. */
  open: number | null = null;
  /** A friend's request that came in the page's address. */
  offered: string | undefined;
  /** Why the last look at the clock failed. */
  trouble: string | undefined;
  isCallingOff = false;
  #lookAt = 0;
  /** A wish without a tick, and the last tick in which its action can apply. */
  #undated: { wanted: Wanted; until: number } | undefined;

  constructor(readonly game: Game) {
    game.on("tick", ({ tick }) => {
      const { guard } = this;
      if (tick >= this.#lookAt && (guard?.change || guard?.recoveries.length)) void this.#look(tick);
      if (game.me) this.#dropEndedWish(guardOf(game.me));
    });
    game.deeds.on("fate", (deed) => this.#handleFate(deed));
  }

  /** From one look at the clock to the next. */
  get #lookTicks(): number {
    return Math.min(Math.ceil(delaysOf(this.game.record).min / 8), 40);
  }

  async #look(tick: number): Promise<void> {
    this.#lookAt = tick + this.#lookTicks;
    try {
      this.#setClock((await this.game.checker.call("openTicks", 0)).value);
    } catch (error) {
      this.trouble = (error as Error).message;
      this.#lookAt = Math.min(this.#lookAt, tick + RETRY_TICKS);
    }
    this.game.changed();
  }

  #setClock(open: number): void {
    [this.open, this.trouble] = [Math.max(this.open ?? 0, open), undefined];
  }

  /** The played citizen's, to be shown. No action is built from it, since its change may be done: see `isUnsure`. */
  get guard(): Guard | null {
    const { me } = this.game;
    if (!me) return null;
    // Nobody can approve while a change waits, and a change ends all approvals.
    return guardOf(me, guardOf(me).recoveries.length ? Infinity : (this.open ?? 0));
  }

  /** A record keeps a change that is long done, and only the clock tells that from one that waits. */
  get isUnsure(): boolean {
    return Boolean(this.guard?.change) && (this.open === null || this.trouble !== undefined);
  }

  /** A change that this browser neither asked for nor has put away. Null during the first look at the clock. */
  get strangeChange(): Guard["change"] {
    const { game } = this;
    const change = (this.open !== null || this.trouble !== undefined) && this.guard?.change;
    if (!change) return null;
    const pending = game.deeds.pendingInAnyTab(game.saved.citizen!).map(({ verb }) => verb);
    if (pending.some((verb) => verb.type === "name_guardians" && isSame(verb, change.to))) return null;
    const wanted = read<Wanted>(game.noteName("guardians"));
    return wanted && (isSame(wanted, change.to) || this.#isAhead(wanted)) ? null : change;
  }

  noteWanted(guardians: Guardians, tick = this.game.tick!.recordTick, citizen = this.game.saved.citizen): void {
    this.game.store(this.game.noteName("guardians", citizen), { ...termsOf(guardians), tick } satisfies Wanted);
    this.game.changed();
  }

  #isAhead({ tick = 0 }: Wanted): boolean {
    return tick > this.game.tick!.recordTick;
  }

  /** Or a thief could make the same change later, unannounced. By the record alone, since each tab has its own clock. */
  #dropEndedWish({ change }: Guard): void {
    const name = this.game.noteName("guardians");
    const wanted = read<Wanted>(name);
    // A tab of 0.2.0 notes its wish before it signs the action.
    if (!wanted || wanted.tick !== undefined) this.#undated = undefined;
    else if (!this.#undated || !isSame(this.#undated.wanted, wanted))
      this.#undated = { wanted, until: this.game.now + 2 * LIFE_TICKS };
    if (!wanted || this.#isAhead({ tick: this.#undated?.until, ...wanted })) return;
    if (!(change && isSame(wanted, change.to))) localStorage.removeItem(name);
  }

  /** Naming the guardians in force calls a change off, and naming any others begins one. So they are looked up now. */
  async callChangeOff(): Promise<void> {
    const { game } = this;
    const citizen = game.saved.citizen!;
    this.isCallingOff = true;
    game.changed();
    try {
      const { guardians, change, open } = await game.checker.call("guard", citizen, game.now);
      this.#setClock(open);
      if (!change) throw new Error(NOTHING_TO_CALL_OFF);
      if (game.saved.citizen === citizen) await game.act({ type: "name_guardians", ...guardians });
    } catch (error) {
      game.complain(error);
    }
    this.isCallingOff = false;
    game.changed();
  }

  /** As this browser noted it. The ward's record says whether it still stands. */
  approvalFor(ward: number): Approved[number] {
    return read<Approved>(this.game.noteName("approved"))?.[ward];
  }

  #handleFate({ citizen, verb, fate }: Deed): void {
    if (fate!.outcome?.type !== "keys_changed") return;
    if (verb.type === "name_guardians") this.noteWanted(verb, fate!.tick, citizen);
    if (verb.type !== "approve_recovery" && verb.type !== "withdraw_approval") return;
    const name = this.game.noteName("approved", citizen);
    const approval = verb.type === "approve_recovery" ? { key: verb.key, tick: fate!.tick } : undefined;
    this.game.store(name, { ...read<Approved>(name), [verb.ward]: approval });
  }

  /** The keys for which this browser has asked guardians. */
  get requests(): Kept[] {
    return this.game.keys.keyring.all().filter(({ isRequested, isLent }) => isRequested && isLent);
  }

  /** The key is on the disk before its request is shown. */
  async request(citizen: number): Promise<void> {
    const { game } = this;
    if (this.requests.some((kept) => kept.citizen === citizen)) return;
    const { guardians, change, citizen: record } = await game.checker.call("guard", citizen, 0);
    if (!(change?.to ?? guardians).needed)
      throw new Error(`Citizen ${citizen} has no guardians, so nobody can recover it. Is that the right number?`);
    const safeUntil = safeUntilOf(record, game.record.world.citizen_slots);
    const key: { secret: Hex; public: Hex } = await game.checker.call("newKey");
    await game.keys.keyring.keep({ ...key, citizen, safeUntil, isLent: true, isRequested: true });
    void navigator.storage?.persist().catch(() => {});
    game.trouble = null;
    game.changed();
  }

  /** Adds to what is stored of a request, unless another tab has ended it. */
  async mark({ public: key }: Kept, marks: Pick<Kept, "wasApproved" | "wasClaimed">): Promise<void> {
    const request = this.requests.find((kept) => kept.public === key);
    if (request) await this.game.keys.keyring.amend({ ...request, ...marks });
  }

  /** Signs in, unless an owner has cancelled meanwhile. */
  async claim(request: Kept): Promise<void> {
    const { citizen, secret } = request;
    await this.mark(request, { wasClaimed: true });
    if (!(await this.game.checker.call("claimRecovery", citizen, secret)))
      throw new Error("The key was not added. If the request is still approved, try again.");
    await this.game.adopt(citizen, [{ secret }]);
    this.game.notify("You are back. Your lost keys still work, so revoke them here.");
    this.game.show("keys");
  }
}
