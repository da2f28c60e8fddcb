// How a citizen is named. A handle is a green badge, which no name can imitate.

import type { Named } from "../hearing.ts";
import type { Props } from "./parts.tsx";

export const Handle = ({ handle }: { handle: string }) => <span class="handle">@{handle}</span>;

/** The handle, or else the name, with the citizen's number if the name could mislead. */
export function Who({ game, who }: Props & { who: Named }) {
  if (who.handle) return <Handle handle={who.handle} />;
  return (
    <>
      <bdi>{who.name}</bdi>
      {game.hearing.needsNumber(who) && <small title="Anybody can take any name, but not this number">#{who.id}</small>}
    </>
  );
}

/** For a citizen who is known to have a handle. */
export function HandleOf({ game, id }: Props & { id: number }) {
  const handle = game.society.handleOf(id);
  return handle ? <Handle handle={handle} /> : <>Citizen {id}</>;
}
