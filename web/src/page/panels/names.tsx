// How a citizen is named. A handle is a green badge, which no name can imitate.

import type { Named } from "../hearing.ts";
import type { Props } from "./parts.tsx";

export const Handle = ({ handle }: { handle: string }) => <span class="handle">@{handle}</span>;

export const Who = ({ who }: { who: Named }) => (who.handle ? <Handle handle={who.handle} /> : <bdi>{who.name}</bdi>);

/** For a citizen who is known to have a handle. */
export function HandleOf({ game, id }: Props & { id: number }) {
  const handle = game.society.handleOf(id);
  return handle ? <Handle handle={handle} /> : <>Citizen {id}</>;
}
