// The map: draws the certified surroundings, and turns clicks into errands.

import { Application, Container, Sprite } from "pixi.js";
// Despite its name, this is what lets PixiJS run without `eval`, which the page's security policy forbids.
import "pixi.js/unsafe-eval";
import { AREA_TILES, CREATURE_HEALTH, creatureHealth, RECIPES, walkPosition } from "../../client/index.ts";
import type { Outcome, Tile } from "../../client/index.ts";
import { iconUrl } from "../art/icons.ts";
import { MARKS } from "../art/marks.ts";
import { TILE } from "../art/pen.ts";
import { SPEECH_TICKS, type Game } from "../game.ts";
import { nextLesson } from "../lessons.ts";
import { outcomeInWords, thingInWords } from "../words.ts";
import { Camera } from "./camera.ts";
import { Chunks, isWaystone } from "./chunks.ts";
import { Clock } from "./clock.ts";
import { Figure } from "./figure.ts";
import { Labels } from "./labels.ts";
import { listenToPointers } from "./pointers.ts";
import { textureOf } from "./textures.ts";

const CROWD = 250;
const NAMES_MAX = 16;
const SPEECHES_MAX = 5;
const ARROWS: Record<string, [number, number]> = {
  ArrowLeft: [-3, 0],
  ArrowRight: [3, 0],
  ArrowUp: [0, -3],
  ArrowDown: [0, 3],
};

const markTexture = (name: keyof typeof MARKS) => textureOf(`mark ${name}`, () => MARKS[name]);

export class MapView {
  readonly #camera = new Camera();
  readonly #world = new Container();
  readonly #standing = new Container({ sortableChildren: true });
  readonly #ownRing = new Sprite({ texture: markTexture("own"), scale: 0.8, alpha: 0.85 });
  readonly #goalRing = new Sprite(markTexture("pending"));
  readonly #arrow = new Sprite(markTexture("arrow"));
  readonly #labels = new Labels();
  readonly #figures = new Map<number, Figure>();
  readonly #chunks: Chunks;
  readonly #clock: Clock;
  #inView: Figure[] = [];
  #pointer: Tile | null = null;
  #pointedOut: Figure | undefined;

  private constructor(
    readonly game: Game,
    readonly app: Application,
    host: HTMLElement,
  ) {
    this.#chunks = new Chunks(game.land, this.#standing);
    this.#clock = new Clock(game.record.tick_ms);
    this.#world.addChild(this.#chunks.ground, this.#goalRing, this.#ownRing, this.#standing, this.#arrow);
    app.stage.addChild(this.#world);
    host.append(app.canvas, this.#labels.element);
    listenToPointers(app.canvas, {
      hover: (point) => (this.#pointer = point),
      click: (point) => this.#handleClick(point),
      zoom: (factor) => this.#camera.zoomBy(factor),
    });
    addEventListener("keydown", (event) => this.#handleKey(event));
    game.on("tick", () => this.#handleTick());
    game.on("outcome", (outcome) => this.#handleOutcome(outcome));
    this.#handleTick();
    app.ticker.add(({ elapsedMS }) => this.#draw(elapsedMS));
  }

  static async open(game: Game, host: HTMLElement): Promise<MapView> {
    const app = new Application();
    await app.init({
      resizeTo: host,
      background: "#82be5b",
      resolution: Math.min(2, devicePixelRatio),
      autoDensity: true,
      preference: new URLSearchParams(location.search).get("renderer") === "webgl" || hasGpu() ? "webgl" : "canvas",
    });
    app.stage.eventMode = "none";
    return new MapView(game, app, host);
  }

  get #own(): Figure | undefined {
    return this.game.me ? this.#figures.get(this.game.saved.citizen!) : undefined;
  }

  #handleTick(): void {
    const { things, now, tick } = this.game;
    // Ticks from history bring no surroundings, and those that we hold must not be played on past their time.
    if (!tick?.things) return;
    this.#clock.handleTick(now);
    for (const [id, figure] of this.#figures) {
      if (things.has(id)) continue;
      figure.hide();
      this.#figures.delete(id);
    }
    for (const [id, thing] of things) {
      const figure = this.#figures.get(id);
      if (figure) figure.handleSight(thing);
      else this.#figures.set(id, new Figure(thing));
    }
    const wanted = nextLesson(this.game)?.thing;
    [this.#pointedOut] = this.#nearestFirst(
      wanted ? [...this.#figures.values()].filter(({ thing }) => wanted(thing, now)) : [],
    );
  }

  #handleKey({ key, target, repeat }: KeyboardEvent): void {
    const { me, now, errands } = this.game;
    const way = ARROWS[key];
    if (!way || !me || (target as Element).matches("input, select") || (repeat && errands.current?.isWaiting)) return;
    const { x, y } = walkPosition(me.walk, now + 1);
    errands.walkTo({ x: x + way[0], y: y + way[1] });
  }

  #handleOutcome(outcome: Outcome): void {
    const own = this.#own;
    if (!own || document.hidden) return;
    const target = this.#figures.get(this.game.errands.current?.target ?? -1);
    const float = (text: string, tone: "good" | "bad", icon?: Parameters<typeof iconUrl>[0], over = own) =>
      this.#labels.float(text, tone, this.#above(over, 26), icon && iconUrl(icon));
    if (["gathered", "fought", "built"].includes(outcome.type)) own.shake(target?.at);
    if (outcome.type === "gathered") float(`+${outcome.amount}`, "good", outcome.good);
    else if (outcome.type === "crafted") float("+1", "good", RECIPES[outcome.recipe].makes);
    else if (outcome.type === "failed") float(outcomeInWords(outcome), "bad");
    else if (outcome.type === "fought") {
      if (target) float(`−${outcome.dealt}`, "good", undefined, target);
      if (outcome.coins_won) float(`+${outcome.coins_won}`, "good", "coin");
      else if (outcome.taken) float(`−${outcome.taken}`, "bad", "heart");
    }
  }

  #handleClick(point: Tile): void {
    const { game } = this;
    if (!game.me) return;
    const spot = this.#camera.toTile(point);
    const thing = this.#figureAt(spot)?.thing;
    if (thing?.type === "citizen") return game.showPerson(thing);
    if (thing?.type === "resource" || thing?.type === "creature") return game.errands.workOn(thing);
    if (thing?.type === "plot" && (thing.owner === null || thing.id === game.me.plot)) {
      game.errands.workOn(thing);
      return game.show("build");
    }
    if (isOnWaystone(spot)) return game.show("travel");
    game.errands.walkTo({ x: Math.round(spot.x), y: Math.round(spot.y) });
  }

  /** What can be worked on comes first, so that a crowd never hides a tree. */
  #figureAt(spot: Tile): Figure | undefined {
    const gap = ({ at, height }: Figure) => Math.hypot(at.x - spot.x, at.y - height / 2 - spot.y);
    const under = this.#inView.filter((figure) => figure.covers(spot)).sort((one, other) => gap(one) - gap(other));
    return under.find(({ thing }) => thing.type !== "citizen") ?? under[0];
  }

  #nearestFirst(figures: Figure[]): Figure[] {
    const away = ({ at }: Figure) => (at.x - this.#camera.x) ** 2 + (at.y - this.#camera.y) ** 2;
    return figures.sort((one, other) => away(one) - away(other));
  }

  #above({ at, height }: Figure, pixels = 0): Tile {
    const { x, y } = this.#camera.toScreen({ x: at.x, y: at.y - height });
    return { x, y: y - pixels };
  }

  #draw(elapsedMs: number): void {
    const { game, app } = this;
    const camera = this.#camera;
    const nowMs = performance.now();
    this.#clock.advance(elapsedMs);
    const { time } = this.#clock;
    for (const figure of this.#figures.values()) figure.move(game.land, time);

    const own = this.#own;
    const square = (game.land.middle.x + 0.5) * AREA_TILES;
    Object.assign(camera, { width: app.screen.width, height: app.screen.height });
    if (own || Number.isNaN(camera.x)) camera.follow(own?.at ?? { x: square, y: square }, elapsedMs);
    this.#world.position.copyFrom(camera.origin);
    this.#world.scale.set(camera.tilePixels / TILE);
    this.#chunks.update(camera);

    const { left, top, right, bottom } = camera.bounds(1);
    this.#inView = [];
    for (const figure of this.#figures.values()) {
      const { x, y } = figure.at;
      if (x > left && x < right && y > top && y < bottom + 1) {
        figure.draw(this.#standing, game.now, time, nowMs);
        this.#inView.push(figure);
      } else if (figure.sprite) figure.hide();
    }
    // In a crowd, the player would be lost behind the others.
    if (own?.sprite && this.#inView.length > CROWD) own.sprite.zIndex += 2 * TILE;
    this.#drawMarks(own, nowMs);
    this.#drawLabels(own);
  }

  #drawMarks(own: Figure | undefined, nowMs: number): void {
    const place = (sprite: Sprite, at: Tile | undefined, up = 0) => {
      sprite.visible = at !== undefined;
      if (at) sprite.position.set(at.x * TILE, (at.y - up) * TILE + 8);
    };
    const errand = this.game.errands.current;
    place(this.#ownRing, own?.at);
    place(this.#goalRing, this.#figures.get(errand?.target ?? -1)?.at ?? errand?.goal);
    this.#goalRing.texture = markTexture(errand?.isCertified ? "certified" : "pending");
    this.#goalRing.scale.set(errand?.isCertified ? 1.15 : 1.15 + 0.1 * Math.sin(nowMs / 90));
    const pointed = errand?.target === undefined ? this.#pointedOut : undefined;
    // One that is out of view is pointed at from the edge.
    const { left, top, right, bottom } = this.#camera.bounds(-0.5);
    const tip = pointed && {
      x: Math.min(right, Math.max(left, pointed.at.x)),
      y: Math.min(bottom, Math.max(top + 3, pointed.at.y)),
    };
    place(this.#arrow, tip, (pointed?.height ?? 0) + 0.25 + 0.1 * Math.sin(nowMs / 160));
  }

  /** In order of importance, because a label gives way to those before it. */
  #drawLabels(own: Figure | undefined): void {
    const { now, me } = this.game;
    const labels = this.#labels;
    const spot = me && this.#pointer ? this.#camera.toTile(this.#pointer) : null;
    const hovered = spot && this.#figureAt(spot);
    const isStone = spot && isOnWaystone(spot);
    if (hovered && hovered !== own) labels.put("hint", 0, thingInWords(hovered.thing, now), this.#above(hovered, 6));
    else if (isStone) labels.put("hint", 0, "Waystone · travel", { x: this.#pointer!.x, y: this.#pointer!.y - 16 });
    this.app.canvas.style.cursor = isStone || hovered ? "pointer" : "";

    const people = this.#nearestFirst(
      this.#inView.filter((figure) => figure.thing.type === "citizen" && figure !== own),
    );
    if (own) labels.put("name own", 0, thingInWords(own.thing, now), this.#above(own));
    if (own) labels.keepClear(this.#camera.toScreen(own.at), 30, this.#camera.tilePixels * own.height);
    let speeches = 0;
    for (const figure of own ? [own, ...people] : people) {
      const { thing } = figure;
      if (thing.type !== "citizen" || !thing.speech || now - thing.speech.at > SPEECH_TICKS) continue;
      if (this.game.saved.muted.includes(thing.id)) continue;
      if (labels.put("speech", thing.id, thing.speech.text, this.#above(figure, 24)) && ++speeches >= SPEECHES_MAX)
        break;
    }
    for (const figure of people.slice(0, NAMES_MAX)) {
      labels.put("name", figure.thing.id, thingInWords(figure.thing, now), this.#above(figure));
    }
    for (const figure of this.#inView) {
      const { thing } = figure;
      const share = thing.type === "creature" ? creatureHealth(thing, now) / CREATURE_HEALTH[thing.kind] : 1;
      if (share > 0 && share < 1) labels.put("health", thing.id, share.toFixed(2), this.#above(figure, 2));
    }
    labels.sweep();
  }
}

const isOnWaystone = ({ x, y }: Tile) => [0, 1].some((up) => isWaystone({ x: Math.round(x), y: Math.round(y) + up }));

/** WebGL that is emulated on the processor is far slower than a plain canvas (journal/browser.md). */
function hasGpu(): boolean {
  const context = document.createElement("canvas").getContext("webgl", { failIfMajorPerformanceCaveat: true });
  const info = context?.getExtension("WEBGL_debug_renderer_info");
  const name = info ? String(context!.getParameter(info.UNMASKED_RENDERER_WEBGL)) : "";
  context?.getExtension("WEBGL_lose_context")?.loseContext();
  return context !== null && !/swiftshader|llvmpipe|software/i.test(name);
}
