// Keeps one verified stream of ticks going, whichever witnesses die, stall or lie (docs/protocol.md, section 11).
//
// One connection carries the stream. When its ticks are late, a second asks the other witnesses in turn for their
// newest certificate. A newer one proves that ours is behind; none means that the world has halted. A witness's word
// for its newest tick is never a reason to do anything, since it costs nothing to lie about.

import { decode, encode, Lie, type Hex } from "./borsh.ts";
import { Emitter } from "./emitter.ts";
import type { Gateways } from "./gateways.ts";
import type { Certified, Founding } from "./protocol/founding.ts";
import { Reply, Request, type Action, type Follow, type Reason, type Update } from "./protocol/layouts.ts";
import { Verifier, Withheld, type Verified } from "./protocol/verifier.ts";
import { connectWebSocket, type Connect, type Socket } from "./socket.ts";

const CHECK_MS = 200;
/** An idle witness speaks every 800 ms. A phone's network needs more slack than a server's. */
const SILENCE_MS = 2_500;
const SILENCE_MS_MAX = 20_000;
const LATE_MS = 1_500;
const HALT_MS = 3_000;
const OLD_MS = 4_000;
/** How many other witnesses are asked before we believe that there is nothing newer. */
const OPINIONS = 3;
const JUMP_TICKS = 100;
const JUMP_EVERY_MS = 5_000;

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
  /** Asked when the stream is far behind. If true, it goes on from the newest tick: the only way to get a gap. */
  mayJump?: () => boolean;
}

export interface StreamEvents {
  verified: Verified;
  health: Health;
  /** A witness has taken over the stream. It has seen none of our actions. */
  connected: { url: string };
  left: { url: string; why: string };
  refused: { action: Hex; reason: Reason };
}

interface Link {
  url: string;
  socket: Socket;
  heardAt: number;
  hasAnswered: boolean;
}

export class Stream extends Emitter<StreamEvents> {
  health: Health = "connecting";
  #verifier: Verifier;
  #newest: Certified | null = null;
  #tickAt = performance.now();
  #link: Link | null = null;
  #url: string | undefined;
  #failures = 0;
  #silences = 0;
  #connectAt = 0;
  /** Until the first tick: the newest that a witness has proved, and how many were passed over as old. */
  #floor = 0;
  #doubts = 0;
  #jumpedAt = performance.now();

  #probe: Link | null = null;
  #probeUrl: string | undefined;
  #probeAt = 0;
  /** Probes that found nothing newer, since ticks were last on time, and since the last tick. */
  #probes = 0;
  #opinions = 0;

  readonly #timer = setInterval(() => this.#check(), CHECK_MS);
  #checkedAt = performance.now();
  #tickAtLastCheck = 0;
  #isClosed = false;

  constructor(
    readonly founding: Founding,
    readonly gateways: Gateways,
    follow: Follow,
    readonly options: StreamOptions = {},
  ) {
    super();
    this.#verifier = new Verifier(founding, follow);
    this.#connect();
  }

  get url(): string | undefined {
    return this.#link?.hasAnswered ? this.#link.url : undefined;
  }

  /** Does nothing between connections: send again on `connected`. */
  submit(action: Action): void {
    if (this.#link?.hasAnswered) this.#link.socket.send(encode(Request, { type: "submit", action }));
  }

  /** Goes on with the next witness, or with the one named. */
  leave(why: string, next?: string): void {
    const link = this.#link;
    if (!link) return;
    link.socket.close();
    this.#link = null;
    this.#failures++;
    const rounds = Math.floor(this.#failures / Math.max(1, this.gateways.after().length));
    const backoffMs = this.#failures < 6 ? 0 : Math.min(2_000, 100 * rounds) * (0.5 + Math.random());
    this.#connectAt = performance.now() + backoffMs;
    this.emit("left", { url: link.url, why });
    if (next || backoffMs === 0) this.#connect(next);
  }

  close(): void {
    this.#isClosed = true;
    clearInterval(this.#timer);
    this.#link?.socket.close();
    this.#probe?.socket.close();
    this.#link = this.#probe = null;
  }

  /** Ends the stream for good, since its reader cannot understand what was certified. */
  closeAsOutdated(): void {
    this.close();
    this.emit("health", (this.health = "outdated"));
  }

  #connect(url = this.gateways.after(this.#url)[0]): void {
    if (url === undefined || this.#isClosed) return;
    this.#url = url;
    this.#link = this.#open(
      url,
      this.#verifier,
      (reply) => this.#handleReply(reply),
      (why) => this.leave(why),
    );
  }

  /** `handle` checks a reply and returns what to do about it, so that a listener's error is never taken for a lie. */
  #open(url: string, verifier: Verifier, handle: (reply: Reply) => () => void, lost: (why: string) => void): Link {
    const socket = (this.options.connect ?? connectWebSocket)(url, {
      opened: () => socket.send(encode(Request, verifier.hello())),
      closed: () => lost("the connection closed"),
      frame: (frame) => {
        let next: () => void;
        try {
          const reply = decode(Reply, frame);
          next = reply.type === "goodbye" ? () => lost(`it said goodbye: ${reply.reason}`) : handle(reply);
        } catch (error) {
          if (!(error instanceof Lie)) throw error;
          if (error instanceof Withheld) return lost(error.message);
          this.gateways.drop(url, error.message);
          return lost(`it lied: ${error.message}`);
        }
        link.heardAt = performance.now();
        next();
      },
    });
    const link = { url, socket, heardAt: performance.now(), hasAnswered: false };
    return link;
  }

  #handleReply(reply: Reply): () => void {
    if (reply.type === "update") return this.#handleUpdate(reply);
    return () => {
      const link = this.#link!;
      if (reply.type === "refusal" && reply.action)
        this.emit("refused", { action: reply.action, reason: reply.reason });
      if (link.hasAnswered) return;
      link.hasAnswered = true;
      this.emit("connected", { url: link.url });
    };
  }

  #handleUpdate(update: Update): () => void {
    const verified = this.#verifier.verify(update);
    const { certified } = verified;
    const ageMs = Date.now() - certified.boundaryMs;

    const isBare = this.#verifier.follow.type !== "ticks" && !verified.surroundings && verified.record?.length !== 0;

    // A true but old first tick could leave us years to catch up, so others are asked before we start from one.
    const isDoubtful = !this.#newest && ageMs > OLD_MS && this.#doubts < Math.min(OPINIONS, this.#others().length);
    // A first tick without the record would look like a vacant id.
    if (isDoubtful || certified.tick < this.#floor || (isBare && !this.#newest)) {
      return () => {
        this.#doubts++;
        this.#startAfresh(certified.tick);
        this.leave("its first tick was old or bare");
      };
    }
    return () => {
      this.#newest = certified;
      this.#tickAt = performance.now();
      this.#failures = this.#silences = this.#opinions = 0;
      if (ageMs < LATE_MS) this.#probes = this.#probeAt = 0;
      this.emit("verified", verified);
      this.#reportHealth();
    };
  }

  #startAfresh(floor: number): void {
    this.#floor = Math.max(this.#floor, floor);
    this.#verifier = new Verifier(this.founding, this.#verifier.follow);
  }

  #others(): string[] {
    return this.gateways.after(this.#probeUrl ?? this.#url).filter((url) => url !== this.#url);
  }

  #check(): void {
    const now = performance.now();
    // After a long pause of our own, frames may be waiting: nobody is blamed before they have been read.
    const wasAsleep = now - this.#checkedAt > 5 * CHECK_MS;
    this.#checkedAt = now;
    if (wasAsleep) for (const link of [this.#link, this.#probe]) if (link) link.heardAt = now;

    // Patience grows, or a first update that is slow to arrive would be abandoned for ever.
    const patienceMs = Math.min(SILENCE_MS_MAX, SILENCE_MS * (1 + this.#silences / 2));
    if (this.#link && now - this.#link.heardAt > patienceMs) {
      this.#silences++;
      this.leave("it went silent");
    }
    if (!this.#link && now >= this.#connectAt) this.#connect();

    const { tick_ms } = this.founding.record;
    const quietMs = now - this.#tickAt - tick_ms;
    const lateMs = this.#newest ? Date.now() - this.#newest.boundaryMs - tick_ms : 0;
    if (this.#probe && now - this.#probe.heardAt > SILENCE_MS) this.#endProbe();
    if (this.#link && !this.#probe && now >= this.#probeAt && Math.max(quietMs, lateMs) > LATE_MS) this.#startProbe();

    const isFarBehind = this.health === "catching_up" && quietMs < 0 && lateMs > JUMP_TICKS * tick_ms;
    if (isFarBehind && this.#isFlooded() && now - this.#jumpedAt > JUMP_EVERY_MS && this.options.mayJump?.()) {
      this.#jumpedAt = now;
      this.#startAfresh(this.#newest!.tick + 1);
      this.leave("we jumped to the newest tick", this.#url);
    }
    this.#tickAtLastCheck = this.#newest?.tick ?? 0;
    if (!wasAsleep) this.#reportHealth();
  }

  /** Ticks come faster than the world makes them, so we really are behind, whatever this device's clock says. */
  #isFlooded(): boolean {
    return this.#newest!.tick - this.#tickAtLastCheck >= 2;
  }

  #startProbe(): void {
    const url = this.#others()[0];
    if (url === undefined) return;
    this.#probeUrl = url;
    const verifier = new Verifier(this.founding, { type: "ticks" });
    const handle = (reply: Reply) => {
      if (reply.type !== "update") return () => {};
      const { tick } = verifier.verify(reply).certified;
      return () => {
        // A tick or two ahead is just a race, and ours may be sending history as fast as it can.
        const sinceTickMs = performance.now() - this.#tickAt;
        const lead = tick - (this.#newest?.tick ?? -1);
        const isStalled = sinceTickMs > this.founding.record.tick_ms + LATE_MS;
        const isAhead = isStalled ? lead > 0 : lead > 2 && !this.#isFlooded();
        this.#endProbe();
        if (!isAhead) return;
        this.#opinions = 0;
        this.leave("another witness has newer ticks", url);
      };
    };
    const probe = this.#open(url, verifier, handle, () => this.#endProbe());
    this.#probe = probe;
  }

  #endProbe(): void {
    this.#probe?.socket.close();
    this.#probe = null;
    this.#probes++;
    this.#opinions++;
    this.#probeAt = performance.now() + Math.min(5_000, 250 * Math.max(0, this.#probes - OPINIONS));
  }

  #reportHealth(): void {
    const quietMs = performance.now() - this.#tickAt - this.founding.record.tick_ms;
    const hasAskedAround = this.#opinions >= Math.min(OPINIONS, this.#others().length);
    let health = this.health;
    if (quietMs > HALT_MS && !this.url && this.#failures + 1 >= Math.min(OPINIONS, this.gateways.after().length)) {
      health = "unreachable";
    } else if (!this.#newest) health = "connecting";
    else if (quietMs > HALT_MS && this.url && hasAskedAround) health = "halted";
    else if (quietMs < 0) health = Date.now() - this.#newest.boundaryMs > OLD_MS ? "catching_up" : "live";
    if (health !== this.health && !this.#isClosed) this.emit("health", (this.health = health));
  }
}
