// Keeps one verified stream of ticks going, whichever witnesses die, stall or lie (docs/protocol.md, section 11).
//
// From one connection, a failed witness and a stalled world look alike. So when we doubt our own link we keep it, open
// a rival, and take each tick from whichever brings it first. We move only on evidence: the own link closed or lied,
// stayed behind the rival, or let no action through.
//
// While all is well and the own witness is far, the second link is a probe: it says no hello, and times one ping.
// A probe that is nearer becomes a rival, and takes over once it has also kept up with a tick.

import { randomBytes } from "@noble/hashes/utils.js";
import { check, decode, encode, Lie, type Hex } from "./borsh.ts";
import { Choice, isNearer, NEAR_MS } from "./choice.ts";
import { Emitter } from "./emitter.ts";
import type { Ticks } from "./gaps.ts";
import type { Gateways } from "./gateways.ts";
import type { Certified, Founding } from "./protocol/founding.ts";
import {
  Reply,
  Request,
  type Action,
  type Follow,
  type Reason,
  type Receipt,
  type Update,
} from "./protocol/layouts.ts";
import { EVERY_TICK, maySkip, Verifier, Withheld, type Verified } from "./protocol/verifier.ts";
import { connectWebSocket, type Connect, type Socket } from "./socket.ts";

const CHECK_MS = 100;
/** An idle witness speaks every 800 ms. Doubt costs only a second connection, so it may come early. */
const SILENCE_MS = 1_300;
/** A tick is overdue this long after its boundary, and for each player up to `SPREAD_MS` later. */
const OVERDUE_MS = 1_300;
const SPREAD_MS = 1_000;
/** The own link loses once it has been behind the rival for this long without a break. A shorter lead is a race. */
const LEAD_MS = 1_000;
/** How long a rival has to answer, and then again to do better. */
const TRIAL_MS = 1_000;
const TRIAL_MS_MAX = 3_000;
/** The backoff after each rival in a row. A third of the witnesses may be bad, so the first few follow at once. */
const RESTS_MS = [0, 0, 0, 0, 0, 500, 1_000, 3_000, 6_500];
/**
 * Lateness opens no rival for this long after a sign that one witness is not its cause: a rival was no quicker, more
 * witnesses were tried than can be bad, or we have just moved from a slow one. Rivals would only add to the load.
 */
const STAY_MS = 6_500;
/** If a second rival is no quicker either, the world is slow. Then, for this long, ticks may be `TRIAL_MS_MAX` later. */
const PATIENT_MS = 30_000;
/**
 * A rival that was no quicker may have been the own witness's accomplice. So a link that such rivals have excused in
 * this many spells of lateness is left for the next rival that answers, until the last spell is `EXCUSES_KEPT_MS` old.
 */
const EXCUSES_MAX = 2;
const EXCUSES_KEPT_MS = 600_000;
/** A rival that takes this long to answer was stalled too. */
const SLOW_GREETING_MS = 500;
const SETTLED_MS = 15_000;
const FAILURES_WITHOUT_WAIT = 6;
/** A busy moment delays one answer, so the own link gets this many pings before it counts as far. */
const PINGS_MIN = 2;
const FAR = "another witness is nearer";
const HALT_MS = 3_000;
const OLD_MS = 4_000;
/** How many other witnesses are asked before we believe that there is nothing newer. */
const OPINIONS = 3;

export type Health =
  /** No tick yet. */
  | "connecting"
  /** Ticks are coming, but old ones. (Or this device's clock is ahead.) */
  | "catching_up"
  | "live"
  /** Witnesses answer, and none has a newer tick: there is no quorum. */
  | "halted"
  /** No honest witness answers. */
  | "unreachable"
  /** A certified tick held bytes that this client cannot read, so the rules are newer than it. No tick will follow. */
  | "outdated";

export interface StreamOptions {
  connect?: Connect;
  /** Never skip to the newest tick, however long catching up takes. */
  everyTick?: boolean;
  /** Unless this is false, the stream moves from a far witness to a near one. */
  findsNearest?: boolean;
}

export interface StreamEvents {
  verified: Verified;
  /** The answer to `recall`: all of the citizen's receipts in `tick`. */
  recalled: { from: number; tick: number; receipts: Receipt[] };
  /** Actions now go to a witness that has seen none of them. */
  outlet: undefined;
  refused: { action: Hex; reason: Reason };
  health: Health;
  /** A witness has taken over the stream. */
  connected: { url: string };
  left: { url: string; why: string };
}

interface Link {
  url: string;
  socket: Socket;
  /** When it was last heard, or else opened. */
  heardAt: number;
  hasAnswered: boolean;
  /** How long it took to answer its hello. */
  greetingMs: number;
  /** It has been heard again since. */
  isLively: boolean;
  /** A rival has been no quicker since this link's last timely tick. */
  isExcused: boolean;
  /** How many such spells have ended, and when the last one did. */
  excuses: { count: number; at: number };
  /** The tick that it must send next, once that is known. */
  next: number | null;
  skipFrom: bigint;
  asked: Ticks | null;
  /** The open ping. */
  ping: { number: bigint; at: number } | null;
  pings: number;
  /** The shortest so far. Infinite until a ping is answered. */
  roundTripMs: number;
}

export class Stream extends Emitter<StreamEvents> {
  health: Health = "connecting";
  #verifier: Verifier;
  #newest: Certified | null = null;
  #tickAt = performance.now();
  #lateTicks = 0;
  /** The least age at which one of those late ticks came. */
  #ageLeastMs = -Infinity;
  /**
   * The last tick was clearly younger than all of them. Being younger than the one before is not enough: a witness
   * could send ticks in pairs, and fall behind for ever.
   */
  #isGaining = false;
  readonly #spreadMs = Math.random() * SPREAD_MS;

  #own: Link | null = null;
  #rival: Link | null = null;
  /** Never beside a rival. */
  #probe: Link | null = null;
  readonly #choice: Choice;
  /** The link that actions go to: the own one, or a rival that is clearly in better health. */
  #outlet: Link | null = null;
  /** Why any rival that is not behind is better than the own link. */
  #complaint: string | null = null;
  #behindSince: number | null = null;
  /** The rival that last led the own link by two ticks, and when. Once may be a race after a halt. */
  #outrun: { by: Link; at: number } | null = null;
  #trialEndsAt = 0;
  /** The own link has kept up with this rival: it sent a tick and was not outrun, or it broke a silence. */
  #hasKeptUp = false;
  #stayUntil = 0;
  #patientUntil = 0;
  /** Rivals in a row, and links that broke since the last timely tick. */
  #tries = 0;
  #failures = 0;
  #triedAt = 0;
  #restUntil = 0;
  /** Rivals that had nothing newer, since the last tick. */
  #opinions = 0;
  /** Until the first tick: the newest that a witness has proved, and how many were passed over as old. */
  #floor = 0;
  #doubts = 0;

  readonly #timer = setInterval(() => this.#check(), CHECK_MS);
  #checkedAt = performance.now();
  #isClosed = false;

  constructor(
    readonly founding: Founding,
    readonly gateways: Gateways,
    follow: Follow,
    readonly options: StreamOptions = {},
  ) {
    super();
    this.#verifier = new Verifier(founding, follow);
    this.#choice = new Choice(gateways);
    this.#steer();
  }

  get url(): string | undefined {
    return this.#own?.hasAnswered ? this.#own.url : undefined;
  }

  get canSubmit(): boolean {
    return this.#outlet !== null;
  }

  /** Whether the actions that wait had better wait for the rival. */
  get isMoving(): boolean {
    return this.#complaint !== null && this.#rival !== null;
  }

  /** How many witnesses were tried in vain of late. */
  get attempts(): number {
    return this.#tries + this.#failures;
  }

  submit(action: Action): void {
    this.#outlet?.socket.send(encode(Request, { type: "submit", action }));
  }

  /** Does nothing between connections, or while a question is open: ask again on `connected` and `recalled`. */
  recall(ticks: Ticks): void {
    if (!this.#own?.hasAnswered || this.#own.asked) return;
    this.#own.asked = ticks;
    this.#own.socket.send(encode(Request, { type: "recall", ...ticks }));
  }

  /** Moves to the next witness that answers, as soon as the backoff allows. Null takes that back. */
  complain(why: string | null): void {
    this.#complaint = this.gateways.all().length > 1 ? why : null;
    this.#steer();
  }

  close(): void {
    this.#isClosed = true;
    clearInterval(this.#timer);
    this.#own?.socket.close();
    this.#rival?.socket.close();
    this.#closeProbe();
    this.#own = this.#rival = this.#outlet = null;
  }

  /** Ends the stream for good, since its reader cannot understand what was certified. */
  closeAsOutdated(): void {
    this.close();
    this.emit("health", (this.health = "outdated"));
  }

  #open(now: number): void {
    const url = this.#choice.next(this.#own?.url);
    if (url === undefined) return;
    if (now >= this.#triedAt + SETTLED_MS) this.#tries = 0;
    this.#closeProbe();
    const link = this.#dial(url, now);
    if (this.#own) this.#rival = link;
    else this.#own = link;
    this.#startTrial();
  }

  #dial(url: string, now: number): Link {
    const socket = (this.options.connect ?? connectWebSocket)(url, {
      opened: () => (link === this.#probe ? this.#ping(link) : this.#greet(link)),
      closed: () => this.#fail(link, "the connection closed"),
      frame: (frame) => {
        let next: () => void;
        try {
          next = this.#handleReply(link, decode(Reply, frame));
        } catch (error) {
          if (!(error instanceof Lie)) throw error;
          if (error instanceof Withheld) return this.#fail(link, error.message);
          this.gateways.drop(url, error.message);
          return this.#fail(link, `it lied: ${error.message}`);
        }
        if (link === this.#own && this.#isSilent() && link.hasAnswered) this.#handleWaking();
        if (link.hasAnswered) [link.heardAt, link.isLively] = [performance.now(), true];
        next();
      },
    });
    const link: Link = {
      url,
      socket,
      heardAt: now,
      hasAnswered: false,
      greetingMs: 0,
      isLively: false,
      isExcused: false,
      excuses: { count: 0, at: now },
      next: null,
      skipFrom: 0n,
      asked: null,
      ping: null,
      pings: 0,
      roundTripMs: Infinity,
    };
    this.#hasKeptUp = false;
    return link;
  }

  /** One step for each timely tick, so the search costs a slow or halted world nothing. */
  #search(own: Link): void {
    const now = performance.now();
    if (this.#probe && now >= this.#probe.heardAt + TRIAL_MS_MAX) this.#closeProbe();
    if (this.options.findsNearest === false || !this.#choice.handleTimelyTick() || own.roundTripMs <= NEAR_MS) return;
    const url = this.#choice.worthProbing(own.url, own.roundTripMs);
    if (url === undefined) return;
    this.#ping(own);
    if (own.pings <= PINGS_MIN || this.#probe) return;
    this.#choice.handleProbe(url);
    this.#probe = this.#dial(url, now);
  }

  #ping(link: Link): void {
    // A number that a witness could guess, it could answer ahead of time.
    const number = new DataView(randomBytes(8).buffer).getBigUint64(0);
    link.ping = { number, at: performance.now() };
    link.pings++;
    link.socket.send(encode(Request, { type: "ping", number }));
  }

  #handlePong(link: Link, number: bigint): void {
    if (link.ping?.number === number) link.roundTripMs = Math.min(link.roundTripMs, performance.now() - link.ping.at);
    if (link !== this.#probe) return;
    const ownMs = this.#own?.roundTripMs ?? 0;
    if (ownMs <= NEAR_MS || !isNearer(link.roundTripMs, ownMs)) {
      this.#choice.roundTripsMs.set(link.url, link.roundTripMs);
      return this.#closeProbe();
    }
    this.#choice.sendBack(link.url);
    [this.#rival, this.#probe, link.heardAt] = [link, null, performance.now()];
    this.#startTrial();
    this.#greet(link);
  }

  /** Whether a rival is on trial for being near. No other rival has been pinged. */
  #isRivalNearer(): boolean {
    return this.#rival !== null && this.#rival.pings > 0;
  }

  #closeProbe(): void {
    this.#probe?.socket.close();
    this.#probe = null;
  }

  #greet(link: Link): void {
    link.next = this.#newest && this.#newest.tick + 1;
    // Each witness that was tried in vain adds three ticks, so that a run of bad ones costs the player no tick.
    const spareTicks = 3 * Math.min(8, this.attempts);
    link.skipFrom = this.options.everyTick ? EVERY_TICK : BigInt((link.next ?? 0) + spareTicks);
    link.socket.send(encode(Request, this.#verifier.hello(link.skipFrom)));
  }

  /** Checks a reply and returns what to do about it, so that a listener's error is never taken for a lie. */
  #handleReply(link: Link, reply: Reply): () => void {
    if (link === this.#probe && reply.type !== "pong") return () => this.#closeProbe();
    switch (reply.type) {
      case "pong":
        return () => this.#handlePong(link, reply.number);
      case "status":
        return () => this.#handleStatus(link, reply.newest);
      case "update":
        return this.#handleUpdate(link, reply);
      case "goodbye":
        return () => this.#fail(link, `it said goodbye: ${reply.reason}`);
      case "refusal": {
        const { action, reason } = reply;
        return () => action && link === this.#outlet && this.emit("refused", { action, reason });
      }
      case "recalled": {
        const [{ asked }, { tick }] = [link, reply.certificate.header];
        check(asked && asked.from <= tick && tick <= asked.through, "it recalled a tick that was not asked for");
        const receipts = this.#verifier.verifyRecalled(reply);
        link.asked = null;
        return () => this.emit("recalled", { from: asked.from, tick, receipts });
      }
    }
  }

  #handleWaking(): void {
    this.#hasKeptUp = true;
    const rival = this.#rival;
    if (!rival || (rival.hasAnswered ? rival.greetingMs : performance.now() - rival.heardAt) < SLOW_GREETING_MS) return;
    this.#endTrial();
  }

  #handleStatus(link: Link, newest: number): void {
    if (!link.hasAnswered) {
      link.greetingMs = performance.now() - link.heardAt;
      [link.hasAnswered, link.heardAt] = [true, performance.now()];
      if (link === this.#own) this.#join();
      else this.#startTrial();
    }
    if (link !== this.#rival) return;
    const isNear = newest + 1 >= (this.#newest?.tick ?? 0);
    if (!this.url) this.#promote();
    else if (isNear && this.#complaint) this.#promote(this.#complaint);
    else if (isNear && this.#excuseCount() >= EXCUSES_MAX) this.#promote();
    else if (isNear && this.#isSilent()) this.#setOutlet(link);
  }

  #handleUpdate(link: Link, update: Update): () => void {
    const { tick } = update.certificate.header;
    const due = link.next ?? tick;
    check(link.hasAnswered, "it gave no status");
    check(tick === due || maySkip(due, link.skipFrom, tick), "a tick was skipped or repeated");
    link.next = tick + 1;
    const last = this.#newest;
    // The other link was quicker with this one.
    if (last && tick <= last.tick) return () => this.#compare(link);

    const verified = this.#verifier.verify(update, Date.now(), performance.now(), tick !== due);
    const { certified } = verified;
    const ageMs = Date.now() - certified.boundaryMs;
    const isBare = this.#verifier.follow.type !== "ticks" && !verified.surroundings && verified.record?.length !== 0;

    // A true but old first tick could leave us years to catch up, so others are asked before we start from one.
    const isDoubtful = !last && ageMs > OLD_MS && this.#doubts < this.#opinionsWanted();
    // A first tick without the record would look like a vacant id.
    if (isDoubtful || tick < this.#floor || (isBare && !last)) {
      return () => {
        this.#doubts++;
        this.#floor = Math.max(this.#floor, tick);
        this.#verifier = new Verifier(this.founding, this.#verifier.follow);
        this.#fail(link, "its first tick was old or bare");
      };
    }
    return () => {
      this.#isGaining = ageMs + this.founding.record.tick_ms / 4 < this.#ageLeastMs;
      this.#ageLeastMs = this.#lateTicks === 0 ? ageMs : Math.min(this.#ageLeastMs, ageMs);
      [this.#newest, this.#tickAt] = [certified, performance.now()];
      this.#lateTicks = ageMs < OVERDUE_MS ? 0 : this.#lateTicks + 1;
      // The other link's hello no longer says what we hold.
      if ((!last || isBare) && link === this.#rival) this.#promote();
      else if (!last || isBare) this.#endTrial();
      this.emit("verified", verified);
      this.#compare(link);
      this.#opinions = 0;
      this.#reportHealth();
    };
  }

  /** `link` has just sent a tick. */
  #compare(link: Link): void {
    if (!this.#own) return;
    const isAbreast = link.next! > this.#newest!.tick && performance.now() <= this.#tickAt + NEAR_MS;
    if (link === this.#rival && this.#isRivalNearer() && isAbreast) return this.#replaceOwn(this.#complaint ?? FAR);
    const lag = this.#newest!.tick + 1 - (this.#own.next ?? 0);
    if (link === this.#own && this.#outrun?.by !== this.#rival) this.#hasKeptUp = true;
    if (lag <= 0) {
      this.#behindSince = null;
      if (Date.now() - this.#newest!.boundaryMs >= OVERDUE_MS) return;
      this.#failures = 0;
      const isAtEase = !this.#complaint && !this.#isRivalNearer();
      // This earns no backoff, or a cheat would deliver whenever a rival is due, and be late in between.
      if (isAtEase && this.#rival && this.#excuseCount() < EXCUSES_MAX) this.#closeRival();
      if (isAtEase && !this.#rival) this.#search(this.#own);
      if (this.#own.isExcused) this.#own.excuses = { count: this.#excuseCount() + 1, at: performance.now() };
      this.#own.isExcused = false;
    } else if (link === this.#rival) {
      this.#behindSince ??= performance.now();
      if (lag < 2) return;
      this.#setOutlet(link);
      const earlier = this.#outrun;
      this.#outrun = { by: link, at: performance.now() };
      if (earlier && earlier.by !== link && performance.now() < earlier.at + SETTLED_MS) this.#promote();
    }
  }

  #fail(link: Link, why: string): void {
    if (link === this.#probe) return this.#closeProbe();
    this.#choice.roundTripsMs.set(link.url, Infinity);
    // With a link that still answers, there is less hurry.
    const doublingsMax = link !== this.#own && this.url ? 6 : 4;
    const beyond = ++this.#failures - FAILURES_WITHOUT_WAIT;
    this.#restFor(beyond < 0 ? 0 : 125 << Math.min(beyond, doublingsMax));
    if (link === this.#own) this.#replaceOwn(why);
    else this.#closeRival();
    this.#steer();
  }

  #check(): void {
    const now = performance.now();
    // After a long pause of our own, frames may be waiting: nobody is blamed before they have been read.
    const wasAsleep = now - this.#checkedAt > 10 * CHECK_MS;
    this.#checkedAt = now;
    if (wasAsleep) return void setTimeout(() => this.#steer(), CHECK_MS);
    this.#steer();
    this.#reportHealth();
  }

  /** Ends a rival's trial that is over, and opens a link if one is needed. */
  #steer(): void {
    const now = performance.now();
    if (this.#rival && now >= (this.#behindSince === null ? this.#trialEndsAt : this.#behindSince + LEAD_MS)) {
      if (this.#behindSince !== null || (this.#rival.isLively && this.#isSilent())) this.#promote();
      else this.#endTrial();
    }
    const graceMs = now < this.#patientUntil ? TRIAL_MS_MAX : 0;
    const isLate = now >= this.#stayUntil && (this.#isSilent(graceMs) || this.#isOverdue(graceMs));
    const isDoubted = this.url === undefined ? this.#isSilent() : isLate || this.#complaint !== null;
    if (isDoubted && !this.#rival && now >= this.#restUntil && !this.#isClosed) this.#open(now);
  }

  #excuseCount(): number {
    return this.#own && performance.now() < this.#own.excuses.at + EXCUSES_KEPT_MS ? this.#own.excuses.count : 0;
  }

  #isSilent(graceMs = 0): boolean {
    return !this.#own || performance.now() - this.#own.heardAt >= SILENCE_MS + graceMs;
  }

  #isOverdue(graceMs: number): boolean {
    const { tick_ms } = this.founding.record;
    const quietMs = performance.now() - this.#tickAt - tick_ms;
    const lateMs = this.#newest ? Date.now() - this.#newest.boundaryMs - tick_ms : 0;
    // Or a witness could keep every tick just short of our patience.
    const patienceMs = OVERDUE_MS + (this.#lateTicks >= 3 ? 0 : this.#spreadMs);
    // While ticks come faster than the world makes them, another witness would be no help.
    const isFed = quietMs + tick_ms < (this.#isGaining ? OVERDUE_MS : tick_ms / 2);
    return !isFed && Math.max(quietMs, lateMs) > patienceMs + graceMs;
  }

  /** After a silence the first rival gets the longest, so that one connection outlasts a pause of the whole world. */
  #startTrial(): void {
    // An overdue tick can open the rival just before the silence would.
    const followsSilence = this.#tries === 0 && this.#isSilent(-SILENCE_MS / 4);
    const leastMs = followsSilence || this.#isRivalNearer() ? TRIAL_MS_MAX : TRIAL_MS;
    this.#trialEndsAt = performance.now() + Math.min(TRIAL_MS_MAX, Math.max(leastMs, 4 * this.#own!.greetingMs));
  }

  #promote(complaint?: string): void {
    this.#rest(this.url !== undefined && !complaint);
    this.#replaceOwn(complaint ?? (this.#isSilent() ? "it went silent" : "another witness has newer ticks"));
  }

  #replaceOwn(why: string): void {
    const old = this.#own!;
    old.socket.close();
    if (why === FAR) this.#choice.roundTripsMs.set(old.url, old.roundTripMs);
    else if (old.hasAnswered) this.#choice.handleDeparture(old.url);
    [this.#own, this.#rival, this.#complaint, this.#behindSince, this.#outrun] = [this.#rival, null, null, null, null];
    if (this.#outlet === old) this.#outlet = null;
    this.emit("left", { url: old.url, why });
    if (this.url) this.#join();
  }

  #join(): void {
    const own = this.#own!;
    this.#setOutlet(own);
    this.emit("connected", { url: own.url });
  }

  #endTrial(): void {
    if (!this.#rival) return;
    if (this.#isRivalNearer()) return this.#closeRival();
    this.#closeRival();
    this.#own!.isExcused = true;
    if (this.#hasKeptUp && this.#tries > 0) this.#patientUntil = performance.now() + PATIENT_MS;
    this.#rest(this.#hasKeptUp || this.#opinions >= this.#badMax());
  }

  /** What went to the rival is not sent again: it is probably in that witness's lane. */
  #closeRival(): void {
    this.#rival?.socket.close();
    [this.#rival, this.#behindSince, this.#outlet] = [null, null, this.url ? this.#own : null];
    this.#opinions++;
  }

  #setOutlet(link: Link): void {
    if (this.#outlet === link) return;
    this.#outlet = link;
    this.emit("outlet", undefined);
  }

  /** How many gateways may be cut off, or cheat, while the world goes on: all but the honest part of a quorum. */
  #badMax(): number {
    const { witnesses, quorum } = this.founding.record;
    return Math.max(witnesses.length, this.gateways.all().length) - (2 * quorum - witnesses.length);
  }

  #rest(stays: boolean): void {
    if (stays) this.#stayUntil = performance.now() + STAY_MS * (1 - Math.random() / 4);
    this.#tries = Math.min(RESTS_MS.length - 1, this.#tries + 1);
    this.#triedAt = performance.now();
    this.#restFor(RESTS_MS[this.#tries]!);
  }

  /** Up to a quarter less, so that players fall out of step. */
  #restFor(waitMs: number): void {
    this.#restUntil = performance.now() + waitMs * (1 - Math.random() / 4);
  }

  #opinionsWanted(): number {
    return Math.min(OPINIONS, this.gateways.all().length - 1);
  }

  #reportHealth(): void {
    const quietMs = performance.now() - this.#tickAt - this.founding.record.tick_ms;
    const isAnswered = this.url !== undefined && !this.#isSilent();
    const hasAskedAround =
      this.#opinions + (isAnswered ? 0 : this.#failures) >= Math.min(this.#opinionsWanted(), this.#badMax());
    let health = this.health;
    if (quietMs > HALT_MS && hasAskedAround && !isAnswered) health = "unreachable";
    else if (!this.#newest) health = "connecting";
    else if (quietMs > HALT_MS && hasAskedAround) health = "halted";
    else if (quietMs < 0) health = Date.now() - this.#newest.boundaryMs > OLD_MS ? "catching_up" : "live";
    if (health !== this.health && !this.#isClosed) this.emit("health", (this.health = health));
  }
}
