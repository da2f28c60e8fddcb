// One entity on the map. It is given certified sights, and moves between them as the rules say that it does.

import { areaOf, creatureHealth, RESOURCES, stock, walkPosition } from "../../client/index.ts";
import type { Land, Thing, Tile, Walk } from "../../client/index.ts";
import { creature } from "../art/creatures.ts";
import { scatter, type Picture } from "../art/pen.ts";
import { citizen, LOOKS } from "../art/people.ts";
import * as scenery from "../art/scenery.ts";
import type { Sprite, Sprites, Stamp } from "./sprites.ts";

const SHAKE_MS = 320;
export const NO_GEAR = { tool: null, weapon: null, armour: null };

export const faceOf = (id: number) => Math.floor(scatter(id, 0, 11) * LOOKS);

export class Figure {
  /** Where it is drawn, in tiles. */
  at: Tile = { x: 0, y: 0 };
  isMoving = false;
  showsGear = true;
  #sprite: Sprite | undefined;
  /** What `#sprite` was chosen for. */
  #dressed: { sprites: Sprites; thing: Thing; pose: number; facing: number; showsGear: boolean } | undefined;
  #isVisible = true;
  #earlierWalk: Walk | null = null;
  #facing: number;
  #shakenAt = -Infinity;
  /** Citizens on one tile stand a little apart, or a crowd would look like one person. */
  readonly offset: Tile;

  constructor(
    public thing: Thing,
    readonly land: Land,
  ) {
    const spread = thing.type === "citizen" ? 0.55 : 0.1;
    this.offset = { x: (scatter(thing.id, 1) - 0.5) * spread, y: (scatter(thing.id, 2) - 0.5) * spread };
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

  move(time: number): void {
    const { thing, land } = this;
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

    const [x, y] = [tile.x + this.offset.x, tile.y + this.offset.y];
    this.isMoving = x !== this.at.x || y !== this.at.y;
    if (!this.isMoving) return;
    if (x !== this.at.x && this.#sprite) this.#facing = Math.sign(x - this.at.x);
    this.at = { x, y };
  }

  /** `now` is the newest certified tick, and `time` the moment shown. */
  stamp(sprites: Sprites, now: number, time: number, nowMs: number): Stamp {
    const { thing, at } = this;
    const gait = this.isMoving ? Math.sin(time * 2.6 * Math.PI + thing.id) : 0;
    const shake = Math.max(0, 1 - (nowMs - this.#shakenAt) / SHAKE_MS);
    const hop = Math.abs(gait) * (thing.type === "creature" && thing.kind === "hare" ? 0.11 : 0.04);
    const alpha = thing.type === "creature" && creatureHealth(thing, now) === 0 ? shake : 1;
    this.#isVisible = alpha > 0;
    return {
      sprite: this.#dress(sprites, now, Math.round(gait)),
      x: at.x,
      y: at.y - hop,
      depth: at.y - (thing.type === "plot" && thing.owner === null ? 1 : 0),
      turn:
        thing.type === "citizen" ? this.#facing * 0.3 * Math.sin(shake * Math.PI) : 0.09 * shake * Math.sin(shake * 14),
      alpha,
    };
  }

  /** Whether the point, in tiles, is on its picture. */
  covers({ x, y }: Tile): boolean {
    const up = this.at.y - y;
    return (
      this.#isVisible &&
      Math.abs(x - this.at.x) < Math.max(0.5, 0.4 * this.height) &&
      up > -0.45 &&
      up < Math.max(0.5, this.height - 0.1)
    );
  }

  /** In tiles. */
  get height(): number {
    return this.#sprite?.stature ?? 0;
  }

  #dress(sprites: Sprites, now: number, stride: number): Sprite {
    const [{ thing, showsGear }, facing, old] = [this, this.#facing, this.#dressed];
    let pose = stride;
    if (thing.type === "plot") pose = thing.owner === null ? -1 : scenery.houseStage(thing.size);
    else if (thing.type === "resource") pose = Math.ceil((2 * stock(thing, now)) / RESOURCES[thing.kind].stock_max);
    if (
      old?.sprites !== sprites ||
      old.thing !== thing ||
      old.pose !== pose ||
      old.facing !== facing ||
      old.showsGear !== showsGear
    ) {
      this.#dressed = { sprites, thing, pose, facing, showsGear };
      const seen = thing.type === "citizen" && !showsGear ? { ...thing, look: NO_GEAR } : thing;
      this.#sprite = sprites.get(...pictureOf(seen, pose, this.land), facing);
    }
    return this.#sprite!;
  }
}

/** Changes whenever somebody has worked on the thing. */
function mark(thing: Thing): number {
  if (thing.type === "resource") return thing.full_at;
  return thing.type === "creature" ? thing.struck_at : thing.type === "plot" ? thing.size : 0;
}

function pictureOf(thing: Thing, pose: number, land: Land): [name: string, picture: () => Picture] {
  switch (thing.type) {
    case "citizen": {
      const { tool, weapon, armour } = thing.look;
      const name = `citizen ${faceOf(thing.id)} ${pose} ${tool} ${weapon} ${armour}`;
      return [name, () => citizen(faceOf(thing.id), pose, thing.look)];
    }
    case "creature":
      return [thing.kind, () => creature(thing.kind)];
    case "plot": {
      const colour = thing.id % scenery.HOUSE_COLOURS;
      return pose < 0
        ? ["plot", () => scenery.freePlot]
        : [`house ${pose} ${colour}`, () => scenery.house(pose, colour)];
    }
    case "resource": {
      const variety = thing.kind === "tree" ? Math.floor(scatter(thing.id, 0, 12) * scenery.VARIETIES) : 0;
      const region = land.region(areaOf(thing.tile));
      return [`${thing.kind} ${pose} ${variety} ${region}`, () => scenery.resource(thing.kind, pose, variety, region)];
    }
  }
}
