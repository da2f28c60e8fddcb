// What the page keeps of recovery by guardians: the clock of its delays, and this browser's own requests.

import { delaysOf, guardOf, safeUntilOf, type Guard, type Guardians, type Hex } from "../client/index.ts";
import type { Game } from "./game.ts";
import type { Kept } from "./keyring.ts";
import { read } from "./storage.ts";

export class Guardianship {
  /** The world's count of open ticks. Null until a delay has made us look. */
  open: number | null = null;
  /** A friend's request that came in the page's address. */
  offered: string | undefined;
  #lookAt = 0;
  #hasFailed = false;

  constructor(readonly game: Game) {
    game.on("tick", ({ tick }) => {
      const guard = game.me && guardOf(game.me, this.open ?? 0);
      if (tick >= this.#lookAt && (guard?.change || guard?.recoveries.length)) void this.#look(tick);
    });
  }

  /** From one look at the clock to the next. */
  get #lookTicks(): number {
    return Math.min(Math.ceil(delaysOf(this.game.record).min / 8), 40);
  }

  async #look(tick: number): Promise<void> {
    this.#lookAt = tick + this.#lookTicks;
    const proved = await this.game.checker.call("openTicks", 0).catch(() => null);
    if (proved) this.open = Math.max(this.open ?? 0, proved.value);
    if (this.guard?.change === null) localStorage.removeItem(this.#wantedName);
    this.#hasFailed = !proved;
    this.game.changed();
  }

  /** The played citizen's. */
  get guard(): Guard | null {
    return this.game.me && guardOf(this.game.me, this.open ?? 0);
  }

  /** A change that this browser neither asked for nor has put away. Until the clock is known, it may be long done. */
  get strangeChange(): Guard["change"] {
    const change = (this.open !== null || this.#hasFailed) && this.guard?.change;
    return change && JSON.stringify(change.to) !== JSON.stringify(read(this.#wantedName)) ? change : null;
  }

  noteWanted({ citizens, needed, delay_ticks }: Guardians): void {
    this.game.store(this.#wantedName, { citizens, needed, delay_ticks });
    this.game.changed();
  }

  get #wantedName(): string {
    return `hollowmere:${this.game.id}:guardians:${this.game.saved.citizen}`;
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

  /** Signs in, unless an owner has cancelled meanwhile. */
  async claim({ citizen, secret }: Kept): Promise<void> {
    if (!(await this.game.checker.call("claimRecovery", citizen, secret))) return;
    await this.game.adopt(citizen, [{ secret }]);
    this.game.notify("You are back. Your lost keys still work, so revoke them here.");
    this.game.show("keys");
  }
}
