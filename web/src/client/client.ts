// Follows a citizen or an area, and sees each of a citizen's actions through to its fate.

import { passes } from "./arguments.ts";
import { encode, toHex, type Hex } from "./borsh.ts";
import { Calls, kindOf } from "./calls.ts";
import { Emitter } from "./emitter.ts";
import type { Game, Types } from "./game.ts";
import type { Numbered, Ticks } from "./gaps.ts";
import type { Gateways } from "./gateways.ts";
import type { Health } from "./health.ts";
import type { Found, Standing } from "./inquiry.ts";
import { savable } from "./json.ts";
import { leapFrom, RESTART_GAP } from "./leap.ts";
import { Outbox } from "./outbox.ts";
import { OLD_MS, Present } from "./present.ts";
import { isStillOf, liveKey, safeUntilOf } from "./protocol/accounts.ts";
import { fateIn, LIFE_TICKS, VERB_BYTES_MAX, type Fate as RawFate, type Key } from "./protocol/actions.ts";
import { TwoChains, type Certified, type Founding } from "./protocol/founding.ts";
import { actionId } from "./protocol/hashes.ts";
import { Action, type Follow, type Receipt } from "./protocol/layouts.ts";
import { listOf } from "./protocol/named.ts";
import { areaIndex } from "./protocol/proofs.ts";
import { accountVerbOf, type Account } from "./protocol/records.ts";
import { areasAround } from "./protocol/scenes.ts";
import { addedSlotsMax, IDS_MAX } from "./protocol/seats.ts";
import type { Surroundings, Verified } from "./protocol/verifier.ts";
import { Stream, type PlaceInLine, type StreamEvents, type StreamOptions } from "./stream.ts";
import { decodeCopy, frozen } from "./values.ts";

/** Long enough for a halt of 3 s or a run of bad witnesses. No backlog can last longer than this either. */
const LIFE_TICKS_DEFAULT = 20;
/** A little short of what the rules allow, for a door that is a few ticks behind. */
const LIFE_TICKS_MAX = LIFE_TICKS - 4;
/** So far behind the world, we cannot give an action its usual life. */
const FAR_TICKS = LIFE_TICKS_MAX - LIFE_TICKS_DEFAULT;
/** An action then waits so long for us to catch up, before it is signed anyway. */
const CATCH_UP_TICKS = LIFE_TICKS_DEFAULT / 2;
/** An action needs so many ticks even when all is well. */
const LIFE_TICKS_USEFUL = 3;
/** Half a key's window, so that no action of ours shuts out another that is still being sent. */
const ALIVE_MAX = 256;
/** With those that only wait for the proof of their expiry, as in a long halt. */
const PENDING_MAX = 4_096;
/** The ids of voters, which can be followed as citizens are. */
const IDS_END = 2 ** 24;
export const LAPSED =
  "This citizen has lapsed: it earned nothing and stayed away, so its id is open to others. Join anew.";

/** An entity by its id, or one of its pages. */
export type Name = number | { entity: number; page: number };

/** One certified tick, with all that it proved. */
export interface Tick<T extends Types> extends Certified {
  /**
   * The followed citizen's record, and undefined in a tick that came from history. Null while its id is vacant, and
   * once a newcomer may have replaced the citizen that had our key.
   */
  readonly me: T["citizen"] | null | undefined;
  /** The tick that last proved the record: at most 15 before this one, unless this came from history. */
  readonly recordTick: number;
  /** What the citizen's actions did in this tick, whichever key signed them. */
  readonly outcomes: T["outcome"][];
  /** Everything visible in the 3 x 3 areas around, with nothing left out. Null for a tick that came from history. */
  readonly things: T["thing"][] | null;
  /** How many citizens are there. `things` has those whose id differs from ours by a multiple of `oneIn`. */
  readonly crowd: { citizens: number; oneIn: number } | null;
  /** What the client names, by id: null if that is vacant. A new name may be missing, and a tick from history has none. */
  readonly entities: ReadonlyMap<number, T["entity"] | null>;
  /** The same for pages, by id and then by number: null if there is no such page. */
  readonly pages: ReadonlyMap<number, ReadonlyMap<number, T["page"] | null>>;
}

/** How an action ended. Each is proved and final. An action that failed in the game was still `applied`. */
export type Fate<T extends Types> = { id: Hex; signed: Hex; tick: number } & (
  | { type: "applied"; outcome: T["outcome"] }
  /** Another action took its sequence number, or its last tick passed. It changed nothing and never will. */
  | { type: "displaced" | "expired"; outcome?: undefined }
);

export function readFate<T extends Types>(game: Game<T>, action: Action, tick: number, fate: RawFate): Fate<T> {
  const common = { id: actionId(action.body), signed: toHex(encode(Action, action)), tick };
  return fate.type === "applied"
    ? savable({ ...common, type: "applied", outcome: decodeCopy(game.outcome, fate.outcome) })
    : { ...common, type: fate.type };
}

/** Refuses what no witness would stream, or what we could not read. */
function checkFollow(known: string, { record: { game, world } }: Founding, follow: Follow): void {
  if (follow.type === "ticks") return;
  if (game !== known)
    throw new Error(
      `This world plays the game ${JSON.stringify(game)}, and this client knows only ${JSON.stringify(known)}.`,
    );
  const isIn = (value: number, end: number, from = 0) => Number.isInteger(value) && from <= value && value < end;
  if (follow.type === "area") {
    const { x, y } = follow.area;
    if (!isIn(x, world.areas_per_side) || !isIn(y, world.areas_per_side))
      throw new RangeError(`The area ${x}, ${y} is off the map, whose x and y are below ${world.areas_per_side}.`);
  } else if (
    !isIn(follow.citizen, world.citizen_slots) &&
    !isIn(follow.citizen, IDS_END, IDS_MAX - addedSlotsMax(world))
  )
    throw new RangeError(`The id ${follow.citizen} is no citizen's: those are below ${world.citizen_slots}.`);
}

/** Sent before all else, since a thief may be using the old key. Adding too, or its revocation could overtake it. */
const changesKeys = ([tag]: Uint8Array) => (accountVerbOf(tag) ?? "join") !== "join";

/** Null for a record that is no citizen's, or not ours. */
const keysOf = (me: Account | null | undefined, record: Uint8Array | null) =>
  me || !record?.length ? { keys: me?.keys ?? [], actedAt: me?.allowance.at ?? 0 } : null;

interface Promised<T extends Types> {
  id: Hex;
  action: Action;
  giveUpAt: number;
  /** Up to this tick, any receipt of its number that the stream has not shown is sought. */
  lookedThrough: number;
  resolve(fate: Fate<T>): void;
  reject(error: Error): void;
}

export interface ClientOptions extends StreamOptions {
  key?: Key;
  /**
   * Go on from a random sequence number at the start, and whenever another has used the key. That shuts out the
   * other's waiting actions. Set this to false only if no other run ever uses the key.
   */
  leaps?: boolean;
  /** Told our place in line while the world is full, also before `join` or `rejoin` has returned. */
  onInLine?: (place: PlaceInLine) => void;
}

export interface ActOptions {
  /** For how many ticks from now it is worth trying, in a halt too: 20 unless it changes keys, and at most 96. */
  lifeTicks?: number;
  /**
   * Given the action each time that it is signed, and awaited before that or a later one is sent. With the last,
   * `World.fate` tells a later run its fate.
   */
  onSigned?: (signed: Hex) => unknown;
}

type ClientEvents<T extends Types> = Omit<StreamEvents, "verified" | "found" | "standing"> & {
  tick: Tick<T>;
  /** We were far behind, and will not be shown these ticks. */
  skipped: Ticks;
  /** What the citizen did in a skipped tick. Each skipped tick with a receipt comes once. */
  recalled: { tick: number; outcomes: T["outcome"][] };
  closed: undefined;
};

export class GameClient<T extends Types> extends Emitter<ClientEvents<T>> {
  readonly key: Key | undefined;
  readonly follow: Follow;
  /** The newest verified tick. Each is made anew for the caller, and the client reads nothing back from it. */
  tick: Tick<T> | null = null;
  #newest: Pick<Tick<T>, "tick" | "boundaryMs" | "recordTick"> | null = null;
  /** Once a record has shown the key: through this tick, no newcomer can replace the citizen. `rejoin` takes it. */
  safeUntil: number | undefined;
  #isReplaced = false;
  readonly #stream: Stream;
  readonly #pending = new Set<Promised<T>>();
  /** A record that came before its tick, as in line. Empty unless it is our citizen's. */
  #standing: Standing = { tick: 0, record: new Uint8Array() };
  /** The receipts that came without the record, in ticks from history. */
  #unrecorded: Numbered[] = [];
  /** As last proved. Empty unless it is our citizen's. */
  #record: Uint8Array = new Uint8Array();
  /** The caller's copy of that, for this tick. */
  #me: T["citizen"] | null = null;
  /** The fates of applied actions, each held until a record shows what it did. */
  #held: { tick: number; release(): void }[] = [];
  #tickAt = performance.now();
  /** The least age at which a tick has come. Our clock is ahead by no more than that. */
  #ageLeastMs = Infinity;
  /** What actions wait for while we are far behind. They share it, and so keep their order. */
  #catchingUp: Promise<void> | null = null;
  readonly #calls = new Calls();
  /** Changes of keys have their own, since a thief would not wait for a routine action to be saved. */
  readonly #outboxes = { routine: new Outbox(), urgent: new Outbox() };
  #sequence = 0n;
  readonly #leaps: boolean;
  /** Why the client has ended, if it has. */
  #ending: Error | null = null;

  constructor(
    readonly game: Game<T>,
    readonly founding: Founding,
    gateways: Gateways,
    follow: Follow,
    { key, leaps = true, onInLine, ...options }: ClientOptions = {},
  ) {
    super();
    checkFollow(game.name, founding, follow);
    this.follow = frozen(structuredClone(follow));
    this.key = key;
    this.#leaps = leaps;
    const stream = new Stream(founding, gateways, this.follow, options);
    this.#stream = stream;
    stream.on("verified", (verified) => this.#handleVerified(verified));
    stream.on("health", (health) => {
      this.emit("health", health);
      if (health === "two_chains") this.#end(new TwoChains());
    });
    stream.on("left", (left) => this.emit("left", left));
    stream.on("found", (found) => this.#handleFound(found));
    stream.on("standing", (standing) => this.#handleStanding(standing));
    if (onInLine) this.on("in_line", onInLine);
    stream.on("in_line", (place) => this.emit("in_line", place));
    stream.on("connected", (connected) => this.emit("connected", connected));
    stream.on("refused", (refused) => this.emit("refused", refused));
  }

  get health(): Health {
    return this.#stream.health;
  }

  /** Whether `tick` is fresh, by a proof of the present. */
  get isCurrent(): boolean {
    return this.#stream.isCurrent;
  }

  /** Null unless the world is full and we wait for our turn. */
  get placeInLine(): PlaceInLine | null {
    return this.#stream.placeInLine;
  }

  /**
   * Whether the witness has lately said that the world is too busy for an action. While that lasts, only the newest
   * actions are sent, and older ones may expire unsent. Each still gets its fate.
   */
  get isBusy(): boolean {
    return this.#stream.isBusy;
  }

  /** The witness in use, if one has answered. */
  get url(): string | undefined {
    return this.#stream.url;
  }

  get citizen(): number {
    if (this.follow.type !== "citizen") throw new Error("this client follows no citizen");
    return this.follow.citizen;
  }

  /**
   * Replaces the list of what each tick proves in `entities` and `pages`, wherever that is: at most 64 names, of which
   * 16 may be pages. A new name shows a tick or two later.
   */
  name(names: Iterable<Name>): void {
    const list = [...names].map((it) => (typeof it === "number" ? { entity: it, page: null } : { ...it }));
    if (list.some(({ entity }) => entity >= IDS_MAX)) throw new RangeError(`A game's ids are below ${IDS_MAX}.`);
    this.#stream.name(listOf(list));
  }

  /** Waits for the next tick, or the next that passes the test. Rejects with the test's error if that throws. */
  next(test: (tick: Tick<T>) => unknown = () => true): Promise<Tick<T>> {
    return new Promise((resolve, reject) => {
      if (this.#ending) return reject(this.#ending);
      const stopWaitingForClose = this.on("closed", () => reject(this.#ending));
      const stop = this.on("tick", (tick) => {
        try {
          if (!passes(test(tick))) return;
          resolve(tick);
        } catch (error) {
          reject(error);
        }
        stop();
        stopWaitingForClose();
      });
    });
  }

  /**
   * Signs the verb and sends it, again and to other witnesses if need be, until a certified tick settles it. While the
   * world is halted, it waits. It rejects only for a mistake in the call, a lapsed citizen, or when the client has ended.
   * An action that applied is reported once `me` shows what it did.
   */
  async act(verb: T["verb"], { lifeTicks, onSigned }: ActOptions = {}): Promise<Fate<T>> {
    const { key, citizen } = this;
    if (!key) throw new Error("this client has no key");
    const bytes = encode(this.game.verb, verb);
    if (bytes.length > VERB_BYTES_MAX) throw new RangeError(`a verb has at most ${VERB_BYTES_MAX} bytes`);
    if (!this.#newest || this.#ending) await this.next();
    const [kind, isUrgent] = [kindOf(bytes), changesKeys(bytes)];
    const wanted = Math.floor(lifeTicks ?? (isUrgent ? LIFE_TICKS_MAX : LIFE_TICKS_DEFAULT));
    const life = Math.min(LIFE_TICKS_MAX, Math.max(1, wanted));
    // Counting on from the last tick is safe, but too little if that tick was old. The wall clock may add as much as
    // cannot make the action too early.
    const { tick_ms } = this.founding.record;
    const [lastTick, giveUpAt] = [this.#present() + life, performance.now() + life * tick_ms];
    const hasLifeLeft = () =>
      this.#present() + LIFE_TICKS_USEFUL <= lastTick &&
      performance.now() + LIFE_TICKS_USEFUL * tick_ms <= giveUpAt &&
      this.#newest!.tick < (this.safeUntil ?? Infinity);
    const call = this.#calls.begin(kind);
    const mayRepeat = () => call.mayRepeat && !this.#ending && hasLifeLeft();
    try {
      // It may be the world that is behind, and a thief would not wait for that.
      if (!isUrgent && (this.#catchingUp || this.#isFarBehind())) await (this.#catchingUp ??= this.#catchUp());
      for (;;) {
        const settled = this.#signAndSend(key, citizen, bytes, lastTick, giveUpAt, onSigned);
        this.#calls.note(call, "out");
        const fate = await settled;
        if (fate.type !== "expired") return fate;
        // If we were too far behind to give the action its whole life, a new one gets the rest.
        this.#calls.note(call, "expired");
        while (mayRepeat() && !this.#calls.isTurnOf(call)) await this.#calls.change();
        if (!mayRepeat() || !this.#calls.isTurnOf(call)) return fate;
      }
    } finally {
      this.#calls.end(call);
    }
  }

  #signAndSend(
    key: Key,
    citizen: number,
    bytes: Uint8Array,
    lastTick: number,
    giveUpAt: number,
    onSigned: ActOptions["onSigned"],
  ) {
    if (this.#ending) throw this.#ending;
    const kind = accountVerbOf(bytes[0]);
    // A witness could hold a later action back, take the lapsed id, add our key and let the action apply. It would then
    // pass for our citizen.
    const expiryMax = kind === "join" ? Infinity : (this.safeUntil ?? Infinity);
    if (this.#newest!.tick >= expiryMax) throw new Error(LAPSED);
    const [now, waiting] = [performance.now(), [...this.#pending]];
    if (waiting.filter(({ giveUpAt }) => now < giveUpAt).length >= ALIVE_MAX || waiting.length >= PENDING_MAX) {
      throw new Error("too many actions are waiting for their fate");
    }
    const expiry = Math.min(expiryMax, lastTick, this.#counted() + LIFE_TICKS_MAX);
    // No record has shown the key yet, but it may be live by the time that this arrives.
    if (this.#sequence === 0n && this.#leaps && kind !== "join") this.#sequence = leapFrom(0n);
    const action = key.sign(this.founding.id, { citizen, sequence: this.#sequence++, expiry, verb: bytes });
    const [id, firstTick, isUrgent] = [actionId(action.body), expiry - LIFE_TICKS, changesKeys(bytes)];
    return new Promise<Fate<T>>((resolve, reject) => {
      // Its fate is watched from now on, since the caller may send it by another way.
      const promised = { id, action, giveUpAt, lookedThrough: 0, resolve, reject };
      this.#pending.add(promised);
      const send = () => {
        if (!this.#pending.has(promised)) return;
        this.#stream.submit(id, action, {
          is_urgent: isUrgent,
          life_ms: Math.max(0, Math.floor(giveUpAt - performance.now())),
          first_tick: firstTick <= this.#reached().tick + 1 ? 0 : firstTick,
        });
      };
      const fail = (error: Error) => this.#pending.delete(promised) && reject(error);
      this.#outboxes[isUrgent ? "urgent" : "routine"].post(() => onSigned?.(toHex(encode(Action, action))), send, fail);
    });
  }

  /** The citizen's record as last proved: in `tick.recordTick`, or later while the stream is far behind. */
  get me(): T["citizen"] {
    if (!this.#newest) throw new Error("no tick has come yet: await next() first");
    if (!this.#me) throw new Error("the citizen is not in the world");
    return this.#me;
  }

  /** Pending actions may still apply: `World.fate` tells. */
  close(): void {
    this.#stream.close();
    this.#end(new Error("the client was closed"));
  }

  #end(why: Error): void {
    this.#ending ??= why;
    this.#release(Infinity);
    for (const { reject } of this.#pending) reject(why);
    this.#calls.wake();
    this.emit("closed", undefined);
  }

  /** Our newest tick and when it came, unless a proof of the present shows that the world is far beyond it. */
  #reached(): { tick: number; at: number } {
    const { reached } = Present.of(this.founding);
    return reached.tick > this.#newest!.tick + LIFE_TICKS_DEFAULT
      ? reached
      : { tick: this.#newest!.tick, at: this.#tickAt };
  }

  #counted(): number {
    const { tick, at } = this.#reached();
    return tick + Math.floor((performance.now() - at) / this.founding.record.tick_ms);
  }

  /** The tick that is due now, by whichever clock says the later one. */
  #present(): number {
    const byWall =
      this.#newest!.tick + Math.floor((Date.now() - this.#newest!.boundaryMs) / this.founding.record.tick_ms);
    return Math.max(this.#counted(), byWall);
  }

  /** How old the newest tick was when it came, with any time for which this device has slept since. */
  #lagMs(): number {
    return Date.now() - this.#newest!.boundaryMs - (performance.now() - this.#tickAt);
  }

  #isFarBehind(): boolean {
    return this.#lagMs() > this.#ageLeastMs + FAR_TICKS * this.founding.record.tick_ms;
  }

  /** A lag that outlasts this may be a clock that was set ahead, so it holds up no later action. */
  async #catchUp(): Promise<void> {
    let timer;
    const timeout = new Promise((resolve) => {
      timer = setTimeout(resolve, CATCH_UP_TICKS * this.founding.record.tick_ms);
    });
    await Promise.race([this.next(() => !this.#isFarBehind()).catch(() => {}), timeout]);
    clearTimeout(timer);
    if (this.#isFarBehind()) this.#ageLeastMs = this.#lagMs();
    this.#catchingUp = null;
  }

  /** Throws if some of it cannot be decoded. The bytes are certified, so that is nobody's lie. */
  #read({ certified, receipts, record, surroundings, named }: Verified): Tick<T> {
    const proved = this.#citizenIn(record ?? this.#record);
    const isBare = this.follow.type === "citizen" && !surroundings;
    const me = record ? (proved && this.#isOurs(proved) ? proved : null) : isBare ? undefined : proved;
    const recordTick = record ? certified.tick : (this.#newest?.recordTick ?? 0);
    const outcomes = this.#outcomesOf(receipts);
    const things = surroundings && this.#thingsIn(surroundings);
    const crowd = surroundings && { citizens: surroundings.citizenCount, oneIn: 2 ** surroundings.thinning };
    return { ...structuredClone(certified), me, recordTick, outcomes, things, crowd, ...this.#readNamed(named) };
  }

  #outcomesOf(receipts: Receipt[]): T["outcome"][] {
    return savable(receipts.map(({ outcome }) => decodeCopy(this.game.outcome, outcome)));
  }

  #citizenIn(record: Uint8Array): T["citizen"] | null {
    return record.length ? this.game.asCitizen(decodeCopy(this.game.entity, record)) : null;
  }

  #thingsIn({ centre, scenes }: Surroundings): T["thing"][] {
    const areas = areasAround(centre, this.founding.record.world.areas_per_side);
    return ([] as T["thing"][]).concat(...areas.map((area) => this.game.thingsIn(scenes.get(areaIndex(area))!, area)));
  }

  #readNamed(named: Verified["named"]): Pick<Tick<T>, "entities" | "pages"> {
    const entities = new Map<number, T["entity"] | null>();
    const pages = new Map<number, Map<number, T["page"] | null>>();
    for (const { entity, page, bytes } of named) {
      if (page === null) entities.set(entity, bytes && decodeCopy(this.game.entity, bytes));
      else pages.set(entity, (pages.get(entity) ?? new Map()).set(page, bytes && decodeCopy(this.game.page, bytes)));
    }
    return savable({ entities, pages });
  }

  /** Given each record in turn. The first that shows the key is taken for ours. */
  #isOurs(me: T["citizen"]): boolean {
    if (!this.key || (this.safeUntil === undefined && !liveKey(me, this.key.public))) return true;
    this.#isReplaced ||= !isStillOf(me, this.key.public, this.safeUntil ?? Infinity);
    if (!this.#isReplaced) this.safeUntil = safeUntilOf(me, this.founding.record.world.citizen_slots);
    return !this.#isReplaced;
  }

  /** Only a current tick shows that we know of every slot that was added. */
  #lacksSlot(): boolean {
    if (this.follow.type !== "citizen" || this.citizen < this.founding.record.world.citizen_slots) return false;
    return this.citizen < IDS_MAX - this.founding.committees.at(-1)!.addedSlots && this.isCurrent;
  }

  #handleVerified(verified: Verified): void {
    const { certified, receipts, record } = verified;
    if (this.#lacksSlot()) {
      this.#stream.close();
      return this.#end(new RangeError(`The id ${this.citizen} is no citizen's: no vote has made it a slot.`));
    }
    let tick: Tick<T>;
    try {
      tick = this.#read(verified);
    } catch (error) {
      return this.#endAsOutdated(certified.tick, error);
    }
    const { me } = tick;
    const highest = me && this.key && liveKey(me, this.key.public)?.window.highest;
    if (typeof highest === "bigint" && highest >= this.#sequence) {
      // An old first tick may be from before what an earlier run did.
      const isOld = !this.#newest && Date.now() - tick.boundaryMs > OLD_MS;
      this.#sequence = this.#leaps || isOld ? leapFrom(highest) : highest + (this.#newest ? 1n : RESTART_GAP);
    }
    const [before, recordBefore] = [this.#newest, this.#record];
    [this.tick, this.#newest] = [tick, { tick: tick.tick, boundaryMs: tick.boundaryMs, recordTick: tick.recordTick }];
    if (record) this.#record = me ? record : new Uint8Array();
    this.#me =
      this.#standing.tick > tick.recordTick
        ? this.#citizenIn(this.#standing.record)
        : (me ?? this.#citizenIn(this.#record));
    if (!this.#stream.options.everyTick) this.#unrecorded.push(...receipts);
    const gap = before && before.tick + 1 < tick.tick && { from: before.tick + 1, through: tick.tick - 1 };
    if (gap) {
      const pending = [...this.#pending]
        .filter(({ id, action }) => (fateIn(tick.tick, receipts, action.body, id)?.type ?? "expired") === "expired")
        .map(({ action }) => action.body);
      const { inquiry } = this.#stream;
      inquiry.gaps.open(gap, this.#citizenIn(recordBefore)?.keys ?? [], keysOf(me, record), this.#unrecorded, pending);
      inquiry.steer();
    }
    if (record) this.#unrecorded = [];

    this.#settle(tick.tick, receipts);
    const now = performance.now();
    [this.#tickAt, this.#ageLeastMs] = [now, Math.min(this.#ageLeastMs, Date.now() - tick.boundaryMs)];
    this.#calls.wake();
    if (gap) this.emit("skipped", gap);
    this.emit("tick", tick);
  }

  #handleFound({ tick, receipts, isNews }: Found): void {
    let outcomes: T["outcome"][];
    try {
      outcomes = this.#outcomesOf(receipts);
    } catch (error) {
      return this.#endAsOutdated(tick, error);
    }
    this.#settle(tick, receipts);
    if (isNews) this.emit("recalled", { tick, outcomes });
  }

  #handleStanding({ tick, record }: Standing): void {
    let me: T["citizen"] | null;
    try {
      me = this.#citizenIn(record);
    } catch (error) {
      return this.#endAsOutdated(tick, error);
    }
    if (me && this.key && !isStillOf(me, this.key.public, this.safeUntil ?? Infinity)) me = null;
    [this.#me, this.#standing] = [me, { tick, record: me ? record : new Uint8Array() }];
    for (const promised of this.#pending) {
      const ticks = { from: Math.max(this.#newest!.tick, promised.lookedThrough) + 1, through: tick };
      this.#stream.inquiry.ahead.openAhead(ticks, keysOf(me, record), promised.action.body);
      promised.lookedThrough = tick;
    }
    this.#settle(tick, []);
  }

  #settle(tick: number, receipts: Receipt[]): void {
    const { gaps, ahead } = this.#stream.inquiry;
    for (const promised of this.#pending) {
      const { id, action, lookedThrough, resolve } = promised;
      const { expiry } = action.body;
      const isPassed = expiry <= this.#newest!.tick || (expiry <= lookedThrough && !ahead.mayHold(action.body));
      const fate = fateIn(tick, receipts, action.body, id);
      // One tick proves no expiry after a gap.
      const hasReceipt = fate !== null && fate.type !== "expired";
      if (hasReceipt) this.#held.push({ tick, release: () => resolve(readFate(this.game, action, tick, fate)) });
      else if (!isPassed || gaps.mayHold(action.body)) continue;
      else resolve(readFate(this.game, action, expiry, { type: "expired" }));
      this.#pending.delete(promised);
      ahead.forget(action.body);
      this.#stream.settle(id, !hasReceipt);
    }
    this.#release(Math.max(this.#newest!.recordTick, this.#standing.tick));
  }

  #release(recordTick: number): void {
    for (const { tick, release } of this.#held) if (tick <= recordTick) release();
    this.#held = this.#held.filter(({ tick }) => tick > recordTick);
    this.#stream.awaitsRecord = this.#held.length > 0;
  }

  #endAsOutdated(tick: number, cause: unknown): void {
    this.#stream.closeAs("outdated");
    this.#end(new Error(`This client is outdated: it cannot read tick ${tick}.`, { cause }));
  }
}
