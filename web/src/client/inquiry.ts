// The questions by which fates come without their ticks (docs/reference/protocol.md, "Fates without ticks"). They go to
// the own witness. A client that stands in line has none, or one that brings nothing. It opens a side link for them,
// which says no hello and is no part of the policy.

import { check, decode, encode, Lie } from "./borsh.ts";
import { Gaps, type Ticks } from "./gaps.ts";
import { TwoChains, type Founding } from "./protocol/founding.ts";
import { Reply, Request, type Receipt } from "./protocol/layouts.ts";
import { verifyEntity } from "./protocol/proofs.ts";
import { verifyFound } from "./protocol/verifier.ts";
import type { Connect, Socket } from "./socket.ts";

/** A witness that has not found a gap's receipts in this time is left. */
const RECALL_MS_MAX = 10_000;
/** A long search gets that time anew for each so many ticks, which is more than the world makes meanwhile. */
const RECALL_STRIDE_TICKS = 32;
/** A stream that trails a full link is less far behind than this, and brings each fate by itself. */
const BEHIND_TICKS = 10;
/** Most streams catch up and most searches end within the first of these, and so cost no inquiry. */
const [FIRST_PAUSE_MS, PAUSE_MS] = [1_000, 4_000];

/** All of the citizen's receipts in one tick. */
export interface Found {
  tick: number;
  receipts: Receipt[];
  /** Whether the stream has skipped that tick, and this is the first that is heard of its receipts. */
  isNews: boolean;
}

/** The citizen's record in a tick that the stream has not come to. */
export interface Standing {
  tick: number;
  record: Uint8Array;
}

export interface Asked {
  readonly url: string;
  readonly socket: Socket;
}

/** What an inquiry needs of its stream. */
export interface Host {
  connect: Connect;
  /** With the newest tick by its last status. */
  own(): (Asked & { newest: number }) | undefined;
  isSilent(): boolean;
  /** The stream's last tick, if actions wait for their fates. */
  waitsAfter(): number | undefined;
  /** Where to open a side link, if the client stands in line. */
  sideUrl(fullAt: string | undefined, failedAt: string | undefined): string | undefined;
  found(found: Found): void;
  standing(standing: Standing): void;
  /** The own witness leaves a question unanswered. */
  complain(): void;
  convict(url: string, error: Lie | TwoChains): void;
}

type Answer = Extract<Reply, { type: "standing" | "found" | "recalled" }>;

export class Inquiry {
  /** What is sought in skipped ticks, and in those that the stream has not come to. */
  readonly gaps: Gaps;
  readonly ahead = new Gaps();
  #open: (Ticks & { link: Asked; gaps: Gaps }) | null = null;
  /** Since when the own witness has had such questions. */
  #searchingSince: number | null = null;
  #dueAt: number | null = null;
  /** The last link that has sent a standing, and so takes searches. */
  #searcher: Asked | null = null;
  #standingTick = 0;
  #side: (Asked & { since: number; hasAnswered: boolean }) | null = null;
  /** Where a side link has last failed, since the client had a witness. */
  #failedAt: string | undefined;
  /** The last gateway that has said to wait since the last tick, and when that tick came. */
  fullAt: string | undefined;
  #tickAt = 0;

  constructor(
    readonly founding: Founding,
    readonly citizen: number | null,
    recallsOthers: boolean | undefined,
    readonly host: Host,
  ) {
    this.gaps = new Gaps(recallsOthers);
  }

  handleJoined(): void {
    [this.#searchingSince, this.#failedAt, this.fullAt] = [null, undefined, undefined];
    this.steer();
  }

  handleTick(): void {
    [this.fullAt, this.#tickAt] = [undefined, performance.now()];
  }

  /** Does all that is due. */
  steer(): void {
    const now = performance.now();
    if (now >= (this.#searchingSince ?? Infinity) + RECALL_MS_MAX) this.host.complain();
    const own = this.#helper();
    if (this.#side) {
      const { since, hasAnswered } = this.#side;
      const isDone = hasAnswered && !this.ahead.mayHoldAny && !this.gaps.mayHoldAny;
      if (own || isDone || !this.#lacksFates()) this.closeSide(false);
      else if (now >= since + (hasAnswered ? RECALL_MS_MAX : PAUSE_MS)) this.closeSide(true);
    }
    const link = this.#side?.hasAnswered ? this.#side : own;
    if (link) this.#search(link);
    this.#searchingSince = own && this.#open ? (this.#searchingSince ?? now) : null;
    const isSlow = this.#searchingSince !== null && own !== this.#searcher;
    this.#dueAt = isSlow || this.#lacksFates() ? (this.#dueAt ?? now + FIRST_PAUSE_MS) : null;
    if (this.#side || now < (this.#dueAt ?? Infinity)) return;
    const url = own?.url ?? this.host.sideUrl(this.fullAt, this.#failedAt);
    if (url === undefined) return;
    this.#dueAt = now + PAUSE_MS;
    if (own) send(own, { type: "inquire", citizen: this.citizen! });
    else this.#openSide(url, now);
  }

  /** The own link, unless it has neither brought a tick for long nor claims any, and we have found no place elsewhere. */
  #helper(): Asked | undefined {
    const isStuck = this.fullAt !== undefined && performance.now() >= this.#tickAt + PAUSE_MS;
    return !isStuck || (this.#isBehind() && !this.host.isSilent()) ? this.host.own() : undefined;
  }

  #isBehind(): boolean {
    return (this.host.own()?.newest ?? 0) - (this.host.waitsAfter() ?? Infinity) >= BEHIND_TICKS;
  }

  /** Whether actions wait for ticks that the stream does not bring. */
  #lacksFates(): boolean {
    return this.host.waitsAfter() !== undefined && (!this.#helper() || this.#isBehind());
  }

  #search(link: Asked): void {
    if (this.#open?.link === link) return;
    const gaps = this.ahead.mayHoldAny ? this.ahead : this.gaps;
    const question = gaps.question();
    this.#open = null;
    if (!question) return;
    const [{ from, everyTick }, searches] = [question, link === this.#searcher];
    const ticks = { from, through: everyTick && !searches ? from : question.through };
    this.#open = { ...ticks, link, gaps };
    if (searches) send(link, { type: "search", citizen: this.citizen!, ...ticks, every_tick: everyTick });
    else send(link, { type: "recall", ...ticks });
  }

  /** Throws a `Lie`, or returns what to do about the answer. */
  examine(link: Asked, reply: Answer): () => void {
    const { citizen } = this;
    check(citizen !== null, "no citizen is followed");
    if (reply.type === "standing") {
      const { tick } = this.founding.verify(reply.certificate);
      const record = verifyEntity(reply.certificate.header, citizen, reply.record);
      return () => this.#handleStanding(link, { tick, record });
    }
    const open = this.#open;
    check(open?.link === link, "it recalled a tick that was not asked for");
    const ticks = verifyFound(this.founding, citizen, open, reply.type === "found" ? reply.ticks : [reply]);
    return () => {
      let { from } = open;
      for (const { tick, receipts } of ticks) {
        if (open.gaps.isLong && tick - (tick % RECALL_STRIDE_TICKS) >= from) this.#searchingSince = null;
        const isNews = open.gaps.handleAnswer(from, tick, receipts) && open.gaps === this.gaps;
        this.host.found({ tick, receipts, isNews });
        from = tick + 1;
      }
      if (this.#open === open) this.#open = null;
      this.steer();
    };
  }

  #handleStanding(link: Asked, standing: Standing): void {
    if (link === this.host.own() || link === this.#side) this.#searcher = link;
    const isNews = this.#lacksFates() && standing.tick > Math.max(this.host.waitsAfter()!, this.#standingTick);
    if (link === this.#side) {
      this.#side.hasAnswered = true;
      // A gateway that stands still could answer for ever. In a halt all do, and the own witness is as good.
      if (!isNews) [this.#failedAt, this.fullAt] = [link.url, undefined];
    }
    if (isNews) {
      this.#standingTick = standing.tick;
      this.host.standing(standing);
    }
    this.steer();
  }

  #openSide(url: string, since: number): void {
    const socket = this.host.connect(url, {
      opened: () => {
        const { id, epoch } = this.founding.committees.at(-1)!;
        if (epoch > 0) send(side, { type: "knows", committee: id });
        send(side, { type: "inquire", citizen: this.citizen! });
      },
      closed: () => side === this.#side && this.closeSide(true),
      frame: (frame) => side === this.#side && this.#examineSide(side, frame)(),
    });
    const side = { url, socket, since, hasAnswered: false };
    this.#side = side;
  }

  #examineSide(side: Asked, frame: Uint8Array): () => void {
    try {
      const reply = decode(Reply, frame);
      if (reply.type === "standing" || reply.type === "found") return this.examine(side, reply);
      if (reply.type !== "handover") return () => this.closeSide(true);
      this.founding.learn(reply.handover);
      return () => {};
    } catch (error) {
      if (!(error instanceof Lie || error instanceof TwoChains)) throw error;
      return () => (this.closeSide(true), this.host.convict(side.url, error));
    }
  }

  closeSide(hasFailed: boolean): void {
    const side = this.#side;
    this.#side = null;
    if (side && hasFailed) this.#failedAt = side.url;
    side?.socket.close();
  }
}

const send = (link: Asked, request: Request) => link.socket.send(encode(Request, request));
