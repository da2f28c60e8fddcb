// What a spectator has in place of the welcome screen.

import { areaOf } from "../../client/rules/land.ts";
import { permanent } from "../links.ts";
import { watchLink } from "../spectating.ts";
import { Who } from "./names.tsx";
import type { Props } from "./parts.tsx";

export function Spectator({ game }: Props) {
  const { citizen, spot, trouble } = game.spectating!;
  const area = spot && areaOf(spot);
  const isHidden = citizen?.who && game.tick?.things && !game.things.has(citizen.id);
  return (
    <aside class="card guide" aria-label="Watching">
      <header>
        <h3>
          Watching{" "}
          {citizen?.who ? <Who game={game} who={citizen.who} /> : citizen ? `citizen ${citizen.id}` : "a place"}
          {area && ` in area ${area.x}, ${area.y}`}
        </h3>
      </header>
      {trouble && <p class="error">{trouble}</p>}
      {isHidden && <p>They are out of sight: resting, travelling, or hidden in a throng.</p>}
      <p class="quiet">Click a citizen to follow them, or the ground to look there.</p>
      <div class="row">
        <button class="button" onClick={() => (location.hash = "")}>
          Play
        </button>
        {area && (
          <a class="link" href={permanent(game, watchLink(citizen?.id ?? area))}>
            Link to this
          </a>
        )}
      </div>
    </aside>
  );
}
