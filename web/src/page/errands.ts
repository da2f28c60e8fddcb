// Turns one click into as many actions as it takes: the legs of a walk, and then the work at its end. Work goes as fast
// as stamina allows and moves on to the next thing of its kind, so a script gets no more from a tick than a click does.

import { citizenHealth, creatureHealth, CREATURES, distance, GOODS, healthMax, ITEMS } from "../client/index.ts";
import { REACH, RESOURCES, stamina, stock, walkPosition } from "../client/index.ts";
import type { Citizen, Failure, Good, Outcome, Thing, Tile, Verb } from "../client/index.ts";
import type { Game } from "./game.ts";
import { isWorkable, levelOf } from "./quests.ts";

/** The citizen walks up to this near its work. */
const WORK_TILES = 2;
/** Work begins on the way. The margin is for a creature's steps. */
const START_TILES = REACH - 2;
export const TILES_A_TICK = 2;
/** These come of acting before the last tick is known, or of others being quicker. An errand carries on after them. */
const MISHAPS: Failure[] = ["blocked", "exhausted", "already_slain", "winded"];

export const isMishap = (outcome?: Outcome) => outcome?.type === "failed" && MISHAPS.includes(outcome.failure);

export interface Errand {
  goal: Tile;
  /** What to work on, if anything, and for a plot with what. */
  target?: number;
  material?: Good;
  /** Whether a certified tick has taken it up. */
  isCertified: boolean;
  /** A move or a claim has no fate yet. */
  isWaiting: boolean;
  /** The target that the player clicked. Remedies are spent on no other. */
  chosen?: number;
  /** It is too hurt to go on, and waits for health. */
  isResting?: boolean;
}

type Work = Extract<Thing, { type: "resource" | "creature" }>;

export class Errands {
  current: Errand | null = null;
  #strokesPending = 0;
  /** Of any errand. An earlier one's may still carry the citizen off. */
  #movesPending = 0;

  constructor(readonly game: Game) {
    game.on("settled", () => this.#advance());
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
    this.current = { ...errand, chosen: errand.target, isCertified: false, isWaiting: false };
    this.#advance();
  }

  #advance(): void {
    const [errand, { me, land, things, now }] = [this.current, this.game];
    if (!errand) return;
    let thing = things.get(errand.target ?? -1);
    if (!me || (errand.target !== undefined && !thing)) return this.stop();
    // An action sent now applies in the next tick at the earliest.
    const here = walkPosition(me.walk, now + 1);
    const isWork = thing?.type === "resource" || thing?.type === "creature";
    if (isWork) thing = this.#stillOrNext(thing as Work, here);
    if (thing) Object.assign(errand, { target: thing.id, goal: land.position(thing, now + 1) });

    const { goal } = errand;
    // Not just passing by on an earlier walk, which would carry the citizen out of reach.
    const isInReach = Math.max(distance(here, goal), distance(me.walk.to, goal)) <= START_TILES;
    if (isWork && isInReach) this.#work(errand, thing as Work, me);
    if (errand.isWaiting) return;
    if (errand.material && isInReach && distance(here, goal) <= WORK_TILES) {
      return this.#sendAlone(errand, { type: "build", plot: thing!.id, material: errand.material });
    }
    const isBound = distance(me.walk.to, goal) <= (thing ? WORK_TILES : 0);
    if (distance(here, me.walk.to) > 0 && (errand.isCertified || isBound)) return;
    const beside = { x: goal.x + Math.sign(here.x - goal.x), y: goal.y + Math.sign(here.y - goal.y) };
    const to = isBound ? null : land.nextLeg(here, thing && land.isOpen(beside.x, beside.y) ? beside : goal);
    if (to) this.#sendAlone(errand, { type: "move", to });
    else if ((!isWork || !isInReach) && this.#movesPending === 0 && distance(here, me.walk.to) === 0) this.stop();
  }

  /** Once a thing is spent, the nearest other of its kind. With none near, the citizen waits for this one to return. */
  #stillOrNext(thing: Work, here: Tile): Work {
    const { things, land, now } = this.game;
    if (isWorkable(thing, now)) return thing;
    const away = (other: Thing) => distance(here, land.position(other, now));
    const others = [...things.values()].filter(
      (other) => "kind" in other && other.kind === thing.kind && isWorkable(other, now) && away(other) <= 2 * REACH,
    );
    return (others.sort((one, other) => away(one) - away(other))[0] as Work | undefined) ?? thing;
  }

  /** Keeps as many strokes on their way as there is stamina for, so that a slow line costs no work. */
  #work(errand: Errand, thing: Work, me: Citizen): void {
    const soon = this.game.now + 1;
    const isResource = thing.type === "resource";
    const blow = 4 + Math.floor(levelOf(me, "combat") / 3) + powerOf(me, "weapon");
    const useful = isResource ? stock(thing, soon) : Math.ceil(creatureHealth(thing, soon) / (0.75 * blow));
    const safe = this.#safeStrokes(errand, thing, me);
    errand.isResting = safe === 0;
    const verb: Verb = isResource ? { type: "gather", resource: thing.id } : { type: "attack", creature: thing.id };
    while (this.#strokesPending < Math.min(stamina(me, soon), useful, safe)) {
      this.#strokesPending++;
      void this.#send(errand, verb).then(() => this.#strokesPending--);
    }
  }

  /** How many of the foe's hardest blows the citizen can take without fainting. At full health it always dares one. */
  #safeStrokes(errand: Errand, thing: Work, me: Citizen): number {
    const { things, now } = this.game;
    const guard = thing.type === "resource" && RESOURCES[thing.kind].guard && things.get(thing.id + 1);
    const foe = thing.type === "creature" ? thing : guard && isWorkable(guard, now + 2) ? guard : null;
    if (foe?.type !== "creature") return Infinity;
    const hardest = Math.max(1, CREATURES[foe.kind].strength - powerOf(me, "armour"));
    const health = citizenHealth(me, now + 1);
    const hasRemedy = thing.id === errand.chosen && GOODS.some((good) => ITEMS[good].heals && me.bag[good]);
    return Math.max(Math.floor((health - 1) / hardest), Number(hasRemedy || health === healthMax(me)));
  }

  #sendAlone(errand: Errand, verb: Verb): void {
    const moves = Number(verb.type === "move");
    errand.isWaiting = true;
    this.#movesPending += moves;
    void this.#send(errand, verb).then(() => {
      errand.isWaiting = false;
      this.#movesPending -= moves;
    });
  }

  async #send(errand: Errand, verb: Verb): Promise<void> {
    const outcome = await this.game.act(verb);
    errand.isCertified = true;
    if (this.current === errand && isLast(outcome)) this.stop();
  }
}

function powerOf({ career }: Citizen, slot: "weapon" | "armour"): number {
  const worn = career.gear[slot];
  return worn?.uses ? (ITEMS[worn.good].gear?.power ?? 0) : 0;
}

function isLast(outcome: Outcome | undefined): boolean {
  if (outcome?.type === "failed") return !isMishap(outcome);
  return !outcome || outcome.type === "built" || ("harm" in outcome && outcome.harm?.health === 0);
}
