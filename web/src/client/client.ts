// Follows a citizen or an area, and sees each of a citizen's actions through to its fate.

import { decode, encode, Lie, toHex, type Hex } from "./borsh.ts";
import { Emitter } from "./emitter.ts";
import type { Gateways } from "./gateways.ts";
import { Pace } from "./pace.ts";
import { fateIn, VERB_BYTES_MAX, type Fate as RawFate, type Key } from "./protocol/actions.ts";
import type { Certified, Founding } from "./protocol/founding.ts";
import { actionId } from "./protocol/hashes.ts";
import { Action, type Follow, type Reason } from "./protocol/layouts.ts";
import type { Verified } from "./protocol/verifier.ts";
import { Land, distance, walkPosition } from "./rules/land.ts";
import { EntityRecord, Outcome, Verb, type Citizen, type Tile } from "./rules/layouts.ts";
import { liveKey } from "./rules/tables.ts";
import { thingsIn, type Thing } from "./rules/things.ts";
import { Stream, type Health, type StreamEvents, type StreamOptions } from "./stream.ts";

const EXPIRY_TICKS = 96;
/** Well inside a key's window of 512 numbers, so that no action of ours shuts out another. */
const OPEN_NUMBERS_MAX = 256n;
/** An earlier run with this key may still have actions on their way. */
const RESTART_GAP = 32n;
const PATIENCE_TICKS = 4;
/** Refusals that pass by themselves, or that every honest witness would give. */
const PATIENCE_TICKS_IF_REFUSED = 12;
/** Sent before all else, since a thief may be using the old key. Adding too, or its revocation could overtake it. */
const KEY_VERBS: Verb["type"][] = ["add_key", "revoke_key", "replace_key"];

/** One certified tick, with all that it proved. */
export interface Tick extends Certified {
  /** The followed citizen's record as last proved; null while its id is vacant. */
  readonly me: Citizen | null;
  /** What the citizen's actions did in this tick, whichever key signed them. */
  readonly outcomes: Outcome[];
  /** Everything visible in the 3 x 3 areas around, with nothing left out. Null for a tick that came from history. */
  readonly things: Thing[] | null;
  /** How many citizens are there. `things` has those whose id differs from ours by a multiple of `oneIn`. */
  readonly crowd: { citizens: number; oneIn: number } | null;
}

/** How an action ended. Each is proved and final. An action that failed in the game was still `applied`. */
export type Fate = { id: Hex; signed: Hex; tick: number } & (
  | { type: "applied"; outcome: Outcome }
  /** Another action took its sequence number, or its last tick passed. It changed nothing and never will. */
  | { type: "displaced" | "expired"; outcome?: undefined }
);

export function readFate(action: Action, tick: number, fate: RawFate): Fate {
  const common = { id: actionId(action.body), signed: toHex(encode(Action, action)), tick };
  return fate.type === "applied"
    ? { ...common, type: "applied", outcome: decode(Outcome, fate.outcome) }
    : { ...common, type: fate.type };
}

interface Pending {
  action: Action;
  /** The newest tick when it was first sent to the present witness, and when that was. */
  sentTick: number;
  sentAt: number;
  refusal: Reason | null;
  /** It waits for its turn to be sent. */
  isHeld: boolean;
  changesKeys: boolean;
  resolve(fate: Fate): void;
  reject(error: Error): void;
}

export interface ClientOptions extends StreamOptions {
  key?: Key;
}

type ClientEvents = Omit<StreamEvents, "verified"> & { tick: Tick; closed: undefined };

export class Client extends Emitter<ClientEvents> {
  readonly key: Key | undefined;
  readonly land: Land;
  /** The newest verified tick. */
  tick: Tick | null = null;
  readonly #stream: Stream;
  readonly #pending = new Map<Hex, Pending>();
  readonly #pace = new Pace();
  #sequence = 0n;
  /** Why the client has ended, if it has. */
  #ending: Error | null = null;

  constructor(
    readonly founding: Founding,
    gateways: Gateways,
    readonly follow: Follow,
    { key, connect, mayJump }: ClientOptions = {},
  ) {
    super();
    this.key = key;
    this.land = new Land(founding.record.world);
    // An action's fate is read from every tick of its life, so none may be skipped while one is pending.
    const stream = new Stream(founding, gateways, follow, {
      connect,
      mayJump: () => this.#pending.size === 0 && mayJump?.() === true,
    });
    this.#stream = stream;
    stream.on("verified", (verified) => this.#handleVerified(verified));
    stream.on("health", (health) => this.emit("health", health));
    stream.on("left", (left) => this.emit("left", left));
    stream.on("connected", (connected) => {
      for (const pending of this.#pending.values()) pending.isHeld = true;
      this.#pace.handleMove();
      this.#sendHeld();
      this.emit("connected", connected);
    });
    stream.on("refused", (refused) => {
      const pending = this.#pending.get(refused.action);
      if (pending) Object.assign(pending, { refusal: refused.reason, isHeld: refused.reason === "busy" });
      if (refused.reason === "busy") this.#pace.handleBusy();
      this.emit("refused", refused);
    });
  }

  get health(): Health {
    return this.#stream.health;
  }

  /** The witness in use, if one has answered. */
  get url(): string | undefined {
    return this.#stream.url;
  }

  get citizen(): number {
    if (this.follow.type !== "citizen") throw new Error("this client follows no citizen");
    return this.follow.citizen;
  }

  /** Waits for the next tick, or the next that passes the test. */
  next(test: (tick: Tick) => unknown = () => true): Promise<Tick> {
    return new Promise((resolve, reject) => {
      const fail = () => reject(this.#ending);
      if (this.#ending) return fail();
      const stopWaitingForClose = this.on("closed", fail);
      const stop = this.on("tick", (tick) => {
        if (!test(tick)) return;
        stop();
        stopWaitingForClose();
        resolve(tick);
      });
    });
  }

  /**
   * Signs the verb and sends it, again and to other witnesses if need be, until a certified tick settles it. While the
   * world is halted, it waits. It rejects only for a mistake in the call, or when the client is closed or outdated.
   */
  async act(verb: Verb): Promise<Fate> {
    const { key, citizen } = this;
    if (!key) throw new Error("this client has no key");
    const bytes = encode(Verb, verb);
    if (bytes.length > VERB_BYTES_MAX) throw new RangeError(`a verb has at most ${VERB_BYTES_MAX} bytes`);
    if (!this.tick || this.#ending) await this.next();
    const [oldest] = this.#pending.values();
    if (oldest && this.#sequence - oldest.action.body.sequence >= OPEN_NUMBERS_MAX) {
      throw new Error("too many actions are waiting for their fate");
    }
    const expiry = this.tick!.tick + EXPIRY_TICKS;
    const action = key.sign(this.founding.id, { citizen, sequence: this.#sequence++, expiry, verb: bytes });
    return new Promise((resolve, reject) => {
      const changesKeys = KEY_VERBS.includes(verb.type);
      const pending = { action, sentTick: 0, sentAt: 0, refusal: null, isHeld: true, changesKeys, resolve, reject };
      this.#pending.set(actionId(action.body), pending);
      this.#sendHeld();
    });
  }

  /** Where the citizen is in the newest tick. */
  get position(): Tile {
    if (!this.tick?.me) throw new Error("the citizen is not in the world");
    return walkPosition(this.tick.me.walk, this.tick.tick);
  }

  /** The closest thing in sight that passes the test, and its tile. */
  nearest(test: (thing: Thing, now: number) => unknown): (Thing & { at: Tile }) | undefined {
    const here = this.position;
    const { things, tick } = this.tick!;
    return (things ?? [])
      .filter((thing) => test(thing, tick))
      .map((thing) => ({ ...thing, at: this.land.position(thing, tick) }))
      .sort((one, other) => distance(here, one.at) - distance(here, other.at))[0];
  }

  /** Walks around obstacles until the goal is `within` tiles. False if there is no way to get that close. */
  async walkTo(goal: Tile, within = 0): Promise<boolean> {
    while (distance(this.position, goal) > within) {
      const to = this.land.nextLeg(this.position, goal);
      if (!to || (await this.act({ type: "move", to })).type === "expired") return false;
      await this.next(({ me }) => distance(this.position, goal) <= within || !distance(this.position, me!.walk.to));
    }
    return true;
  }

  /** Pending actions may still apply: `World.fate` tells. */
  close(): void {
    this.#stream.close();
    this.#end(new Error("the client was closed"));
  }

  #end(why: Error): void {
    this.#ending ??= why;
    for (const { reject } of this.#pending.values()) reject(why);
    this.#pending.clear();
    this.emit("closed", undefined);
  }

  #sendHeld(): void {
    const inTurn = [...this.#pending.values()].sort((one, other) => +other.changesKeys - +one.changesKeys);
    for (const pending of inTurn) {
      if (!pending.isHeld || !this.#pace.take()) continue;
      Object.assign(pending, { sentTick: this.tick!.tick, sentAt: performance.now(), refusal: null, isHeld: false });
      this.#stream.submit(pending.action);
    }
  }

  /** Null if some of it cannot be decoded. The bytes are certified, so that is nobody's lie. */
  #read({ certified, receipts, record, surroundings }: Verified): Tick | null {
    try {
      const proved = record?.length ? decode(EntityRecord, record) : null;
      const me = record ? (proved?.type === "citizen" ? proved : null) : (this.tick?.me ?? null);
      const outcomes = receipts.map(({ outcome }) => decode(Outcome, outcome));
      const things = surroundings && thingsIn(surroundings.scenes.values());
      const crowd = surroundings && { citizens: surroundings.citizenCount, oneIn: 2 ** surroundings.thinning };
      return { ...certified, me, outcomes, things, crowd };
    } catch (error) {
      if (error instanceof Lie) return null;
      throw error;
    }
  }

  #handleVerified(verified: Verified): void {
    const { certified, receipts } = verified;
    const tick = this.#read(verified);
    if (!tick) {
      this.#stream.closeAsOutdated();
      return this.#end(new Error(`This client is outdated: it cannot read tick ${certified.tick}.`));
    }
    const { me } = tick;
    const highest = me && this.key && liveKey(me, this.key.public)?.window.highest;
    if (typeof highest === "bigint" && highest >= this.#sequence) {
      this.#sequence = highest + (this.tick ? 1n : RESTART_GAP);
    }
    this.tick = tick;

    for (const [id, { action, resolve }] of this.#pending) {
      const fate = fateIn(certified.tick, receipts, action.body, id);
      if (!fate) continue;
      this.#pending.delete(id);
      resolve(readFate(action, certified.tick, fate));
    }
    this.#chase(certified.tick);
    this.emit("tick", this.tick);
  }

  /** A witness can drop an action without a word, so one that takes too long is carried to another. */
  #chase(now: number): void {
    const pending = [...this.#pending.values()];
    if (this.#pace.handleTick(pending.some(({ isHeld }) => isHeld))) return this.#stream.leave("it was busy");
    for (const { action, sentTick, sentAt, refusal } of pending.filter(({ isHeld }) => !isHeld)) {
      // Counted on both clocks, because ticks come in a rush after a halt.
      const waited = Math.min(now - sentTick, (performance.now() - sentAt) / this.founding.record.tick_ms);
      if (refusal === "not_ready" || waited >= (refusal ? PATIENCE_TICKS_IF_REFUSED : PATIENCE_TICKS)) {
        return this.#stream.leave(refusal ? `it refused an action: ${refusal}` : "an action got no receipt");
      }
      if (refusal && waited >= 0.5) this.#stream.submit(action);
    }
    this.#sendHeld();
  }
}
