import { useMemo, useState } from "preact/hooks";
import { AREA_TILES, areaOf, type Area, type Land } from "../../client/index.ts";
import { contextOf } from "../art/pen.ts";
import { ActButton, NumberField, type Props } from "./parts.tsx";

const AREAS_SHOWN = 7;
const COLOURS = { grass: "#8dc662", road: "#e2d3af", water: "#55b3d0", boulder: "#79a865" };

function chart(land: Land, first: Area, side: number): string {
  const canvas = document.createElement("canvas");
  canvas.width = canvas.height = side * AREA_TILES;
  const context = contextOf(canvas);
  for (let y = 0; y < canvas.height; y++) {
    for (let x = 0; x < canvas.width; x++) {
      context.fillStyle = COLOURS[land.terrain(first.x * AREA_TILES + x, first.y * AREA_TILES + y)];
      context.fillRect(x, y, 1, 1);
    }
  }
  return canvas.toDataURL();
}

export function Travel({ game }: Props) {
  const { areasPerSide } = game.land;
  const here = areaOf(game.me!.walk.to);
  const [chosen, choose] = useState(here);
  const side = Math.min(AREAS_SHOWN, areasPerSide);
  const start = (middle: number) => Math.min(areasPerSide - side, Math.max(0, middle - (side >> 1)));
  const first = { x: start(here.x), y: start(here.y) };
  const picture = useMemo(() => chart(game.land, first, side), [first.x, first.y]);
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
