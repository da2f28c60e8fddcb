// The mailbox, and the letters to and from one citizen.

import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { liveKey } from "../../client/index.ts";
import { withoutTurns } from "../direction.ts";
import type { Game } from "../game.ts";
import { isOwn, type Copy } from "../letters.ts";
import { duration, plainText } from "../words.ts";
import { HandleOf } from "./names.tsx";
import { OnceButton, useLookup, Waiting, type Props } from "./parts.tsx";

const STRANGERS_SHOWN = 20;
/** A letter's room depends on its recipient's keys, which are looked up anew so often. */
const RECIPIENT_TICKS = 50;

const STATES: Partial<Record<Copy["state"], string>> = { sending: "not confirmed yet", undelivered: "not delivered" };

export const unreadCount = ({ letters }: Game): number => letters.all.filter(({ state }) => state === "unread").length;

const ageOf = (game: Game, { tick }: Copy) => {
  const ms = (game.now - tick) * game.record.tick_ms;
  return ms < 120_000 ? "just now" : `${duration(ms)} ago`;
};

function GuestNote({ game }: Props) {
  if (liveKey(game.me!, game.publicKey!)?.owner) return null;
  return <p class="quiet">This device has a second key, which can write letters but not read yours.</p>;
}

export function Mailbox({ game }: Props) {
  const { mail } = game.society;
  const { all } = game.letters;
  const peers = [...new Set(all.map(({ peer }) => peer).reverse())];
  const isKnown = (id: number) => game.society.isFriend(id) || all.some((copy) => copy.peer === id && isOwn(copy));
  const strangers = peers.filter((id) => !isKnown(id));
  const [shown, setShown] = useState(STRANGERS_SHOWN);
  const rowOf = (id: number) => {
    const unread = all.filter(({ peer, state }) => peer === id && state === "unread").length;
    return (
      <button key={id} onClick={() => game.showLetters(id)}>
        <HandleOf game={game} id={id} />
        {unread > 0 ? (
          <b>{unread} new</b>
        ) : (
          <small>
            {ageOf(
              game,
              all.findLast(({ peer }) => peer === id)!,
            )}
          </small>
        )}
      </button>
    );
  };
  return (
    <>
      <GuestNote game={game} />
      {(!mail.value || mail.trouble) && <Waiting trouble={mail.trouble} />}
      {mail.value && peers.length === 0 && <p class="quiet">No letters yet. Choose Write beside a friend.</p>}
      <div class="entries">{peers.filter(isKnown).map(rowOf)}</div>
      {strangers.length > 0 && (
        <>
          <h3>From strangers</h3>
          <div class="entries">{strangers.slice(0, shown).map(rowOf)}</div>
          {strangers.length > shown && (
            <button class="link" onClick={() => setShown(Infinity)}>
              Show all
            </button>
          )}
          <button class="link" onClick={() => strangers.forEach((id) => game.letters.markRead(id))}>
            Mark these as read
          </button>
        </>
      )}
    </>
  );
}

export function Correspondence({ game }: Props) {
  const { letters, correspondent: id } = game;
  const thread = letters.all.filter(({ peer }) => peer === id);
  const list = useRef<HTMLOListElement>(null);
  useLayoutEffect(() => void (list.current!.scrollTop = list.current!.scrollHeight), [thread.length]);
  useEffect(() => void (document.hidden || game.hearing.isMuted(id) || letters.markRead(id)));
  const round = Math.floor(game.now / RECIPIENT_TICKS);
  const { found, trouble } = useLookup(`${id}`, round, () => game.checker.call("member", id, game.now));
  const to = found?.value;
  return (
    <>
      <p class="pages">
        <button disabled={!to} onClick={() => game.showPerson({ id, handle: to!.handle, name: to!.record.name })}>
          <HandleOf game={game} id={id} />
        </button>
        <button class="link" onClick={() => game.show("friends")}>
          Back to Friends
        </button>
      </p>
      <ol class="thread" aria-label="Letters" ref={list}>
        {thread.map((copy) => (
          <li key={copy.id} class={isOwn(copy) ? `own ${copy.state}` : ""}>
            {copy.text === null ? (
              <i>No key in this browser opens this letter.</i>
            ) : (
              <bdi>{withoutTurns(copy.text)}</bdi>
            )}
            <small>{STATES[copy.state] ?? ageOf(game, copy)}</small>
          </li>
        ))}
      </ol>
      {game.hearing.isMuted(id) && <p class="quiet">This citizen is muted, so their letters are hidden.</p>}
      <GuestNote game={game} />
      <Composer game={game} bytesMax={to?.letterBytesMax} />
      {trouble && <Waiting trouble={trouble} />}
      <p class="quiet">Only its recipient can read a letter. Everybody can see that you wrote, when, and how much.</p>
    </>
  );
}

function Composer({ game, bytesMax = Infinity }: Props & { bytesMax?: number }) {
  const { letters, correspondent: id } = game;
  const [refusal, setRefusal] = useState<string>();
  const draft = letters.drafts.get(id) ?? "";
  const text = draft.split("\n").map(plainText).join("\n").trim();
  const bytes = new TextEncoder().encode(text).length;
  const send = () => {
    setRefusal(undefined);
    letters.send(id, text).catch((error: Error) => setRefusal(error.message));
  };
  return (
    <>
      <textarea
        aria-label="Your letter"
        aria-invalid={bytes > bytesMax}
        rows={3}
        value={draft}
        onInput={(event) => (letters.drafts.set(id, event.currentTarget.value), game.changed())}
      />
      <p class="pages">
        <small class={bytes > bytesMax ? "error" : ""}>{bytesMax < Infinity && `${bytes} of ${bytesMax} bytes`}</small>
        <OnceButton disabled={!text || bytes > bytesMax} isPending={() => letters.sending.has(id)} act={send}>
          Send
        </OnceButton>
      </p>
      {refusal && (
        <p class="error" role="alert">
          {refusal}
        </p>
      )}
    </>
  );
}
