// The questions by which fates come without their ticks (docs/reference/protocol.md, "Fates without ticks"). They go to
// the own witness. A client that has none, or one that is late with them, also asks on a side link, which says no hello
// and is no part of the policy. A gateway that is late there is replaced by the next.

import { check, decode, encode, Lie } from "./borsh.ts";
import { Gaps, type Numbered, type Ticks } from "./gaps.ts";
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
/** A gateway is late once it has owed a fresh standing, or the next stride of a search, for so long. */
const PATIENCE_MS = 2_500;
/** An older standing is true, but leaves too little of a fate's time. */
const FRESH_TICKS = 5;
/** So many side links in a row are replaced in haste. If more fail, it is likely the world or our own line that is slow. */
const HASTY_MAX = 3;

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
  /** The open question. */
  open?: Ticks & { gaps: Gaps };
  /** Whether it has sent a standing. */
  takesSearches?: boolean;
  /** Since when it owes a fresh standing, and the next stride of a search. */
  standingSince?: number;
  strideSince?: number;
}

/** What an inquiry needs of its stream. */
export interface Host {
  connect: Connect;
  /** With the newest tick by its last status. */
  own(): (Asked & { newest: number }) | undefined;
  isSilent(): boolean;
  /** The stream's last tick, if actions wait for their fates, or fates for their record. */
  waitsAfter(): number | undefined;
  /** The numbers of the actions that have no fate. */
  pending(): Numbered[];
  /** Where to open a side link, if the client has a witness or stands in line. */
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
  /** Since when the own witness has had a search. */
  #searchingSince: number | null = null;
  /** Of the next inquiry at the own witness, and of the next side link. */
  #dueAt: number | null = null;
  #sideDueAt: number | null = null;
  #standingTick = 0;
  #side: (Asked & { since: number }) | null = null;
  /** Where a side link has last failed since the client had a witness, and how many have in a row. */
  #failedAt: string | undefined;
  #failures = 0;
  /** The last gateway that has said to wait since the last timely tick, and from when the stream counts as stuck. */
  fullAt: string | undefined;
  #stuckAt = 0;
  /** When tick 0 would have come, by the monotonic clock and the quickest tick so far. */
  #originMs = Infinity;

  constructor(
    readonly founding: Founding,
    readonly citizen: number | null,
    recallsOthers: boolean | undefined,
    readonly host: Host,
  ) {
    this.gaps = new Gaps(recallsOthers);
  }

  handleJoined(): void {
    [this.#searchingSince, this.#failedAt, this.#failures, this.fullAt] = [null, undefined, 0, undefined];
    this.steer();
  }

  handleTick(tick: number): void {
    if (this.#lag(tick) < BEHIND_TICKS) [this.fullAt, this.#stuckAt] = [undefined, performance.now() + PAUSE_MS];
    else this.#stuckAt = performance.now();
  }

  /** By how many ticks one that comes now is behind the present, by our own count. */
  #lag(tick: number): number {
    const { tick_ms } = this.founding.record;
    const originMs = performance.now() - tick * tick_ms;
    // The millisecond is for a clock that runs fast.
    this.#originMs = Math.min(originMs, this.#originMs + 1);
    return (originMs - this.#originMs) / tick_ms;
  }

  /** Does all that is due. */
  steer(): void {
    const now = performance.now();
    if (now >= (this.#searchingSince ?? Infinity) + RECALL_MS_MAX) this.host.complain();
    const own = this.#helper();
    this.#askOwn(own, now);
    this.#askAside(own, now);
  }

  #askOwn(own: Asked | undefined, now: number): void {
    const lacksFates = this.#lacksFates();
    if (own) this.#search(own, now);
    this.#searchingSince = own?.open ? (this.#searchingSince ?? now) : null;
    this.#dueAt = (own?.open && !own.takesSearches) || lacksFates ? (this.#dueAt ?? now + FIRST_PAUSE_MS) : null;
    if (!own) return;
    if (now >= (this.#dueAt ?? Infinity)) {
      this.#dueAt = now + PAUSE_MS;
      own.standingSince ??= now;
      send(own, { type: "inquire", citizen: this.citizen! });
    }
    if (!lacksFates) delete own.standingSince;
  }

  #askAside(own: Asked | undefined, now: number): void {
    const isSought = this.host.pending().some((it) => this.ahead.mayHold(it) || this.gaps.mayHold(it));
    const isAlone = !own || now >= Math.min(own.standingSince ?? Infinity, own.strideSince ?? Infinity) + PATIENCE_MS;
    const [side, isWanted] = [this.#side, isAlone && (isSought || this.#lacksFates())];
    if (side) {
      const patienceMs = this.#failures < HASTY_MAX ? PATIENCE_MS : RECALL_MS_MAX;
      const lateAt = side.takesSearches ? (side.strideSince ?? Infinity) + patienceMs : side.since + PAUSE_MS;
      if (side.takesSearches && !isSought) this.closeSide(side.standingSince !== undefined);
      else if (!isWanted) this.closeSide(false);
      else if (now >= lateAt) this.closeSide(true);
      else if (side.takesSearches) this.#search(side, now);
    }
    this.#sideDueAt = isWanted ? (this.#sideDueAt ?? now + (own ? 0 : FIRST_PAUSE_MS)) : null;
    if (this.#side || now < (this.#sideDueAt ?? Infinity)) return;
    const url = this.host.sideUrl(this.fullAt, this.#failedAt);
    if (url !== undefined) this.#openSide(url, now);
  }

  /** The own link, unless it neither brings timely ticks nor claims any, and we have found no place elsewhere. */
  #helper(): Asked | undefined {
    const isStuck = this.fullAt !== undefined && performance.now() >= this.#stuckAt;
    return !isStuck || (this.#isBehind() && !this.host.isSilent()) ? this.host.own() : undefined;
  }

  #isBehind(): boolean {
    return (this.host.own()?.newest ?? 0) - (this.host.waitsAfter() ?? Infinity) >= BEHIND_TICKS;
  }

  /** Whether actions wait for ticks that the stream does not bring. */
  #lacksFates(): boolean {
    return this.host.waitsAfter() !== undefined && (!this.#helper() || this.#isBehind());
  }

  /** Asks the next question, unless the link owes an answer. */
  #search(link: Asked, now: number): void {
    if (link.open) return;
    const gaps = this.ahead.mayHoldAny ? this.ahead : this.gaps;
    const question = gaps.question();
    if (!question) return void delete link.strideSince;
    const [{ from, everyTick }, searches] = [question, link.takesSearches];
    const ticks = { from, through: everyTick && !searches ? from : question.through };
    link.open = { ...ticks, gaps };
    link.strideSince ??= now;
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
    const { open } = link;
    check(open, "it recalled a tick that was not asked for");
    const ticks = verifyFound(this.founding, citizen, open, reply.type === "found" ? reply.ticks : [reply]);
    return () => {
      let { from } = open;
      for (const { tick, receipts } of ticks) {
        if (tick - (tick % RECALL_STRIDE_TICKS) >= from) {
          delete link.strideSince;
          if (open.gaps.isLong) this.#searchingSince = null;
        }
        const isNews = open.gaps.handleAnswer(from, tick, receipts) && open.gaps === this.gaps;
        this.host.found({ tick, receipts, isNews });
        from = tick + 1;
      }
      delete link.open;
      this.steer();
    };
  }

  #handleStanding(link: Asked, standing: Standing): void {
    link.takesSearches = true;
    if (this.#lag(standing.tick) < FRESH_TICKS) delete link.standingSince;
    if (this.#lacksFates() && standing.tick > Math.max(this.host.waitsAfter()!, this.#standingTick)) {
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
    const side = { url, socket, since, standingSince: since };
    [this.#side, this.#sideDueAt] = [side, since + PAUSE_MS];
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
    if (!side) return;
    [this.#side, this.#failures] = [null, hasFailed ? this.#failures + 1 : 0];
    side.socket.close();
    if (!hasFailed) return;
    this.#failedAt = side.url;
    if (this.#failures <= HASTY_MAX) this.#sideDueAt = side.since;
    // In a halt all gateways stand still, and the own witness is as good as any.
    else this.fullAt = undefined;
  }
}

const send = (link: Asked, request: Request) => link.socket.send(encode(Request, request));
