// One entity on the map. It is given certified sights, and moves between them as the rules say that it does.

import { Sprite, type Container, type Texture } from "pixi.js";
import { creatureHealth, RESOURCES, stock, walkPosition } from "../../client/index.ts";
import type { Land, Thing, Tile, Walk } from "../../client/index.ts";
import { CREATURES } from "../art/creatures.ts";
import { scatter, TILE } from "../art/pen.ts";
import { citizen, LOOKS } from "../art/people.ts";
import * as scenery from "../art/scenery.ts";
import { textureOf } from "./textures.ts";

const SHAKE_MS = 320;

export const lookOf = (id: number) => Math.floor(scatter(id, 0, 11) * LOOKS);

export class Figure {
  /** Where it is drawn, in tiles. */
  at: Tile = { x: 0, y: 0 };
  /** Only while it is in view. */
  sprite: Sprite | null = null;
  #earlierWalk: Walk | null = null;
  #facing: number;
  #isMoving = false;
  #shakenAt = -Infinity;
  #textureKey = NaN;
  /** Citizens on one tile stand a little apart, or a crowd would look like one person. */
  readonly #offset: Tile;

  constructor(public thing: Thing) {
    const spread = thing.type === "citizen" ? 0.55 : 0.1;
    this.#offset = { x: (scatter(thing.id, 1) - 0.5) * spread, y: (scatter(thing.id, 2) - 0.5) * spread };
    this.#facing = thing.id % 2 && thing.type !== "plot" && thing.type !== "resource" ? -1 : 1;
  }

  handleSight(thing: Thing): void {
    const old = this.thing;
    this.thing = thing;
    if (old.type === "citizen" && thing.type === "citizen") {
      if (old.walk.started !== thing.walk.started) this.#earlierWalk = old.walk;
    } else if (mark(old) !== mark(thing)) this.shake();
  }

  shake(towards?: Tile): void {
    this.#shakenAt = performance.now();
    if (towards && Math.abs(towards.x - this.at.x) > 0.3) this.#facing = Math.sign(towards.x - this.at.x);
  }

  move(land: Land, time: number): void {
    const { thing } = this;
    let tile: Tile;
    if (thing.type === "citizen") {
      tile = walkPosition((time < thing.walk.started && this.#earlierWalk) || thing.walk, time);
    } else if (thing.type === "creature") {
      // It steps at most every second tick, so a step can be spread over two.
      const tick = 2 * Math.floor((time + thing.id) / 2) - thing.id;
      const [from, to] = [land.position(thing, Math.max(0, tick)), land.position(thing, tick + 2)];
      const share = Math.max(0, time - tick - 0.7) / 1.3;
      tile = { x: from.x + (to.x - from.x) * share, y: from.y + (to.y - from.y) * share };
    } else tile = thing.tile;

    const [x, y] = [tile.x + this.#offset.x, tile.y + this.#offset.y];
    this.#isMoving = x !== this.at.x || y !== this.at.y;
    if (x !== this.at.x && this.sprite) this.#facing = Math.sign(x - this.at.x);
    this.at = { x, y };
  }

  hide(): void {
    this.sprite?.destroy();
    this.sprite = null;
    this.#textureKey = NaN;
  }

  /** `now` is the newest certified tick, and `time` the moment shown. */
  draw(standing: Container, now: number, time: number, nowMs: number): void {
    const { thing, at } = this;
    const sprite = (this.sprite ??= standing.addChild(new Sprite()));
    const gait = this.#isMoving ? Math.sin(time * 2.6 * Math.PI + thing.id) : 0;
    const shake = Math.max(0, 1 - (nowMs - this.#shakenAt) / SHAKE_MS);
    this.#dress(sprite, now, Math.round(gait));

    const hop = Math.abs(gait) * (thing.type === "creature" && thing.kind === "hare" ? 7 : 2.5);
    sprite.position.set(at.x * TILE, at.y * TILE + 8 - hop);
    sprite.zIndex = Math.round(at.y * TILE) - (thing.type === "plot" && thing.owner === null ? TILE : 0);
    sprite.scale.x = this.#facing;
    sprite.rotation =
      thing.type === "citizen" ? this.#facing * 0.35 * Math.sin(shake * Math.PI) : 0.09 * shake * Math.sin(shake * 14);
    if (thing.type === "creature") sprite.alpha = creatureHealth(thing, now) > 0 ? 1 : shake;
  }

  /** Whether the point, in tiles, is on its picture. */
  covers({ x, y }: Tile): boolean {
    if (!this.sprite?.alpha) return false;
    const up = this.at.y - y;
    return Math.abs(x - this.at.x) < 0.5 && up > -0.45 && up < Math.max(0.5, this.height - 0.1);
  }

  /** In tiles. */
  get height(): number {
    return ((this.sprite?.texture.height ?? 0) - 26) / TILE;
  }

  #dress(sprite: Sprite, now: number, stride: number): void {
    const { thing } = this;
    let key = stride;
    if (thing.type === "plot") key = thing.owner === null ? -1 : scenery.houseStage(thing.size);
    else if (thing.type === "resource") key = Math.ceil((2 * stock(thing, now)) / RESOURCES[thing.kind].stockMax);
    if (key === this.#textureKey) return;
    this.#textureKey = key;
    sprite.texture = textureFor(thing, key);
    sprite.anchor.copyFrom(sprite.texture.defaultAnchor!);
  }
}

/** Changes whenever somebody has worked on the thing. */
function mark(thing: Thing): number {
  if (thing.type === "resource") return thing.full_at;
  return thing.type === "creature" ? thing.struck_at : thing.type === "plot" ? thing.size : 0;
}

function textureFor(thing: Thing, key: number): Texture {
  const variety = (count: number) => Math.floor(scatter(thing.id, 0, 12) * count);
  switch (thing.type) {
    case "citizen":
      return textureOf(`citizen ${lookOf(thing.id)} ${key}`, () => citizen(lookOf(thing.id), key));
    case "creature":
      return textureOf(thing.kind, () => CREATURES[thing.kind]);
    case "plot": {
      const colour = thing.id % scenery.HOUSE_COLOURS;
      if (key < 0) return textureOf("plot", () => scenery.freePlot);
      return textureOf(`house ${key} ${colour}`, () => scenery.house(key, colour));
    }
    case "resource": {
      const { kind } = thing;
      const species = variety(scenery.TREE_VARIETIES);
      if (kind === "tree") return textureOf(`tree ${species} ${key}`, () => scenery.tree(species, key));
      return textureOf(`${kind} ${key}`, () => scenery[kind](key));
    }
  }
}
