// How a citizen is named. A handle is a green badge, which no name can imitate.

import { withoutTurns } from "../direction.ts";
import type { Named } from "../hearing.ts";
import { useLookup, type Props } from "./parts.tsx";

export const Handle = ({ handle }: { handle: string }) => <span class="handle">@{handle}</span>;

/** The handle, or else the name, with the citizen's number if the name could mislead. */
export function Who({ game, who }: Props & { who: Named }) {
  if (who.handle) return <Handle handle={who.handle} />;
  return (
    <>
      <bdi>{withoutTurns(who.name)}</bdi>
      {game.hearing.needsNumber(who) && <small title="Anybody can take any name, but not this number">#{who.id}</small>}
    </>
  );
}

/** For a citizen who is known to have a handle. */
export function HandleOf({ game, id }: Props & { id: number }) {
  const handle = game.society.handleOf(id);
  return handle ? <Handle handle={handle} /> : <>Citizen {id}</>;
}

/** Names are not unique, so the number is always shown too. */
export function CitizenName({ game, id }: Props & { id: number }) {
  const record = useLookup(`${id}`, null, () => game.checker.call("entity", id, 0)).found?.value;
  return record?.type === "citizen" ? (
    <>
      <bdi>{withoutTurns(record.name)}</bdi> ({record.handle && `@${record.handle}, `}citizen {id})
    </>
  ) : (
    <>citizen {id}</>
  );
}

export function Names({ game, citizens }: Props & { citizens: number[] }) {
  return (
    <>
      {citizens.map((id, place) => (
        <span key={id}>
          {place > 0 && ", "}
          <CitizenName game={game} id={id} />
        </span>
      ))}
    </>
  );
}
