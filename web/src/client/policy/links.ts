// Which witness to listen to, and when to open a connection. When we doubt our own link we keep it, open a rival, and
// take each tick from whichever brings it first.

import { Backoff } from "./backoff.ts";
import { Choice, FREE_TRIES_MAX, NEAR_MS } from "./choice.ts";
import { Line } from "./line.ts";
import type { Blame } from "./patience.ts";
import type { Sender } from "./sender.ts";
import {
  clamp,
  LONG_AGO,
  MEMORY_TICKS,
  NEVER,
  TIMELY_MS,
  type Input,
  type Output,
  type Settings,
  type Why,
} from "./types.ts";

/** An idle witness speaks every 800 ms. */
const SILENCE_MS = 1_300;
/** How long a rival has to answer, and then again to bring a tick. The first is also how long it must lead to win. */
const [TRIAL_MS, TRIAL_MS_MAX] = [1_000, 3_000];
/** A tie may have been staged with an accomplice, so a link gets only this many, each so soon after the last. */
const [TIES_MAX, TIES_KEPT_MS] = [2, 120_000];
const HALT_MS = 6_000;
/** A new link sends this many more ticks before it may skip. */
const SPARE_TICKS = 24;
const SCOUTS = 2;
const CROWDED_TRIES = 3;
/** The budget's free tries for a witness that is late, slow or crowded, as an honest one is in an overload. */
const DOUBTS_FREE = 3;
const SILENCES_FREE = 1;
/** The budget's free tries for a search after a departure. Departures come in herds. */
const SEARCH_FREE = 1;
/** The pace's free tries for a tick that is overdue at a witness that talks. That is most often so everywhere. */
const OVERDUE_FREE = 1;
/** If we fall this much further behind we ask another witness, however long we were to rest. */
const SLIDE_MS = 5_400;
/** The same if ticks have been timely since we last asked. With a quorum, none takes longer. */
const FIRST_SLIDE_MS = 2_000;
const HOLD_MS_MAX = 12_000;
/** A busy moment delays one answer, so the own link gets this many pings before it counts as far. */
const PINGS_MIN = 2;
/** Couriers that go before a witness is proved to ignore actions must leave so many tries for moves. */
const MOVES_KEPT = 3;

/** A probe times a ping, and becomes a candidate by saying hello, as a scout becomes a rival. A courier only delivers actions. */
type Role = "rival" | "probe" | "candidate" | "scout" | "courier";

class Link {
  readonly dialledAt: number;
  /** When it was last heard, or else opened. */
  heardAt: number;
  /** How long it took to answer its hello. */
  greetingMs: number | null = null;
  /** Whether it has been heard again since. */
  isLively = false;
  /** The last tick that it sent, or that its hello named. */
  brought = -1;
  ties = 0;
  tiedAt = LONG_AGO;
  pings = 0;
  pingedAt = LONG_AGO;
  roundTripMs = NEVER;
  /** How many more witnesses are to be tried since this one said that it is crowded. */
  crowdedTries = 0;
  /** How many connections its first such word has paid for, so that they need not wait for the budget. */
  passes: number | null = null;
  /** Since when it has been ahead of the own link without a break. */
  aheadSince: number | null = null;
  hasOwnKeptUp = false;
  /** Whether it gets a copy of each action, since the own link is silent or far behind. */
  isCarrying = false;
  /** Whether it has been asked for a proof that the world is full, and has sent none since. */
  owesProof = false;

  constructor(
    readonly id: number,
    readonly gateway: number,
    public role: Role,
    readonly trialMs: number,
    public trialAt: number,
  ) {
    this.dialledAt = this.heardAt = trialAt;
  }

  get verdictAt(): number {
    return this.aheadSince === null ? this.trialAt + this.trialMs : this.aheadSince + TRIAL_MS;
  }

  get hasStream(): boolean {
    return this.role === "rival" || this.role === "candidate";
  }

  ping(now: number): Output {
    [this.pings, this.pingedAt] = [this.pings + 1, now];
    return { type: "ping", link: this.id };
  }
}

export class Links {
  readonly outputs: Output[] = [];
  /** The own link is new, and has seen none of the actions. */
  hasJoined = false;
  /** Why the last own link was closed. */
  leftFor: Why = "lost";
  readonly choice: Choice;
  line = new Line();
  #own: Link | null = null;
  #second: Link | null = null;
  #dialled = 0;
  #blame: Blame | null = null;

  /** The newest tick: its number, when it came, whether it had no surroundings, and the boundary after it. */
  newest: number;
  #newestAt: number | null = null;
  #isNewestBare = false;
  #dueAt: number;
  #lateTicks = 0;
  #ageMsLeast = NEVER;
  /** The links that were given up since the newest tick. */
  opinions = 0;
  /** The gateways that have said since then that they have no newer tick, or are not ready. */
  readonly stalled = new Set<number>();
  /** As each gateway last named it. */
  readonly seats = new Map<number, number | null>();
  /** Whether no tick has been timely since a halt. */
  #isAfterHalt = false;

  /** For every connection that is opened while the own witness talks. */
  readonly #budget: Backoff;
  /** For every link that asks for ticks, be it paid from the budget or not. */
  readonly #pace: Backoff;
  /** A silence does not wait for the budget. */
  readonly #silences: Backoff;
  /** The links that were opened in turn for the same trouble, with no tick and no verdict between them. */
  #tries = 0;
  /** No tick is overdue before this. */
  #graceUntil: number;
  /** The least by which the next tick has been late since the last rival. */
  #lateMsLeast = 0;
  /** Since the last rival that could tell how late the world is. */
  #timelyTicks = MEMORY_TICKS;
  /** The shortest time in which any witness has answered a hello. */
  #greetingMsLeast = NEVER;
  #scoutsDue = 0;
  #scoutAt = NEVER;
  #couriersDue = 0;
  /** Whether one has gone since the last receipt. */
  #hasSentCourier = false;
  /** The first gateway, until a courier has taken a join there. */
  #firstDoor: number | undefined;

  constructor(
    readonly settings: Settings,
    readonly sender: Sender,
    now: number,
  ) {
    const share = (ms: number) => ms - Math.floor((ms * settings.luck) / 4_000);
    this.choice = new Choice(settings.gateways);
    this.#firstDoor = settings.gateways[0];
    this.newest = settings.after;
    this.#dueAt = this.#graceUntil = now;
    this.#budget = new Backoff(24_000 + 24 * settings.luck, 1, 10);
    this.#pace = new Backoff(share(1_100), 1, 3);
    this.#silences = new Backoff(share(6_500), 3, 30);
  }

  add(gateway: number): void {
    this.choice.add(gateway, this.settings.luck);
    this.line.handleNew(gateway);
  }

  /** A witness and its relays stall together, so they have one opinion. A gateway that names no seat has its own. */
  opinionsAmong(gateways: ReadonlySet<number>): number {
    return new Set([...gateways].map((gateway) => this.seats.get(gateway) ?? `gateway ${gateway}`)).size;
  }

  /** How many gateways must be heard for so many opinions, if there are that many. */
  gatewaysFor(opinions: number): number {
    return Math.min(this.choice.count, opinions + this.stalled.size - this.opinionsAmong(this.stalled));
  }

  /** One witness that is not ready may only be starting. */
  get isLineHalted(): boolean {
    return this.line.best !== null && this.stalled.size >= Math.max(this.gatewaysFor(2), 1);
  }

  /** The own link, once it has answered. */
  get own(): Link | null {
    return this.#own?.greetingMs === null ? null : this.#own;
  }

  /** The second link, if it gets ticks. */
  get #rival(): Link | null {
    return this.#second?.hasStream ? this.#second : null;
  }

  isSilent(now: number): boolean {
    return !this.own || now >= this.own.heardAt + SILENCE_MS;
  }

  /** Whether the actions that wait had better wait for the rival. */
  isMoving(now: number): boolean {
    return this.#blame !== null && this.#rival !== null && now < this.#rival.verdictAt;
  }

  #ties(now: number): number {
    return this.own && now < this.own.tiedAt + TIES_KEPT_MS ? this.own.ties : 0;
  }

  /** The own link gets every action, even while a rival carries them too. Only so can it be blamed for any that is lost. */
  submit(action: number): void {
    this.outputs.push({ type: "submit", link: this.#own!.id, action });
    if (this.#second?.isCarrying) this.outputs.push({ type: "submit", link: this.#second.id, action });
  }

  askFull(after: number): void {
    if (!this.own || this.own.owesProof) return;
    this.own.owesProof = true;
    this.outputs.push({ type: "ask_full", link: this.own.id, after });
  }

  /** An overload delays recalls at every witness, and each move would begin the search anew. */
  complain(): void {
    this.setBlame(this.#blame ?? "slow");
  }

  setBlame(blame: Blame | null): void {
    this.#blame = this.choice.count > 1 ? blame : null;
  }

  handle(input: Extract<Input, { link: number }>, isNews: boolean, now: number): void {
    const link = [this.#own, this.#second].find((it) => it?.id === input.link);
    if (!link) return;
    if (input.type === "opened") return this.#handleOpened(link, now);
    if (input.type === "lost") return this.#handleLost(link, input.has_lied, now);
    if (input.type === "not_ready") {
      // Unlike a dead gateway, this one has paid for a handshake, and may be behind because of all who try it.
      // A login that waits says that the world has halted, so it keeps its tries.
      if (this.#newestAt !== null) this.#pace.spend(this.#paceFree, now);
      this.#handleBusy(now);
      this.line.handleNotReady(link.gateway, now);
      this.choice.handleNotReady(link.gateway);
      this.stalled.add(link.gateway);
      return this.#handleLost(link, false, now);
    }
    if (input.type === "wait") {
      this.#handleLost(link, false, now);
      // A join needs no place.
      if (this.own && this.sender.hasRedirected) this.#couriersDue = 1;
      // A full gateway has answered, so the next rival is no mere replacement, and waits for the budget.
      if (this.own) return void (this.#tries = 0);
      // Only a gateway that is ready names a place.
      this.stalled.clear();
      return this.line.handleWait(link.gateway, input.ahead, input.return_ms, now);
    }
    this.#handleHeard(link, now);
    if (input.type === "status") this.#handleStatus(link, input.newest, now);
    else if (input.type === "full") link.owesProof = false;
    else if (input.type === "pong") this.#handlePong(link, now);
    else if (input.type === "tick") this.#handleTick(link, input.tick, isNews, input.is_bare, now);
    else if (input.type === "refused" && link === this.own) {
      this.sender.handleRefusal(input.action, input.reason, now);
      if (input.reason === "join_elsewhere" || (input.reason === "busy" && this.sender.isWary))
        return this.setBlame("blocking");
      if (input.reason === "busy") this.#handleBusy(now);
    } else if (input.type === "crowded") {
      if (link !== this.#own && link.role !== "rival") return this.#closeSecond();
      link.crowdedTries = CROWDED_TRIES;
      // In a full world every gateway says so at a hello, and each move would pay for the next.
      if (link.greetingMs !== null) link.passes ??= CROWDED_TRIES;
    }
  }

  /** In an overload every witness is late and slow. A pause that runs is not put off, or a cheat could do that for ever. */
  #handleBusy(now: number): void {
    if (this.#budget.level(DOUBTS_FREE) < 0) this.#budget.rest(DOUBTS_FREE, now);
  }

  /** If more have stalled than can well be bad, the world has halted, and no gateway could replay that to all at once. */
  #hello({ id }: Link): Output {
    const isHalted = this.stalled.size >= clamp(Math.floor(this.choice.count / 3) + 1, 2, 8);
    return { type: "hello", link: id, spare_ticks: isHalted ? 0 : SPARE_TICKS };
  }

  #handleOpened(link: Link, now: number): void {
    link.brought = this.newest;
    if (link.role === "courier") this.#sendCopies(link, now);
    this.outputs.push(link.hasStream ? this.#hello(link) : link.ping(now));
  }

  #handleHeard(link: Link, now: number): void {
    // If the rival was stalled as well, the whole world has paused, and its backlog should be streamed only once.
    const rival = link === this.own && this.isSilent(now) && this.#rival;
    if (rival && (rival.greetingMs ?? now - rival.heardAt) >= TRIAL_MS / 2) this.#tie(true, now);
    if (link.greetingMs !== null) [link.heardAt, link.isLively] = [now, true];
  }

  #handleStatus(link: Link, newest: number, now: number): void {
    if (!link.hasStream) return;
    const isAnswer = link.greetingMs === null;
    if (isAnswer) {
      link.greetingMs = now - link.heardAt;
      link.heardAt = link.trialAt = now;
      this.#greetingMsLeast = Math.min(this.#greetingMsLeast, link.greetingMs);
    }
    if (newest <= this.newest) this.stalled.add(link.gateway);
    if (link === this.#own) return isAnswer ? this.#join(now) : undefined;
    if (!this.own) return this.#leave("silent", now);
    if (newest + 1 < this.newest) return;
    // Where one witness swallows actions, a third of the others may too.
    if (this.#blame === "swallowing") this.#couriersDue = Math.max(this.#couriersDue, 1);
    if (this.#blame) this.#leave("swallowing", now);
    else if (this.#ties(now) >= TIES_MAX) this.#leaveSlow(now);
    else if (this.isSilent(now)) this.#startCarrying(link, now);
  }

  #handlePong(link: Link, now: number): void {
    const { own } = this;
    link.roundTripMs = Math.min(link.roundTripMs, now - link.pingedAt);
    const isNearer = own && link.roundTripMs <= this.choice.wantedMs(own.roundTripMs);
    const isNearEnough = own && own.crowdedTries > 0 && link.roundTripMs <= own.roundTripMs + NEAR_MS;
    // After the last scout we must rest, so the further behind we are, the less choosy.
    const spareMs = this.#scoutsDue === 0 ? Math.floor(Math.max(0, now - this.#dueAt) / 8) : 0;
    const isPrompt = link.role === "scout" && link.roundTripMs <= this.#greetingMsLeast + NEAR_MS + spareMs;
    if (isPrompt || (link.role === "probe" && (isNearer || isNearEnough))) {
      [link.role, link.brought, link.heardAt, link.trialAt] = [isPrompt ? "rival" : "candidate", this.newest, now, now];
      this.choice.sendBack(link.gateway);
      this.outputs.push(this.#hello(link));
    } else if (!link.hasStream) {
      this.choice.roundTripsMs.set(link.gateway, link.roundTripMs);
      this.#closeSecond();
    }
  }

  /** Takes a tick that no link has brought before, ahead of `handle`. Returns the time since the last. */
  handleNews(tick: number, ageMs: number, isBare: boolean, now: number): number {
    const [lastAt, isTimely, { tick_ms, luck }] = [this.#newestAt, ageMs < TIMELY_MS, this.settings];
    [this.newest, this.#newestAt, this.#isNewestBare] = [tick, now, isBare];
    this.#tries = this.opinions = this.#couriersDue = 0;
    this.stalled.clear();
    this.#dueAt = now - ageMs + tick_ms;
    this.#lateMsLeast = Math.min(this.#lateMsLeast, now - this.#dueAt);
    // While we gain on the world, another witness would be no help. Being younger than the tick before is no gain.
    const isGaining = ageMs + (tick_ms >> 2) < this.#ageMsLeast;
    if (lastAt !== null || isTimely)
      this.#ageMsLeast = this.#lateTicks === 0 ? ageMs : Math.min(this.#ageMsLeast, ageMs);
    this.#lateTicks = isTimely ? 0 : this.#lateTicks + 1;
    this.#graceUntil = Math.max(isTimely ? now : this.#graceUntil, now + (isGaining ? TIMELY_MS : tick_ms >> 1));
    if (isTimely) [this.#scoutsDue, this.#isAfterHalt] = [0, false];
    else if (lastAt !== null && now >= lastAt + HALT_MS) {
      // Only those who waited the halt out at one witness were gathered there.
      this.#scoutsDue = this.own && now >= this.own.trialAt + HALT_MS ? SCOUTS : 0;
      this.#scoutAt = now + 2 * TRIAL_MS - luck;
      this.#silences.rest(SILENCES_FREE, now);
      this.#isAfterHalt = true;
      this.#rest(now);
    }
    // Whoever logs in just after a stall can tell only by a slow greeting and an old first tick.
    return lastAt === null ? (this.own?.greetingMs ?? 0) + ageMs : now - lastAt;
  }

  /** The wall clock may bring the next tick forward, since the monotonic one stands still while a device sleeps. */
  handleAge(ageMs: number, now: number): void {
    this.#dueAt = Math.min(this.#dueAt, now - ageMs + this.settings.tick_ms);
  }

  /** A courier that has got through costs no try, or each censor in a run would use up two. */
  handleReceipt(): void {
    if (this.#hasSentCourier) this.#budget.refund();
    this.#hasSentCourier = false;
  }

  handleTimely(now: number): void {
    this.#timelyTicks++;
    this.#pace.handleGoodTick();
    this.#silences.handleGoodTick();
    if (this.sender.isContent(now) && (this.own?.crowdedTries ?? 0) <= 0) this.#budget.handleGoodTick();
    const isAffordable = this.#budget.level(this.#freeFor("swallowing") - MOVES_KEPT) < 0;
    if (this.sender.isIgnored) this.#couriersDue = 2;
    // A blamed witness's rival is one of the two.
    else this.#couriersDue = this.sender.isIgnoredAgain && isAffordable ? (this.#blame ? 1 : 2) : 0;
  }

  #handleTick(link: Link, tick: number, isNews: boolean, isBare: boolean, now: number): void {
    const [isFirst, isOwn] = [link.brought < 0, link === this.#own];
    link.brought = tick;
    if (tick === this.newest && this.#isNewestBare && !isBare) {
      // This link's next tick would build on surroundings that we have not taken. A cheat could shake off every rival
      // so. Hence a rival has tied, and one that has already won is asked again.
      if (!isOwn) return this.#tie(false, now);
      this.choice.bringForward(link.gateway);
      return this.#leave("stale", now);
    }
    // The other link's hello no longer says what we hold.
    if (isNews && !isOwn && (isFirst || isBare)) this.#leaveSlow(now);
    else if (isFirst && this.#second) this.#tie(true, now);
    this.#compare(link, this.#own!, now);
  }

  /** `link` has just sent a tick. */
  #compare(link: Link, own: Link, now: number): void {
    const [lag, rival] = [this.newest - own.brought, this.#rival];
    const isAtEase = lag === 0 && now < this.#dueAt - this.settings.tick_ms + TIMELY_MS && !this.#blame;
    if (!rival) return isAtEase ? this.#search(own, now) : undefined;
    rival.hasOwnKeptUp ||= link === own;
    rival.aheadSince = lag > 0 ? (rival.aheadSince ?? now) : null;
    if (rival.role === "candidate") {
      if (link === rival && rival.brought === this.newest && now <= (this.#newestAt ?? LONG_AGO) + NEAR_MS)
        this.#leave(this.#blame ? "swallowing" : own.crowdedTries > 0 ? "crowded" : "far", now);
    } else if (lag >= 2) this.#startCarrying(rival, now);
    else if (isAtEase && this.#ties(now) < TIES_MAX) this.#tie(false, now);
  }

  #handleLost(link: Link, hasLied: boolean, now: number): void {
    this.choice.roundTripsMs.set(link.gateway, NEVER);
    if (hasLied) this.choice.liars.add(link.gateway);
    if (link === this.#own) this.#leave("lost", now);
    else this.#closeSecond();
  }

  /** Ends a trial that is over. A rival stays for as long as neither link brings a tick. */
  #judge(second: Link, now: number): void {
    // A rival that fell silent after its answer is no better, and a move would lose the own link's place.
    if (second.aheadSince !== null || (second.isLively && this.isSilent(now))) this.#leaveSlow(now);
    else if (second.role !== "rival" || (second.hasOwnKeptUp && this.#blame)) this.#closeSecond();
    else if (second.hasOwnKeptUp) this.#tie(true, now);
  }

  #startCarrying(rival: Link, now: number): void {
    if (!rival.isCarrying) this.#sendCopies(rival, now);
    rival.isCarrying = true;
  }

  #sendCopies({ id }: Link, now: number): void {
    for (const action of this.sender.copy(now)) this.outputs.push({ type: "submit", link: id, action });
  }

  /** A tie on a timely tick earns no rest, or a cheat would deliver whenever a rival is due, and be late in between. */
  #tie(isLate: boolean, now: number): void {
    // If a witness that has room does no better, the world itself is behind.
    if (this.#rival?.pings) this.#scoutsDue = 0;
    this.#closeSecond();
    [this.#own!.ties, this.#own!.tiedAt, this.#tries] = [this.#ties(now) + 1, now, 0];
    if (isLate) this.#rest(now);
  }

  /** The world or our own line is slow, and a second stream would make it slower. */
  #rest(now: number): void {
    this.#budget.rest(DOUBTS_FREE, now);
    this.#lateMsLeast = now - this.#dueAt;
  }

  #leaveSlow(now: number): void {
    this.#rest(now);
    this.#leave(this.isSilent(now) ? "silent" : "stale", now);
  }

  /** Closes the own link. The rival takes its place, if there is one. */
  #leave(why: Why, now: number): void {
    const { id, gateway, greetingMs, roundTripMs } = this.#own!;
    if (!this.#rival) this.#closeSecond();
    [this.#own, this.#second] = [this.#second, null];
    this.outputs.push({ type: "close", link: id });
    [this.#blame, this.leftFor, this.opinions] = [null, why, this.opinions + 1];
    if (greetingMs !== null) {
      this.outputs.push({ type: "left", gateway, why });
      if (why === "far" || why === "crowded")
        this.choice.roundTripsMs.set(gateway, why === "far" ? roundTripMs : NEVER);
      else this.choice.handleDeparture(gateway);
    }
    this.#join(now);
  }

  #join(now: number): void {
    if (!this.own) return;
    this.outputs.push({ type: "joined", gateway: this.own.gateway });
    this.choice.newcomers.delete(this.own.gateway);
    [this.hasJoined, this.#tries, this.line] = [true, 0, new Line()];
    this.#graceUntil = now + (this.#newestAt === null ? 2 * TRIAL_MS : TRIAL_MS);
  }

  #closeSecond(): void {
    const second = this.#second;
    if (!second) return;
    this.#second = null;
    this.outputs.push({ type: "close", link: second.id });
    if (second.role === "rival") this.opinions++;
    else if (second.role !== "courier" && this.#own) this.#own.crowdedTries--;
  }

  /** Does all that is due. */
  steer(now: number): void {
    if (this.#second && now >= this.#second.verdictAt) this.#judge(this.#second, now);
    if (now >= this.#dialAt()) return this.#open(now);
    const isScout = now >= this.#nextScoutAt;
    if (isScout) [this.#scoutsDue, this.#scoutAt] = [this.#scoutsDue - 1, now + TRIAL_MS_MAX];
    else if (this.#couriersDue > 0 && this.#hasRoom && now >= this.#budget.readyAt(this.#couriersFree)) {
      this.#couriersDue--;
      this.#hasSentCourier = true;
      this.#budget.spend(this.#couriersFree, now);
      // A join for one door's own slot has put that door first.
      if (this.#firstDoor !== undefined && this.sender.hasRedirected) {
        this.choice.bringForward(this.#firstDoor);
        this.#firstDoor = undefined;
      }
    } else return;
    this.#dial(this.choice.next(this.own!.gateway), isScout ? "scout" : "courier", this.#trialMs(), now);
  }

  /** A witness that lets nothing through is no honest one in an overload, and a third of the others may be like it. */
  #freeFor(blame: Blame | null): number {
    const escapes = clamp(Math.floor(this.choice.count / 3) + 1, 4, FREE_TRIES_MAX);
    return DOUBTS_FREE + (blame && blame !== "slow" ? escapes : 0);
  }

  /** A courier costs a gateway no stream, so it may go on where rivals have stopped, past every possible cheat. */
  get #couriersFree(): number {
    return DOUBTS_FREE + Math.max(Math.floor(this.choice.count / 3) + 1, 4) + 2;
  }

  /** Leavers' addresses stay among those to try, so each newcomer brings one more free try. */
  get #paceFree(): number {
    return clamp(this.choice.count, 4, FREE_TRIES_MAX);
  }

  get #hasRoom(): boolean {
    return this.own !== null && !this.#second && this.choice.count > 1;
  }

  get #nextScoutAt(): number {
    return this.#scoutsDue > 0 && this.#hasRoom ? this.#scoutAt : NEVER;
  }

  wakeAt(now: number): number {
    const verdictAt = this.#second?.verdictAt ?? NEVER;
    return Math.min(verdictAt > now ? verdictAt : NEVER, this.#dialAt(), this.#nextScoutAt);
  }

  /** When trouble calls for the next connection. */
  #dialAt(): number {
    if (this.choice.count === 0) return NEVER;
    const heldUntil = this.#rival ? this.#heldUntil(this.#rival) : LONG_AGO;
    const [{ dueAt }, unansweredAt] = [this.line, this.#own ? this.#own.heardAt + SILENCE_MS : LONG_AGO];
    if (dueAt !== null) return Math.min(Math.max(dueAt, heldUntil, unansweredAt), this.line.urgentAt);
    const wantedAt = this.own ? Math.min(this.#doubtAt(this.own), this.#blameAt()) : unansweredAt;
    const patientUntil = this.#hasAskedAnother ? Math.min(this.#pace.readyAt(OVERDUE_FREE), unansweredAt) : LONG_AGO;
    return Math.max(wantedAt, heldUntil, this.#pace.readyAt(this.#paceFree), patientUntil);
  }

  /** Whether a rival has already been tried for the tick that is overdue. */
  get #hasAskedAnother(): boolean {
    return this.own !== null && this.#tries > 0 && !this.#blame;
  }

  #doubtAt(own: Link): number {
    // One late tick must not bring every player at once, and the less late, the more common it is.
    // But no witness may keep all ticks just short of that.
    const spreadMs = Math.floor(Math.sqrt(900 * this.settings.luck)) >> Math.min(this.#lateTicks >> 1, 10);
    const overdueAt = Math.max(this.#dueAt + TIMELY_MS + spreadMs, this.#graceUntil);
    const slideMs = this.#timelyTicks >= MEMORY_TICKS ? FIRST_SLIDE_MS + spreadMs : this.#lateMsLeast + SLIDE_MS;
    const slidAt = this.#dueAt + slideMs;
    const restedAt = this.#tries === 0 ? Math.min(this.#mayDoubtAt, slidAt) : LONG_AGO;
    const silentAt = Math.max(own.heardAt + SILENCE_MS, Math.min(restedAt, this.#silences.readyAt(SILENCES_FREE)));
    // A witness that has not brought the present since a halt is as good as silent.
    const askedAt = this.#isAfterHalt ? this.#silences.readyAt(SILENCES_FREE) : NEVER;
    return Math.min(Math.max(overdueAt, Math.min(restedAt, askedAt)), silentAt);
  }

  #blameAt(): number {
    if (!this.#blame) return NEVER;
    return this.#tries > 0 ? LONG_AGO : this.#budget.readyAt(this.#freeFor(this.#blame));
  }

  /** A witness that does not even answer is soon replaced, unless the own link has fallen silent too. */
  #heldUntil(rival: Link): number {
    const isMute = !this.own || this.own.heardAt >= rival.heardAt + SILENCE_MS;
    const doublings = clamp(this.#tries + Math.max(this.#budget.level(DOUBTS_FREE), 0) - (this.own ? 3 : 1), 0, 4);
    // If three witnesses agree that the tick is late, one that answers is kept until that is a halt.
    const isAgreed = rival.greetingMs !== null && this.opinionsAmong(this.stalled) > 2;
    return Math.max(
      rival.verdictAt,
      isAgreed ? this.#dueAt + HALT_MS : LONG_AGO,
      rival.trialAt + Math.min(TRIAL_MS << doublings, isMute ? TRIAL_MS_MAX : HOLD_MS_MAX),
    );
  }

  /** A slow line needs longer for any witness. A probe's greeting alone would leave out the handshakes. */
  #trialMs(): number {
    return clamp(this.own ? 4 * (this.own.trialAt - this.own.dialledAt) : 0, TRIAL_MS, TRIAL_MS_MAX);
  }

  #open(now: number): void {
    const isFirstRival = this.#tries === 0 && this.own !== null;
    if (isFirstRival) {
      const blame = now >= this.#blameAt() ? this.#blame : null;
      this.#budget.spend(this.#freeFor(blame), now);
      this.#usePass();
      // If the next witness is slow too, the world is.
      if (blame === "slow") this.#budget.rest(DOUBTS_FREE, now);
      // A blamed witness loses to any rival, so that rival tells nothing about how late the world is.
      if (!this.#blame) [this.#lateMsLeast, this.#timelyTicks] = [now - this.#dueAt, 0];
    }
    this.#pace.spend(this.#hasAskedAnother && !this.isSilent(now) ? OVERDUE_FREE : this.#paceFree, now);
    if (this.#tries === 0 || this.#rival) this.#tries++;
    // An overdue tick can open the rival just before the silence would.
    const followsSilence = isFirstRival && this.isSilent(now + SILENCE_MS / 2);
    if (followsSilence || (isFirstRival && this.#isAfterHalt)) this.#silences.spend(SILENCES_FREE, now);
    const trialMs = followsSilence ? TRIAL_MS_MAX : this.#trialMs();
    this.#closeSecond();
    const place = this.line.dueAt === null ? null : this.line.takeTurn(now);
    this.#dial(place ?? this.#nextWithoutAPlace(), "rival", trialMs, now);
  }

  /** The next gateway in whose line we do not stand, if there is one. */
  #nextWithoutAPlace(): number {
    for (let left = this.choice.count; ; left--) {
      const gateway = this.choice.next(this.#own?.gateway);
      if (left <= 1 || !this.line.has(gateway)) return gateway;
    }
  }

  /** A witness that asks its players to leave is often the one whose refusals have used their budgets up. */
  get #mayDoubtAt(): number {
    return (this.own?.passes ?? 0) > 0 ? LONG_AGO : this.#budget.readyAt(DOUBTS_FREE);
  }

  #usePass(): void {
    if (this.#own?.passes) this.#own.passes--;
  }

  /** Seeks a witness that is nearer, or not crowded. One step for each timely tick, so a slow world is spared. */
  #search(own: Link, now: number): void {
    const seeksNear = this.settings.finds_nearest && this.choice.handleTimelyTick();
    if (own.crowdedTries > 0) {
      if (!this.#hasRoom || now < this.#mayDoubtAt) return;
      this.#usePass();
      this.#budget.spend(DOUBTS_FREE, now);
      const gateway = this.choice.next(own.gateway);
      this.choice.roundTripsMs.set(gateway, NEVER);
      return this.#dial(gateway, "probe", TRIAL_MS_MAX, now);
    }
    const isRepeat = this.choice.hasDeparted;
    if (!seeksNear || this.#budget.level(isRepeat ? SEARCH_FREE : DOUBTS_FREE) >= 0) return;
    const gateway = this.choice.worthProbing(own.gateway, own.roundTripMs);
    if (gateway === undefined) return;
    this.outputs.push(own.ping(now));
    if (!this.#hasRoom || own.pings <= PINGS_MIN) return;
    if (isRepeat) this.#budget.spend(SEARCH_FREE, now);
    this.choice.handleProbe(gateway);
    this.#dial(gateway, "probe", TRIAL_MS_MAX, now);
  }

  /** The link is the own one if there is none. */
  #dial(gateway: number, role: Role, trialMs: number, now: number): void {
    const link = new Link(++this.#dialled, gateway, role, trialMs, now);
    this.outputs.push({ type: "dial", link: link.id, gateway });
    if (this.#own) this.#second = link;
    else this.#own = link;
  }
}
