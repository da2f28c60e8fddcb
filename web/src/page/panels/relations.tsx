// What the player can do about one citizen with friends, letters and mute lists.

import { some } from "../words.ts";
import { VisitButton } from "./friends.tsx";
import { Publish, Unlist } from "./mute-lists.tsx";
import { ActButton, useLookup, type Props } from "./parts.tsx";

export function Acquaintance({ game, id }: Props & { id: number }) {
  const isFriend = game.society.isFriend(id);
  return (
    <div class="row wrapping">
      <VisitButton game={game} id={id} />
      {game.me!.handle ? (
        <>
          <button class="button plain" onClick={() => game.showLetters(id)}>
            Write
          </button>
          <ActButton game={game} isPlain={isFriend} verb={{ type: "befriend", citizen: id, is_on: !isFriend }}>
            {isFriend ? "Remove friend" : "Add friend"}
          </ActButton>
        </>
      ) : (
        <button class="link" onClick={() => game.show("friends")}>
          Choose a handle to write or add friends
        </button>
      )}
    </div>
  );
}

export function Listing({ game, id, hasHandle }: Props & { id: number; hasHandle: boolean }) {
  const own = game.society.lists.value;
  const { found: theirs } = useLookup(`${id} ${hasHandle}`, null, async () =>
    hasHandle ? game.checker.call("lists", id, game.now) : undefined,
  );
  if (!own) return null;
  const [isOnOwn, isSubscribed] = [own.muted.includes(id), own.subscriptions.includes(id)];
  return (
    <>
      {isOnOwn ? <Unlist game={game} id={id} /> : <Publish game={game} citizens={[id]} />}
      {!isOnOwn && own.hidden.has(id) && (
        <p class="quiet">A list that you subscribe to hides what they say. Such lists hide none of your friends.</p>
      )}
      {theirs && (
        <ActButton game={game} isPlain verb={{ type: "subscribe", citizen: id, is_on: !isSubscribed }}>
          {isSubscribed
            ? "Unsubscribe from their list"
            : `Subscribe to their list of ${some(theirs.muted.length, "mute")}`}
        </ActButton>
      )}
    </>
  );
}
