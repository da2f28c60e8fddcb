import { useLayoutEffect, useRef } from "preact/hooks";
import { areaOf, CREATURES, REGIONS, walkPosition, type Thing, type Tile } from "../../client/index.ts";
import { contextOf } from "../art/pen.ts";
import type { Game } from "../game.ts";
import { isWaystone } from "../map/chunks.ts";
import { nextStep, type Step } from "../quests.ts";
import type { Props } from "./parts.tsx";
import { chart } from "./travel.tsx";

/** Tiles to each side. The surroundings always reach a little further. */
const REACH = 28;
const SIDE = 2 * REACH + 1;
const TILE_PIXELS = 5;

/** Only what a player looks for: people, home, the beasts that take a group, and what the quest asks for. */
function dotOf(thing: Thing, game: Game, step?: Step): [colour: string, size: number] | undefined {
  if (thing.type === "citizen") return ["#ffffff", 1.4];
  if (thing.type === "plot" && thing.id === game.me!.plot) return ["#2f5fc0", 2.6];
  if (thing.type === "creature" && CREATURES[thing.kind].party > 1) return ["#d22f25", 3];
  return step?.thing?.(thing, game.now) ? ["#17262b99", 1.2] : undefined;
}

function draw(context: CanvasRenderingContext2D, game: Game, here: Tile): void {
  const first = { x: here.x - REACH, y: here.y - REACH };
  const dot = ({ x, y }: Tile, colour: string, size: number) => {
    context.fillStyle = colour;
    context.fillRect(x - first.x + (1 - size) / 2, y - first.y + (1 - size) / 2, size, size);
  };
  context.setTransform(TILE_PIXELS, 0, 0, TILE_PIXELS, 0, 0);
  context.imageSmoothingEnabled = false;
  context.drawImage(chart(game.land, first, SIDE), 0, 0);
  for (let y = first.y; y < first.y + SIDE; y++) {
    for (let x = first.x; x < first.x + SIDE; x++) if (isWaystone({ x, y })) dot({ x, y }, "#566078", 2.2);
  }
  const step = nextStep(game);
  for (const thing of game.things.values()) {
    const look = dotOf(thing, game, step);
    if (look) dot(game.land.position(thing, game.now), ...look);
  }
  dot(here, "#17262b", 3.4);
  dot(here, "#ffd75e", 2.2);
}

export function Minimap({ game }: Props) {
  const canvas = useRef<HTMLCanvasElement>(null);
  const here = walkPosition(game.me!.walk, game.now);
  useLayoutEffect(() => {
    if (!document.hidden) draw(contextOf(canvas.current!), game, here);
  }, [game.things]);
  const walk = ({ offsetX, offsetY }: MouseEvent) => {
    const tiles = (pixels: number) => Math.floor((SIDE * pixels) / canvas.current!.clientWidth) - REACH;
    game.errands.walkTo({ x: here.x + tiles(offsetX), y: here.y + tiles(offsetY) });
  };
  return (
    <figure class="card minimap">
      <canvas ref={canvas} aria-label="Minimap" width={SIDE * TILE_PIXELS} height={SIDE * TILE_PIXELS} onClick={walk} />
      <figcaption>
        <b>{REGIONS[game.land.region(areaOf(here))].title}</b>
        <span data-place>
          {here.x}, {here.y}
        </span>
      </figcaption>
    </figure>
  );
}
