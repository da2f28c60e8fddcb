// The player's public mute list, the lists of others to which the player subscribes, and this browser's own mutes.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { some } from "../words.ts";
import { CitizenName, HandleOf } from "./names.tsx";
import { ActButton, OnceButton, Waiting, type Props } from "./parts.tsx";

const ROWS_A_PAGE = 20;

export function MuteLists({ game }: Props) {
  const { value: lists, trouble } = game.society.lists;
  if (!lists) return <Waiting trouble={trouble} />;
  const unlisted = game.saved.muted.filter((id) => !lists.muted.includes(id));
  return (
    <>
      <p class="quiet">
        A list hides what its citizens say, offer and write. It changes nothing in the world. In all, lists hide{" "}
        {some(lists.hidden.size, "citizen")} from you.
      </p>
      <h3>Lists that you subscribe to</h3>
      {lists.subscriptions.length === 0 && (
        <p class="quiet">None. Find somebody whom you trust, click their handle, and subscribe there.</p>
      )}
      <ul class="rows" aria-label="Subscriptions">
        {lists.subscriptions.map((citizen) => (
          <li key={citizen}>
            <div>
              <HandleOf game={game} id={citizen} />
            </div>
            <ActButton game={game} isPlain verb={{ type: "subscribe", citizen, is_on: false }}>
              Unsubscribe
            </ActButton>
          </li>
        ))}
      </ul>
      <MutedHere game={game} ids={unlisted}>
        {unlisted.length === 0 ? (
          <p class="quiet">Nobody who is not on your list.</p>
        ) : (
          <Publish game={game} citizens={unlisted} />
        )}
      </MutedHere>
      <h3>Your list</h3>
      <p class="quiet">It has {some(lists.muted.length, "citizen")}. Everybody can read it, and subscribe to it.</p>
      <Citizens game={game} label="Your mute list" ids={lists.muted}>
        {(id) => <Unlist game={game} id={id} />}
      </Citizens>
    </>
  );
}

export function MutedHere({ game, ids, children }: Props & { ids: number[]; children?: ComponentChildren }) {
  return (
    <>
      <h3>Muted in this browser</h3>
      {children}
      <Citizens game={game} label="Muted in this browser" ids={ids}>
        {(id) => (
          <button class="button plain" onClick={() => game.mark("muted", [id], false)}>
            Unmute
          </button>
        )}
      </Citizens>
    </>
  );
}

export function Publish({ game, citizens }: Props & { citizens: number[] }) {
  const isPending = () => game.deeds.own.some(({ verb, fate }) => verb.type === "mute" && verb.is_on && !fate);
  return (
    <OnceButton isPlain isPending={isPending} act={() => game.society.publish(citizens)}>
      {citizens.length === 1 ? "Put on my public mute list" : `Put all ${citizens.length} on my public mute list`}
    </OnceButton>
  );
}

/** Ends this browser's mute too, or the citizen would stay unheard. */
export function Unlist({ game, id }: Props & { id: number }) {
  const verb = { type: "mute" as const, citizens: [id], is_on: false };
  return (
    <OnceButton
      isPlain
      isPending={() => game.deeds.isPending(verb)}
      act={() => (game.mark("muted", [id], false), game.act(verb))}
    >
      Take off my list
    </OnceButton>
  );
}

function Citizens({
  game,
  label,
  ids,
  children,
}: Props & { label: string; ids: number[]; children(id: number): unknown }) {
  const [shown, setShown] = useState(ROWS_A_PAGE);
  return (
    <>
      <ul class="rows" aria-label={label}>
        {ids.slice(0, shown).map((id) => (
          <li key={id}>
            <div>
              <a class="link" href={`#citizen/${id}`}>
                <CitizenName game={game} id={id} />
              </a>
            </div>
            {children(id)}
          </li>
        ))}
      </ul>
      {ids.length > shown && (
        <button class="link" onClick={() => setShown(shown + ROWS_A_PAGE)}>
          Show more
        </button>
      )}
    </>
  );
}
