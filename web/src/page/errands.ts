// Turns one click into as many actions as it takes: the legs of a walk, and then the work at its end.

import { creatureHealth, distance, REACH, stock, walkPosition } from "../client/index.ts";
import type { Good, Outcome, Thing, Tile, Verb } from "../client/index.ts";
import type { Game } from "./game.ts";

/** The rules allow work from further away, but it would look odd. */
const WORK_TILES = 2;
const TILES_A_TICK = 2;

export interface Errand {
  goal: Tile;
  /** What to work on, if anything, and for a plot with what. */
  target?: number;
  material?: Good;
  /** Whether a certified tick has taken it up. */
  isCertified: boolean;
  isWorking: boolean;
  isWaiting: boolean;
}

export class Errands {
  current: Errand | null = null;
  /** Where the held keys point. */
  #way: Tile | null = null;
  /** How many ticks the last step by keyboard took from being sent to being applied. */
  #lagTicks = 1;

  constructor(readonly game: Game) {
    game.on("tick", () => (this.#way ? this.#step(this.#way, true) : this.#advance()));
  }

  /** Walks this way until told another, or null. */
  steer(way: Tile | null): void {
    this.#way = way;
    if (way) this.#step(way, false);
  }

  /**
   * The rules have no verb for stopping, so a held key sends a short walk in each tick: just long enough to last until
   * the next one applies.
   */
  #step(way: Tile, isOnTick: boolean): void {
    const { me, now, land } = this.game;
    if (!me || this.game.health !== "live") return;
    const here = walkPosition(me.walk, now + 1);
    const tiles = TILES_A_TICK * this.#lagTicks;
    const to = land.nextLeg(here, { x: here.x + tiles * way.x, y: here.y + tiles * way.y });
    this.stop();
    if (!to || distance(to, me.walk.to) === 0) return;
    void this.game.act({ type: "move", to }).then((outcome) => {
      if (isOnTick && outcome?.type === "moved") this.#lagTicks = Math.min(3, Math.max(1, outcome.started - now));
    });
  }

  walkTo(goal: Tile): void {
    this.#begin({ goal });
  }

  workOn(thing: Thing, material?: Good): void {
    this.#begin({ goal: this.game.land.position(thing, this.game.now), target: thing.id, material });
  }

  stop(): void {
    this.current = null;
  }

  #begin(errand: Pick<Errand, "goal" | "target" | "material">): void {
    this.current = { ...errand, isCertified: false, isWorking: false, isWaiting: false };
    this.#advance();
  }

  #advance(): void {
    const errand = this.current;
    if (!errand || errand.isWaiting) return;
    const verb = this.#nextVerb(errand);
    if (verb === "done") this.stop();
    if (typeof verb === "string") return;
    errand.isWaiting = true;
    void this.game.act(verb).then((outcome) => {
      if (this.current !== errand) return;
      Object.assign(errand, { isWaiting: false, isCertified: true });
      if (isLast(outcome)) this.stop();
      else this.#advance();
    });
  }

  #nextVerb(errand: Errand): Verb | "wait" | "done" {
    const { me, land, things } = this.game;
    if (!me) return "done";
    // An action sent now applies in the next tick at the earliest.
    const soon = this.game.now + 1;
    const here = walkPosition(me.walk, soon);
    let { goal } = errand;

    if (errand.target !== undefined) {
      const thing = things.get(errand.target);
      if (!thing) return "done";
      goal = errand.goal = land.position(thing, soon);
      if (distance(here, goal) <= (errand.isWorking ? REACH - 2 : WORK_TILES) && this.#isBound(errand, here)) {
        const verb = work(thing, soon, errand);
        errand.isWorking = true;
        return verb;
      }
      const beside = { x: goal.x + Math.sign(here.x - goal.x), y: goal.y + Math.sign(here.y - goal.y) };
      if (land.isOpen(beside.x, beside.y)) goal = beside;
    }

    if (errand.isCertified && distance(here, me.walk.to) > 0) return "wait";
    const to = land.nextLeg(here, goal);
    return to ? { type: "move", to } : "done";
  }

  /** Not just passing by on an earlier walk, which would carry the citizen out of reach. */
  #isBound(errand: Errand, here: Tile): boolean {
    return errand.isCertified || distance(here, this.game.me!.walk.to) <= WORK_TILES;
  }
}

function work(thing: Thing, now: number, { material, isWorking }: Errand): Verb | "wait" | "done" {
  const idle = isWorking ? "done" : "wait";
  if (thing.type === "resource") return stock(thing, now) > 0 ? { type: "gather", resource: thing.id } : idle;
  if (thing.type === "creature") return creatureHealth(thing, now) > 0 ? { type: "attack", creature: thing.id } : idle;
  return material ? { type: "build", plot: thing.id, material } : "done";
}

function isLast(outcome: Outcome | undefined): boolean {
  if (outcome?.type === "failed") return outcome.failure !== "blocked";
  // Two more blows of a wolf could end in a faint, and that costs coins.
  if (outcome?.type === "fought") return !outcome.harm || outcome.harm.health <= 5;
  return !outcome || outcome.type === "built";
}
