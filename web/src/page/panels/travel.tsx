import { useMemo, useState } from "preact/hooks";
import { AREA_TILES, areaOf, type Area, type Land, type Tile } from "../../client/index.ts";
import { contextOf } from "../art/pen.ts";
import { ActButton, NumberField, type Props } from "./parts.tsx";

const AREAS_SHOWN = 7;
const COLOURS = { grass: 0x8dc662, road: 0xe2d3af, water: 0x55b3d0, boulder: 0x79a865 };

/** The ground from the tile `first` on, with one pixel for each tile. */
export function chart(land: Land, first: Tile, side: number): HTMLCanvasElement {
  const canvas = document.createElement("canvas");
  canvas.width = canvas.height = side;
  const pixels = new ImageData(side, side);
  const view = new DataView(pixels.data.buffer);
  for (let at = 0; at < side * side; at++) {
    const colour = COLOURS[land.terrain(first.x + (at % side), first.y + Math.floor(at / side))];
    view.setUint32(4 * at, (colour << 8) | 0xff);
  }
  contextOf(canvas).putImageData(pixels, 0, 0);
  return canvas;
}

export function Travel({ game }: Props) {
  const { areasPerSide } = game.land;
  const here = areaOf(game.me!.walk.to);
  const [chosen, choose] = useState(here);
  const side = Math.min(AREAS_SHOWN, areasPerSide);
  const start = (middle: number) => Math.min(areasPerSide - side, Math.max(0, middle - (side >> 1)));
  const first = { x: start(here.x), y: start(here.y) };
  const picture = useMemo(
    () => chart(game.land, { x: first.x * AREA_TILES, y: first.y * AREA_TILES }, side * AREA_TILES).toDataURL(),
    [first.x, first.y],
  );
  const areas = Array.from({ length: side * side }, (_, i) => ({
    x: first.x + (i % side),
    y: first.y + Math.floor(i / side),
  }));
  const is = (one: Area, other: Area) => one.x === other.x && one.y === other.y;
  const isOnMap = [chosen.x, chosen.y].every((value) => Number.isInteger(value) && value >= 0 && value < areasPerSide);
  return (
    <>
      <p class="quiet">
        The waystones take you to any of the {areasPerSide} × {areasPerSide} areas, at once and for free.
      </p>
      <div class="chart" style={{ backgroundImage: `url(${picture})`, "--side": side }}>
        {areas.map((area) => (
          <button aria-label={`Area ${area.x}, ${area.y}`} aria-pressed={is(area, chosen)} onClick={() => choose(area)}>
            {is(area, here) && <span>You</span>}
          </button>
        ))}
      </div>
      <div class="row" onClick={() => game.errands.stop()}>
        <NumberField label="East" value={chosen.x} set={(x) => choose({ ...chosen, x })} />
        <NumberField label="South" value={chosen.y} set={(y) => choose({ ...chosen, y })} />
        <ActButton game={game} verb={{ type: "travel", area: chosen }} disabled={!isOnMap}>
          Go there
        </ActButton>
      </div>
    </>
  );
}
