// The map: draws the certified surroundings, and turns clicks into errands.

import { AREA_TILES, creatureHealth, CREATURES, distance, isFree, partySize, RECIPES } from "../../client/index.ts";
import type { Outcome, Person, Thing, Tile } from "../../client/index.ts";
import { iconUrl } from "../art/icons.ts";
import { MARKS } from "../art/marks.ts";
import type { Deed } from "../deeds.ts";
import { isolated } from "../direction.ts";
import type { Game } from "../game.ts";
import { SPEECH_TICKS, type Named } from "../hearing.ts";
import { isClosedAlready } from "../orders.ts";
import { nextStep } from "../quests.ts";
import { deedInWords, isDangerous, thingInWords } from "../words.ts";
import { isMishap } from "../errands.ts";
import { Camera } from "./camera.ts";
import { Chunks, isWaystone } from "./chunks.ts";
import { findCovers, firstClear, isAtArrow } from "./clearing.ts";
import { Clock } from "./clock.ts";
import { Figure } from "./figure.ts";
import { Frames } from "./frames.ts";
import { Ghost } from "./ghost.ts";
import { listenToKeys } from "./keyboard.ts";
import { Labels } from "./labels.ts";
import { listenToPointers } from "./pointers.ts";
import { Screen } from "./screen.ts";
import { Sprites, type Stamp } from "./sprites.ts";

const CROWD = 200;
/** Shows most of an area. */
const SPECTATOR_ZOOM = 0.6;
const WARNING_TILES = 5;
const NAMES_MAX = 16;
const SPEECHES_MAX = 5;
/** More citizens than this on one tile would only hide each other. */
const CITIZENS_A_TILE_MAX = 8;
/** The longest time between frames unless the player moves or points: while citizens do something, and while none does. */
const GAP_MS = { company: 40, calm: 100, away: 300 };
const ACTIVE_MS = 1_000;
const AWAY_MS = 60_000;

export class MapView {
  readonly #camera = new Camera();
  readonly #screen = new Screen();
  readonly #labels = new Labels();
  readonly #ghost = new Ghost();
  readonly #figures = new Map<number, Figure>();
  readonly #chunks: Chunks;
  readonly #clock: Clock;
  #sprites = new Sprites(0);
  #inView: Figure[] = [];
  #pointer: Tile | null = null;
  #pointedOut: Figure | undefined;
  /** Where the arrow's point was last drawn. */
  #arrow: Tile | null = null;
  /** Read at the first frame after each change, since cards are drawn only after its listeners have run. */
  #covers: DOMRect[] | null = null;
  /** When the player last touched anything, or the own citizen last moved. */
  #activeAt = performance.now();

  constructor(
    readonly game: Game,
    host: HTMLElement,
  ) {
    this.#chunks = new Chunks(game.land);
    this.#clock = new Clock(game.record.tick_ms);
    if (game.spectating) this.#camera.zoomBy(SPECTATOR_ZOOM);
    host.append(this.#screen.canvas, this.#labels.element);
    const frames = new Frames((elapsedMs) => this.#draw(elapsedMs));
    const wake = () => {
      this.#activeAt = performance.now();
      frames.hurry();
    };
    const measure = () => {
      const [width, height, sharpness] = [host.clientWidth, host.clientHeight, Math.min(2, devicePixelRatio)];
      Object.assign(this.#camera, { width: Math.max(1, width), height: Math.max(1, height), sharpness });
    };
    measure();
    new ResizeObserver(() => (measure(), wake())).observe(host);
    for (const type of ["pointermove", "pointerdown", "wheel", "keydown"]) addEventListener(type, wake);
    listenToPointers(this.#screen.canvas, {
      hover: (point) => (this.#pointer = point),
      click: (point) => this.#handleClick(point),
      zoom: (factor) => this.#camera.zoomBy(factor),
    });
    listenToKeys((way) => game.steering.steer(way));
    game.on("change", () => (this.#covers = null));
    game.on("tick", () => this.#handleTick());
    game.on("outcome", (outcome) => this.#handleOutcome(outcome));
    game.deeds.on("fate", (deed) => this.#handleFate(deed));
    this.#handleTick();
  }

  get #own(): Figure | undefined {
    return this.game.me ? this.#figures.get(this.game.saved.citizen!) : undefined;
  }

  #handleTick(): void {
    const { things, now, tick } = this.game;
    // Ticks from history bring no surroundings, and those that we hold must not be played on past their time.
    if (!tick?.things) return;
    this.#clock.handleTick(now);
    for (const id of this.#figures.keys()) if (!things.has(id)) this.#figures.delete(id);
    for (const [id, thing] of things) {
      const figure = this.#figures.get(id);
      if (figure) figure.handleSight(thing);
      else this.#figures.set(id, new Figure(thing, this.game.land));
    }
    const wanted = nextStep(this.game)?.thing;
    [this.#pointedOut] = this.#nearestFirst(
      wanted ? [...this.#figures.values()].filter(({ thing }) => wanted(thing, now)) : [],
    );
  }

  #handleOutcome(outcome: Outcome): void {
    const own = this.#own;
    if (!own || document.hidden) return;
    const target = this.#figures.get(this.game.errands.current?.target ?? -1);
    const float = (text: string, tone: "good" | "bad", icon?: Parameters<typeof iconUrl>[0], over = own) =>
      this.#labels.float(text, tone, this.#above(over, 26), icon && iconUrl(icon));
    if (["gathered", "fought", "built"].includes(outcome.type)) own.shake(target?.at);
    if (outcome.type === "gathered") float(`+${outcome.amount}`, "good", outcome.good);
    else if (outcome.type === "crafted") float(`+${outcome.times}`, "good", RECIPES[outcome.recipe].makes);
    else if (outcome.type === "fought") {
      if (target) float(outcome.dealt ? `−${outcome.dealt}` : "Too few fighters", "good", undefined, target);
      if (outcome.coins_won) float(`+${outcome.coins_won}`, "good", "coin");
      if (outcome.drops) float(`+${outcome.drops}`, "good", CREATURES[outcome.kind].drops);
    }
    const harm = "harm" in outcome ? outcome.harm : null;
    if (harm?.remedy) float("Saved by", "bad", harm.remedy);
    else if (harm?.taken) float(`−${harm.taken}`, "bad", "heart");
  }

  /** By the deed and not by the tick's outcomes, since what a failure means depends on its verb. */
  #handleFate(deed: Deed): void {
    const [own, outcome] = [this.#own, deed.fate!.outcome];
    if (!own || document.hidden || outcome?.type !== "failed" || isMishap(outcome) || isClosedAlready(outcome)) return;
    this.#labels.float(deedInWords(deed), "bad", this.#above(own, 26));
  }

  #handleClick(point: Tile): void {
    const { game } = this;
    const spot = this.#camera.toTile(point);
    const thing = this.#figureAt(spot)?.thing;
    if (!game.me) return game.spectating?.turnTo(thing?.type === "citizen" ? thing.id : spot);
    if (thing?.type === "citizen") return game.showPerson(thing);
    if (thing?.type === "resource" || thing?.type === "creature") return game.errands.workOn(thing);
    if (thing?.type === "plot" && (isFree(thing, game.now) || thing.id === game.me.plot)) {
      game.errands.workOn(thing);
      return game.show("build");
    }
    if (isOnWaystone(spot)) return game.show("travel");
    game.errands.walkTo({ x: Math.round(spot.x), y: Math.round(spot.y) });
  }

  /** The nearest to the spot, except that nothing hides the arrow's figure, nor a crowd or the player what can be worked on. */
  #figureAt(spot: Tile): Figure | undefined {
    if (this.#arrow && (isAtArrow(this.#arrow, spot) || this.#pointedOut?.covers(spot))) return this.#pointedOut;
    const gap = ({ at, height }: Figure) => Math.hypot(at.x - spot.x, at.y - height / 2 - spot.y);
    const under = this.#inView.filter((figure) => figure.covers(spot)).sort((one, other) => gap(one) - gap(other));
    const things = under.filter(({ thing }) => thing.type !== "citizen");
    return under.length - things.length > 1 || under[0] === this.#own ? (things[0] ?? under[0]) : under[0];
  }

  #nearestFirst(figures: Figure[]): Figure[] {
    const away = ({ at }: Figure) => (at.x - this.#camera.x) ** 2 + (at.y - this.#camera.y) ** 2;
    return figures.sort((one, other) => away(one) - away(other));
  }

  #above({ at, height }: Figure, pixels = 0): Tile {
    const { x, y } = this.#camera.toScreen({ x: at.x, y: at.y - height });
    return { x, y: y - pixels };
  }

  /** Returns the time until the next frame. */
  #draw(elapsedMs: number): number {
    const { game } = this;
    const [camera, own, nowMs] = [this.#camera, this.#own, performance.now()];
    this.#clock.advance(elapsedMs);
    const { time } = this.#clock;
    own?.move(time);
    if (own?.isMoving) this.#activeAt = nowMs;
    const square = (game.land.middle.x + 0.5) * AREA_TILES;
    const watched = this.#figures.get(game.spectating?.citizen?.id ?? -1);
    watched?.move(time);
    const goal = (own ?? watched)?.at ?? game.spectating?.spot;
    if (goal || Number.isNaN(camera.x)) camera.follow(goal ?? { x: square, y: square }, elapsedMs);

    const pixels = (length: number) => Math.round(length * camera.sharpness);
    const tilePixels = pixels(camera.tilePixels);
    if (tilePixels !== this.#sprites.tilePixels) this.#sprites = new Sprites(tilePixels);
    const ground = this.#chunks.update(camera, this.#sprites);
    this.#inView = this.#moveFigures(own, time);
    // A crowd in all its gear would need more pictures than can be painted in time.
    const isCrowded = this.#inView.filter(({ thing }) => thing.type === "citizen").length > CROWD;
    for (const figure of this.#inView) figure.showsGear = !isCrowded || figure === own;
    const stamps = this.#inView.map((figure) => figure.stamp(this.#sprites, game.now, time, nowMs));
    // In a crowd, the player would be lost behind the others.
    if (own && isCrowded) stamps[0]!.depth += 2;
    stamps.push(...ground.flatMap(({ scenery }) => scenery), ...this.#marks(own, nowMs));
    this.#screen.resize(pixels(camera.width), pixels(camera.height));
    this.#screen.draw({ x: pixels(camera.origin.x), y: pixels(camera.origin.y) }, tilePixels, ground, stamps);
    this.#drawLabels(own);

    if (nowMs - this.#activeAt < ACTIVE_MS) return 0;
    if (game.errands.current) return GAP_MS.company;
    if (nowMs - this.#activeAt > AWAY_MS) return GAP_MS.away;
    const hasCompany = this.#inView.some(({ thing, isMoving }) => isMoving && thing.type === "citizen");
    return hasCompany ? GAP_MS.company : GAP_MS.calm;
  }

  /** Returns those in view, the own citizen first. */
  #moveFigures(own: Figure | undefined, time: number): Figure[] {
    const { left, top, right, bottom } = this.#camera.bounds(1);
    const inView = own ? [own] : [];
    const standing = new Map<number, number>();
    for (const figure of this.#figures.values()) {
      if (figure === own) continue;
      figure.move(time);
      const { x, y } = figure.at;
      if (x < left || x > right || y < top || y > bottom + 1) continue;
      if (figure.thing.type === "citizen" && !figure.isMoving) {
        const tile = 65_536 * Math.round(x) + Math.round(y);
        standing.set(tile, (standing.get(tile) ?? 0) + 1);
        if (standing.get(tile)! > CITIZENS_A_TILE_MAX) continue;
      }
      inView.push(figure);
    }
    return inView;
  }

  #marks(own: Figure | undefined, nowMs: number): Stamp[] {
    const stamps: Stamp[] = [];
    const mark = (name: keyof typeof MARKS, { x, y }: Tile, depth: number) =>
      stamps.push({ sprite: this.#sprites.get(`mark ${name}`, () => MARKS[name]), x, y, depth });
    const errand = this.game.errands.current;
    if (own) mark("own", own.at, -10);
    const ghost = own && this.#ghost.stamp(this.game.steering.ghostAt(nowMs), own, this.#sprites, nowMs);
    if (ghost) {
      stamps.push(ghost);
      mark("pending", ghost, ghost.depth - 1);
    } else if (errand && own) {
      mark(
        errand.isCertified ? "certified" : "pending",
        this.#figures.get(errand.target ?? -1)?.at ?? errand.goal,
        -10,
      );
    }
    this.#arrow = null;
    const isFollowed = kindOf(this.#figures.get(errand?.target ?? -1)) === kindOf(this.#pointedOut);
    if (this.#pointedOut && own && !isFollowed) {
      // One that is out of view, or under a card, is pointed at from the edge.
      const { left, top, right, bottom } = this.#camera.bounds(-0.5);
      const { at, height } = this.#pointedOut;
      const up = height + 0.25 + (nowMs - this.#activeAt < ACTIVE_MS ? 0.1 * Math.sin(nowMs / 160) : 0);
      const tip = { x: Math.min(right, Math.max(left, at.x)), y: Math.min(bottom - 1, Math.max(top + 3, at.y)) - up };
      const camera = this.#camera;
      this.#covers ??= findCovers();
      const clear = firstClear(camera.toScreen(tip), camera.toScreen(own.at), camera.tilePixels, this.#covers);
      this.#arrow = camera.toTile(clear);
      mark("arrow", this.#arrow, 1e9);
    }
    return stamps;
  }

  #nameOf(who: Named): string {
    return this.game.hearing.needsNumber(who) ? `${isolated(who.name)} #${who.id}` : who.name;
  }

  /** In order of importance, because a label gives way to those before it. */
  #drawLabels(own: Figure | undefined): void {
    const { now, me } = this.game;
    const labels = this.#labels;
    const spot = me && this.#pointer ? this.#camera.toTile(this.#pointer) : null;
    const hovered = spot && this.#figureAt(spot);
    const isStone = spot && isOnWaystone(spot);
    if (hovered && hovered !== own) {
      const { thing } = hovered;
      const hint = thing.type === "citizen" ? this.#nameOf(thing) : thingInWords(thing, now, me);
      labels.put("hint", 0, hint, this.#above(hovered, 6));
    } else if (isStone) labels.put("hint", 0, "Waystone · travel", { x: this.#pointer!.x, y: this.#pointer!.y - 16 });
    this.#screen.canvas.style.cursor = isStone || hovered ? "pointer" : "";

    const people = this.#nearestFirst(
      this.#inView.filter((figure) => figure.thing.type === "citizen" && figure !== own),
    );
    if (own) labels.put("name own", 0, me!.name, this.#above(own));
    if (own) labels.keepClear(this.#camera.toScreen(own.at), 30, this.#camera.tilePixels * own.height);
    let speeches = 0;
    for (const figure of own ? [own, ...people] : people) {
      const { thing } = figure;
      if (thing.type !== "citizen" || !thing.speech || now - thing.speech.at > SPEECH_TICKS) continue;
      if (this.game.hearing.hides(thing.id)) continue;
      if (labels.put("speech", thing.id, thing.speech.text, this.#above(figure, 24)) && ++speeches >= SPEECHES_MAX)
        break;
    }
    for (const figure of people.slice(0, NAMES_MAX)) {
      const person = figure.thing as Thing & Person;
      const { id, handle } = person;
      if (handle) labels.put("name handle", id, `@${handle}`, this.#above(figure));
      else labels.put("name", id, this.#nameOf(person), this.#above(figure));
    }
    for (const figure of this.#inView) {
      const { thing } = figure;
      if (thing.type !== "creature") continue;
      const { title, health_max, level, party } = CREATURES[thing.kind];
      const share = creatureHealth(thing, now) / health_max;
      if (share === 0) continue;
      if (share < 1) labels.put("health", thing.id, share.toFixed(2), this.#above(figure, 2));
      const warning = party > 1 ? `${title} · ${partySize(thing, now)} of ${party} fighters` : `Level ${level}`;
      if (party > 1 || (own && isDangerous(thing.kind, me!) && distance(own.at, figure.at) <= WARNING_TILES)) {
        labels.put("name danger", thing.id, warning, this.#above(figure, share < 1 ? 11 : 0));
      }
    }
    labels.sweep();
  }
}

const kindOf = (figure?: Figure) => (figure && "kind" in figure.thing ? figure.thing.kind : undefined);

const isOnWaystone = ({ x, y }: Tile) => [0, 1].some((up) => isWaystone({ x: Math.round(x), y: Math.round(y) + up }));
