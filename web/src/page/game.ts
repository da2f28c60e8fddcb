// All that the page knows. World state enters only through `#handleTick`, from the worker; what the player has asked
// for is kept apart, in `deeds` and the errand, and never alters it.

import { Emitter } from "../client/emitter.ts";
import { Land, liveKey, lookOf, RULES_VERSION } from "../client/index.ts";
import type {
  Card,
  Committee,
  Certified,
  Citizen,
  Fate,
  FoundingRecord,
  Health,
  Hex,
  Outcome,
  Thing,
  Tick,
  Verb,
} from "../client/index.ts";
import { watchRules } from "./amendments.ts";
import { Checker } from "./checker.ts";
import { Errands } from "./errands.ts";
import { followCareer } from "./quests.ts";
import { Orders } from "./orders.ts";
import type { Source } from "./source.ts";
import type { News } from "./worker.ts";

const TICKS_KEPT = 12;
const DEEDS_KEPT = 30;
const LINES_KEPT = 200;
const NOTICES_KEPT = 2;
/** A witness may be a few ticks behind the one that confirmed the join. */
const VACANT_TICKS_MAX = 10;
/** Longer than the client takes to report a halt. */
const SILENCE_MS = 6_000;
export const SPEECH_TICKS = 12;

export type Panel =
  "bag" | "skills" | "craft" | "market" | "bank" | "build" | "travel" | "proofs" | "keys" | "witnesses" | "person";

/** Something that the player asked for. It is pending until it has a fate. */
export interface Deed {
  number: number;
  verb: Verb;
  fate?: Fate;
  /** By `performance.now`. Ticks would not do for how long a result is shown, since they come in a rush after a halt. */
  settledAt?: number;
}

/** What this browser keeps for one world. */
interface Saved {
  /** In hex, oldest first. */
  handovers: Hex[];
  citizen?: number;
  secret?: Hex;
  /** A key that a `replace_key` may have put in the place of `secret`. */
  successor?: Hex;
  /** Citizens that this browser played before. A key cannot be made again, so only the player throws one away. */
  former: { citizen: number; secret: Hex }[];
  /** The public key of which the player has saved a copy. */
  backedUp?: Hex;
  /** The tips that the player has followed or put away. */
  lessons: string[];
  /** Citizens whose speech is hidden. */
  muted: number[];
}

/** Takes the code out of the address at once, so that it is not bookmarked or passed on with the address. */
function takeOfferedCode(): string | undefined {
  const code = /^#key\/(.+)/.exec(location.hash)?.[1];
  if (code) history.replaceState(null, "", location.pathname + location.search);
  return code;
}

export class Game extends Emitter<{ change: undefined; tick: Tick; settled: undefined; outcome: Outcome }> {
  readonly checker = new Checker((news) => this.#handleNews(news));
  readonly errands = new Errands(this);
  readonly orders = new Orders(this);
  id!: Hex;
  record!: FoundingRecord;
  land!: Land;
  gateways!: string[];

  phase: "welcome" | "joining" | "returning" | "playing" = "welcome";
  rulesVersion = 0;
  /** A sign-in code that came in the page's address. It is used only if the player agrees. */
  offeredCode = takeOfferedCode();
  url: string | undefined;
  lies: { url: string; lie: string; isRead?: boolean }[] = [];
  tick: Tick | null = null;
  ticks: Certified[] = [];
  /** The newest surroundings, which ticks from history leave as they were. */
  things = new Map<number, Thing>();
  /** Our citizen has not acted for minutes, so others do not see it. */
  isResting = false;
  lines: { id: number; at: number; name: string; text: string }[] = [];

  saved!: Saved;
  publicKey: Hex | undefined;
  deeds: Deed[] = [];
  panel: Panel | null = null;
  /** Whom the `person` panel shows. */
  person: { id: number; name: string } | null = null;
  notices: { text: string; at: number }[] = [];
  trouble: string | null = null;
  readonly #handovers: { hex: Hex; committee: Committee }[] = [];
  #reported: Health = "connecting";
  #isSilent = false;
  #silence: ReturnType<typeof setTimeout> | undefined;
  #deedCount = 0;
  #vacantTicks = 0;

  private constructor(readonly source: Source) {
    super();
  }

  /** Keeps trying, since the witnesses may only be starting. */
  static async open(source: Source, report: (trouble: string) => void): Promise<Game> {
    const game = new Game(source);
    for (let waitMs = 500; !game.record; waitMs = Math.min(10_000, 1.5 * waitMs)) {
      try {
        Object.assign(game, await game.checker.call("open", source.addresses, source.pinned));
      } catch (error) {
        report(`${(error as Error).message} Still trying.`);
        await new Promise((resolve) => setTimeout(resolve, waitMs));
      }
    }
    game.land = new Land(game.record.world);
    game.saved = game.#load();
    // The page never goes back to an earlier committee. If the saved chain is a second one, the stream says so.
    await game.checker.call("learn", game.saved.handovers).catch(() => {});
    game.#saveHandovers();
    game.rulesVersion = game.record.rules_version;
    followCareer(game);
    watchRules(game, (version) => ((game.rulesVersion = version), game.changed()));
    // Another tab has logged out, or changed its citizen or key.
    addEventListener("storage", () => game.me && game.#load().secret !== game.saved.secret && location.reload());
    if (game.offeredCode) game.panel = "keys";
    await game.#resume();
    return game;
  }

  /** The witnesses of a tick, or of the newest. */
  cardsAt(tick = this.tick?.tick ?? 0): Card[] {
    const committee = this.#handovers.findLast(({ committee }) => committee.change!.first_tick <= tick)?.committee;
    return committee?.cards ?? this.record.witnesses;
  }

  /** A saved chain is only ever made longer. */
  #saveHandovers(): void {
    const [saved, handovers] = [this.#load().handovers, this.#handovers.map(({ hex }) => hex)];
    if (handovers.length > saved.length) this.#save({ handovers: [...saved, ...handovers.slice(saved.length)] });
  }

  /** As the worker reports it, but never live under unknown rules, or if the worker itself has fallen silent. */
  get health(): Health {
    if (this.rulesVersion > RULES_VERSION) return "outdated";
    return this.#reported === "live" && this.#isSilent ? "connecting" : this.#reported;
  }

  /** No more ticks will come. */
  get hasEnded(): boolean {
    return this.health === "outdated" || this.health === "two_chains";
  }

  /** Null on an outdated page too, since the record that it holds is no longer the citizen's. */
  get me(): Citizen | null {
    return this.phase === "playing" && !this.hasEnded ? this.tick!.me : null;
  }

  get now(): number {
    return this.tick?.tick ?? 0;
  }

  get hasLiveKey(): boolean {
    return Boolean(this.me && liveKey(this.me, this.publicKey!));
  }

  witnessName(url: string): string {
    return this.source.dev?.find((witness) => url === witness.url.replace(/\/$/, ""))?.name ?? new URL(url).host;
  }

  changed(): void {
    this.emit("change", undefined);
  }

  show(panel: Panel | null): void {
    this.panel = panel;
    if (panel === "witnesses" || panel === "proofs") this.learn(panel);
    this.changed();
  }

  showPerson({ id, name }: { id: number; name: string }): void {
    this.person = { id, name };
    this.show(id === this.saved.citizen ? "bag" : "person");
  }

  mute(citizen: number, isMuted: boolean): void {
    const others = this.saved.muted.filter((id) => id !== citizen);
    this.#save({ muted: isMuted ? [...others, citizen] : others });
    this.changed();
  }

  /** Shows good news for a few seconds. */
  notify(text: string): void {
    this.notices = [...this.notices, { text, at: performance.now() }].slice(-NOTICES_KEPT);
    this.changed();
  }

  complain(error: unknown): void {
    this.trouble = error instanceof Error ? error.message : String(error);
    this.changed();
  }

  learn(lesson: string): void {
    if (this.phase !== "playing" || this.saved.lessons.includes(lesson)) return;
    this.#save({ lessons: [...this.saved.lessons, lesson] });
    this.changed();
  }

  async join(name: string): Promise<void> {
    this.phase = "joining";
    this.trouble = null;
    this.changed();
    try {
      const key = await this.checker.call("newKey");
      this.publicKey = key.public;
      this.#become(undefined, key.secret);
      await this.checker.call("join", name, key.secret);
    } catch (error) {
      this.phase = "welcome";
      this.complain(error);
    }
  }

  /** Takes over a citizen from a key file, once the world confirms that the key may act for it. */
  async adopt(citizen: number, secret: Hex): Promise<void> {
    const key = await this.checker.call("newKey", secret);
    const { value } = await this.checker.call("entity", citizen, Math.max(0, this.now - 5));
    if (value?.type !== "citizen" || !liveKey(value, key.public))
      throw new Error("That key may not act for this citizen.");
    // Whoever can bring a key has a copy of it, unless it is one that this browser kept.
    if (!this.saved.former.some((kept) => kept.secret === secret)) this.#save({ backedUp: key.public });
    this.#become(citizen, secret);
    if (this.offeredCode) this.panel = null;
    this.offeredCode = undefined;
    this.errands.stop();
    this.trouble = null;
    await this.#resume();
  }

  get isBackedUp(): boolean {
    return this.saved.backedUp === this.publicKey;
  }

  noteBackup(): void {
    this.#save({ backedUp: this.publicKey });
    this.changed();
  }

  /** The key stays among the earlier citizens, unless it is to be forgotten. No other key is: it may have no copy. */
  logOut({ forgets }: { forgets: boolean }): void {
    const { secret } = this.saved;
    this.#become(undefined, undefined);
    if (forgets) this.#save({ former: this.saved.former.filter((kept) => kept.secret !== secret) });
    location.reload();
  }

  /** The new key is saved before it is announced, so that closing the page at any moment loses neither. */
  async replaceKey(): Promise<void> {
    const key = await this.checker.call("newKey", this.saved.successor);
    this.#save({ successor: key.secret });
    await this.act({ type: "replace_key", key: key.public });
  }

  async act(verb: Verb): Promise<Outcome | undefined> {
    const deed: Deed = { number: this.#deedCount++, verb };
    this.deeds = [...this.deeds.filter((old, i) => !old.fate || i >= this.deeds.length - DEEDS_KEPT), deed];
    this.changed();
    try {
      // Another tab with this key may take the same sequence number. A displaced action is proved never to apply, so
      // the verb can safely be sent again.
      let fate: Fate;
      do fate = await this.checker.call("act", verb);
      while (fate.type === "displaced");
      Object.assign(deed, { fate, settledAt: performance.now() });
    } catch (error) {
      this.deeds = this.deeds.filter((other) => other !== deed);
      this.complain(error);
    }
    this.changed();
    return deed.fate?.outcome;
  }

  #become(citizen: number | undefined, secret: Hex | undefined): void {
    const old = this.#load();
    const kept = [old.secret, old.successor].flatMap((secret) =>
      secret && old.citizen !== undefined ? { citizen: old.citizen, secret } : [],
    );
    const former = [...old.former, ...kept].filter((other) => other.secret !== secret);
    this.#save({ citizen, secret, successor: undefined, former });
  }

  async #resume(): Promise<void> {
    const { citizen, secret } = this.saved;
    if (citizen === undefined || !secret) return this.checker.call("watch", this.land.middle);
    this.publicKey = (await this.checker.call("newKey", secret)).public;
    await this.checker.call("play", citizen, secret);
    this.phase = "returning";
    this.#vacantTicks = 0;
    this.changed();
  }

  async #succeedIfReplaced(me: Citizen, successor: Hex): Promise<void> {
    if (!liveKey(me, (await this.checker.call("newKey", successor)).public) || this.saved.successor !== successor)
      return;
    this.#save({ secret: successor, successor: undefined });
    await this.#resume();
  }

  #load(): Saved {
    return {
      lessons: [],
      muted: [],
      former: [],
      handovers: [],
      ...JSON.parse(localStorage.getItem(`hollowmere:${this.id}`) ?? "{}"),
    };
  }

  /** Merged with what is stored, so that a second tab never writes an old key over a new one. */
  #save(changes: Partial<Saved>): void {
    localStorage.setItem(`hollowmere:${this.id}`, JSON.stringify({ ...this.#load(), ...changes }));
    Object.assign(this.saved, changes);
  }

  #handleNews(news: News): void {
    if (news.type === "settled") return this.emit("settled", undefined);
    if (news.type === "tick") this.#handleTick(news.tick);
    else if (news.type === "health") this.#reported = news.health;
    else if (news.type === "connected") this.url = news.url;
    else if (news.type === "lie") this.lies.push(news);
    else if (news.type === "handover") {
      this.#handovers.push(news);
      if (this.saved) this.#saveHandovers();
    } else this.#save({ citizen: news.citizen, secret: this.saved.secret });
    this.changed();
  }

  #handleTick(tick: Tick): void {
    if (this.hasEnded) return;
    this.#isSilent = false;
    clearTimeout(this.#silence);
    const silenceMs = SILENCE_MS + this.record.tick_ms;
    this.#silence = setTimeout(() => ((this.#isSilent = true), this.changed()), silenceMs);
    if (tick.tick !== this.tick?.tick)
      this.ticks = [{ ...tick, things: null } as Certified, ...this.ticks].slice(0, TICKS_KEPT);
    this.tick = tick;
    if (tick.me?.keys.some((key) => key.public === this.publicKey)) this.phase = "playing";
    else if (this.phase === "returning" && ++this.#vacantTicks > VACANT_TICKS_MAX) {
      // The page was closed before its join arrived, or the id is somebody else's by now.
      if (tick.me) this.trouble = "Your key no longer acts for your citizen. One who earns nothing lapses in time.";
      this.phase = "welcome";
      void this.checker.call("watch", this.land.middle);
    }
    if (tick.me && this.saved.successor) void this.#succeedIfReplaced(tick.me, this.saved.successor);

    if (tick.things) {
      const before = this.things;
      this.things = new Map(tick.things.map((thing) => [thing.id, thing]));
      const id = this.saved.citizen!;
      this.isResting = tick.me !== null && !this.things.has(id);
      if (tick.me && this.isResting)
        this.things.set(id, {
          id,
          type: "citizen",
          walk: tick.me.walk,
          name: tick.me.name,
          look: lookOf(tick.me.career),
          speech: null,
        });
      for (const thing of tick.things) {
        if (thing.type !== "citizen" || !thing.speech || this.saved.muted.includes(thing.id)) continue;
        const old = before.get(thing.id);
        // Of someone who has just come into sight, only fresh words are heard.
        const isNew =
          old?.type === "citizen" ? old.speech?.at !== thing.speech.at : tick.tick - thing.speech.at <= SPEECH_TICKS;
        if (!isNew) continue;
        // Several lines that were said in one tick come as one speech.
        const { id, name, speech } = thing;
        for (const text of speech.text.split("\n")) this.lines.push({ id, name, at: speech.at, text });
      }
      this.lines = this.lines.slice(-LINES_KEPT);
    }
    for (const outcome of tick.outcomes) this.emit("outcome", outcome);
    this.emit("tick", tick);
  }
}
