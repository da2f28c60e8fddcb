// Another citizen, chosen on the map or in the chat.

import { distance, ITEMS } from "../../client/index.ts";
import { withoutTurns } from "../direction.ts";
import { permanent } from "../links.ts";
import { NO_GEAR } from "../map/figure.ts";
import { watchLink } from "../spectating.ts";
import { Barter } from "./barter.tsx";
import { Portrait } from "./hud.tsx";
import { Handle, Who } from "./names.tsx";
import { Icon, type Props } from "./parts.tsx";
import { Acquaintance, Listing } from "./relations.tsx";

export function Person({ game }: Props) {
  const { id, name } = game.person!;
  const [seen, own] = [game.things.get(id), game.things.get(game.saved.citizen!)];
  const at = seen && game.land.position(seen, game.now);
  const tiles = at && own && distance(at, game.land.position(own, game.now));
  const look = seen?.type === "citizen" ? seen.look : NO_GEAR;
  const handle = (seen?.type === "citizen" && seen.handle) || game.person!.handle;
  const isMuted = game.saved.muted.includes(id);
  const isUnfolded = Boolean(game.saved.unfolded?.includes(id));
  return (
    <>
      <div class="person">
        <Portrait id={id} look={look} />
        <div>
          <span class="who">{handle ? <bdi>{withoutTurns(name)}</bdi> : <Who game={game} who={{ id, name }} />}</span>{" "}
          {handle && <Handle handle={handle} />}
          <br />
          <small>
            Citizen {id} · {tiles === undefined ? "out of sight" : tiles > 1 ? `${tiles} tiles away` : "beside you"}
            {seen && !handle && game.society.isOpen && " · has no handle"}
          </small>
        </div>
      </div>
      {Object.values(look).some(Boolean) && (
        <div>
          {Object.values(look).map(
            (good) =>
              good && (
                <span class="amount">
                  <Icon name={good} />
                  {ITEMS[good].title}
                </span>
              ),
          )}
        </div>
      )}
      {handle && <Acquaintance game={game} id={id} />}
      <Barter game={game} id={id} />
      <div class="row">
        <button class="button plain" disabled={!at} onClick={() => game.errands.walkTo(at!)}>
          Walk over
        </button>
        <button class="button plain" onClick={() => game.mark("muted", [id], !isMuted)}>
          {isMuted ? "Unmute" : "Mute"}
        </button>
        <a class="link" href={`#citizen/${id}`}>
          History
        </a>
        <a class="link" href={permanent(game, watchLink(id))} target="_blank">
          Watch
        </a>
      </div>
      <label class="quiet">
        <input type="checkbox" checked={isUnfolded} onChange={() => game.mark("unfolded", [id], !isUnfolded)} /> Never
        fold their lines in a flood
      </label>
      {isMuted && <p class="quiet">This browser hides what they say and offer. They are not told.</p>}
      <Listing game={game} id={id} hasHandle={Boolean(handle)} />
    </>
  );
}
