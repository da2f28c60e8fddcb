import { useMemo, useState } from "preact/hooks";
import { AREA_TILES, areaOf, CREATURES, distance, namesOf, REGIONS, RESOURCES } from "../../client/index.ts";
import type { Area, Land, Region, Terrain, Tile } from "../../client/index.ts";
import { contextOf, shade } from "../art/pen.ts";
import { paletteOf, regionAt } from "../art/regions.ts";
import { pluralOf } from "../words.ts";
import { NumberField, Refusal, useNumber } from "./fields.tsx";
import { ActButton, type Props } from "./parts.tsx";

const AREAS_SHOWN = 7;

function coloursOf(region: Region): Record<Terrain, number> {
  const { ground, paving, water } = paletteOf(region);
  const number = (colour: string) => (parseInt(colour.slice(1), 16) << 8) | 0xff;
  return { grass: number(ground), road: number(paving), water: number(water), boulder: number(shade(ground, -0.14)) };
}
const COLOURS = new Map(namesOf(REGIONS).map((region) => [region, coloursOf(region)]));

/** The ground from the tile `first` on, with one pixel for each tile. */
export function chart(land: Land, first: Tile, side: number): HTMLCanvasElement {
  const canvas = document.createElement("canvas");
  canvas.width = canvas.height = side;
  const pixels = new ImageData(side, side);
  const view = new DataView(pixels.data.buffer);
  for (let at = 0; at < side * side; at++) {
    const [x, y] = [first.x + (at % side), first.y + Math.floor(at / side)];
    view.setUint32(4 * at, COLOURS.get(regionAt(land, x, y))![land.terrain(x, y)]);
  }
  contextOf(canvas).putImageData(pixels, 0, 0);
  return canvas;
}

function nearestIn(land: Land, region: Region, here: Area): Area | undefined {
  const side = land.areasPerSide;
  const away = (area: Area) => distance(area, here) + (Math.abs(area.x - here.x) + Math.abs(area.y - here.y)) / 1024;
  return Array.from({ length: side * side }, (_, at) => ({ x: at % side, y: Math.floor(at / side) }))
    .filter((area) => land.region(area) === region)
    .sort((one, other) => away(one) - away(other))[0];
}

function About({ region }: { region: Region }) {
  const { title, resources, prizes, creatures, lair } = REGIONS[region];
  const beasts = [...new Set([...creatures, ...(lair ? [lair] : [])])].map((kind) => CREATURES[kind]);
  return (
    <p class="quiet">
      <b>{title}</b> has{" "}
      {[...new Set([...prizes, ...resources])].map((kind) => pluralOf(RESOURCES[kind].gives)).join(", ")}. Creatures:{" "}
      {beasts.map(({ title, level }) => `${title.toLowerCase()} (level ${level})`).join(", ")}.
    </p>
  );
}

export function Travel({ game }: Props) {
  const { areasPerSide } = game.land;
  const here = areaOf(game.me!.walk.to);
  const [east, south] = [useNumber(here.x, 0, areasPerSide - 1), useNumber(here.y, 0, areasPerSide - 1)];
  const chosen = east.value === null || south.value === null ? null : { x: east.value, y: south.value };
  const choose = ({ x, y }: Area) => (east.set(`${x}`), south.set(`${y}`));
  const [centre, setCentre] = useState(here);
  const side = Math.min(AREAS_SHOWN, areasPerSide);
  const start = (middle: number) => Math.min(areasPerSide - side, Math.max(0, middle - (side >> 1)));
  const first = { x: start(centre.x), y: start(centre.y) };
  const picture = useMemo(
    () => chart(game.land, { x: first.x * AREA_TILES, y: first.y * AREA_TILES }, side * AREA_TILES).toDataURL(),
    [first.x, first.y],
  );
  const areas = Array.from({ length: side * side }, (_, i) => ({
    x: first.x + (i % side),
    y: first.y + Math.floor(i / side),
  }));
  const is = (one: Area, other: Area | null) => one.x === other?.x && one.y === other.y;
  return (
    <>
      <p class="quiet">
        The waystones take you to any of the {areasPerSide} × {areasPerSide} areas, at once and for free.
      </p>
      <div class="regions">
        {namesOf(REGIONS).map((region) => (
          <button
            style={{ background: shade(paletteOf(region).ground, -0.35) }}
            aria-pressed={chosen !== null && region === game.land.region(chosen)}
            onClick={() => {
              const area = nearestIn(game.land, region, here);
              if (!area) return;
              choose(area);
              setCentre(area);
            }}
          >
            {REGIONS[region].title}
          </button>
        ))}
      </div>
      <div class="chart" style={{ backgroundImage: `url(${picture})`, "--side": side }}>
        {areas.map((area) => (
          <button aria-label={`Area ${area.x}, ${area.y}`} aria-pressed={is(area, chosen)} onClick={() => choose(area)}>
            {is(area, here) && <span>You</span>}
          </button>
        ))}
      </div>
      {chosen && <About region={game.land.region(chosen)} />}
      <div class="row" onClick={() => game.errands.stop()}>
        <NumberField label="East" draft={east} />
        <NumberField label="South" draft={south} />
        <ActButton game={game} verb={{ type: "travel", area: chosen ?? here }} disabled={!chosen}>
          Go there
        </ActButton>
      </div>
      <Refusal of="place to the east" draft={east} />
      <Refusal of="place to the south" draft={south} />
    </>
  );
}
