// Choosing a handle, finding one, and the list of friends.

import { useState } from "preact/hooks";
import { HANDLE_RULE, liveKey, refusalOf, toHandle, type Member } from "../../client/index.ts";
import type { Game } from "../game.ts";
import { invitationLink } from "../invitation.ts";
import { duration } from "../words.ts";
import { Mailbox, unreadCount } from "./letters.tsx";
import { MutedHere, MuteLists } from "./mute-lists.tsx";
import { Handle } from "./names.tsx";
import { ActButton, OnceButton, ProvedAt, useLookup, Waiting, type Props } from "./parts.tsx";
import { Copy, QrCode } from "./share.tsx";
import "../style/friends.css";

const TABS = { Friends: FriendList, Letters: Mailbox, "Mute lists": MuteLists };

export const personOf = ({ id, handle, record }: Member) => ({ id, handle, name: record.name });

export const presenceInWords = (game: Game, { isAbout, actedAt }: Member): string =>
  isAbout ? "about now" : `last seen ${duration((game.now - actedAt) * game.record.tick_ms)} ago`;

export function Friends({ game }: Props) {
  const unread = unreadCount(game);
  const [tab, setTab] = useState<keyof typeof TABS>(unread > 0 ? "Letters" : "Friends");
  const Tab = TABS[tab];
  if (!game.me!.handle) {
    return (
      <>
        <Claim game={game} />
        <Find game={game} />
        {game.saved.muted.length > 0 && <MutedHere game={game} ids={game.saved.muted} />}
      </>
    );
  }
  return (
    <>
      <div class="tabs" role="tablist">
        {(Object.keys(TABS) as (keyof typeof TABS)[]).map((name) => (
          <button role="tab" aria-selected={name === tab} onClick={() => setTab(name)}>
            {name}
            {name === "Letters" && unread > 0 && ` (${unread})`}
          </button>
        ))}
      </div>
      <Tab game={game} />
    </>
  );
}

const HandleInput = ({ label, text, set }: { label: string; text: string; set(text: string): void }) => (
  <input
    aria-label={label}
    placeholder="@handle"
    autocapitalize="none"
    autocomplete="off"
    spellcheck={false}
    value={text}
    onInput={(event) => set(event.currentTarget.value)}
  />
);

/** A handle cannot be changed, so the field and the button that takes it are two steps. */
function Claim({ game }: Props) {
  const [text, setText] = useState("");
  const [asked, setAsked] = useState<string>();
  const [refusal, setRefusal] = useState<string | null>(null);
  const handle = toHandle(text);
  const isAsked = asked === text;
  const { found: isFree, trouble } = useLookup(`${isAsked && handle}`, null, async () =>
    isAsked && handle ? game.checker.call("isFree", handle, game.now) : undefined,
  );
  const verb = { type: "claim_handle", handle: handle ?? "" } as const;
  const claim = async () => setRefusal(refusalOf(verb, await game.act(verb)));
  if (!liveKey(game.me!, game.publicKey!)?.owner)
    return <p>You have no handle yet. Choose one on the device that has your owner's key.</p>;
  return (
    <>
      <h3>Choose a handle</h3>
      <p class="quiet">
        Anybody can take your name, but nobody can take your handle or one that looks like it. You need one for friends,
        letters and mute lists.
      </p>
      <form class="row" onSubmit={(event) => (event.preventDefault(), setAsked(text), setRefusal(null))}>
        <HandleInput label="Your handle" text={text} set={setText} />
        <button class="button plain">Check</button>
      </form>
      {!isAsked ? null : !handle ? (
        <p class="error">{HANDLE_RULE}</p>
      ) : isFree === undefined ? (
        <Waiting trouble={trouble} />
      ) : !isFree || refusal ? (
        <p class="error">{refusal ?? "That handle is taken, or looks like one that is."}</p>
      ) : (
        <OnceButton isPending={() => game.deeds.isPending(verb)} act={claim}>
          Be @{handle} for good
        </OnceButton>
      )}
    </>
  );
}

function Find({ game }: Props) {
  const [text, setText] = useState("");
  const [asked, setAsked] = useState({ text: "", round: 0 });
  const handle = toHandle(asked.text);
  const { found, trouble } = useLookup(`${handle}`, asked.round, async () =>
    handle ? game.checker.call("find", handle, game.now) : undefined,
  );
  return (
    <>
      <h3>Find somebody</h3>
      <form class="row" onSubmit={(event) => (event.preventDefault(), setAsked({ text, round: asked.round + 1 }))}>
        <HandleInput label="Handle to find" text={text} set={setText} />
        <button class="button">Find</button>
      </form>
      {!asked.text ? null : !handle ? (
        <p class="error">{HANDLE_RULE}</p>
      ) : !found ? (
        <Waiting trouble={trouble} />
      ) : (
        <div role="group" aria-label="Found">
          {found.value ? (
            <ul class="rows quoted">
              <MemberRow game={game} member={found.value} />
            </ul>
          ) : (
            <p>Nobody has the handle @{handle}.</p>
          )}
          <ProvedAt certified={found.certified} />
        </div>
      )}
    </>
  );
}

function MemberRow({ game, member }: Props & { member: Member }) {
  const { id, handle, isAbout } = member;
  const mayAct = game.me!.handle && id !== game.saved.citizen;
  return (
    <li aria-label={`@${handle}`}>
      <div>
        <button onClick={() => game.showPerson(personOf(member))}>
          <Handle handle={handle} />
        </button>
        <br />
        <small class={isAbout ? "about" : ""}>{presenceInWords(game, member)}</small>
      </div>
      {id !== game.saved.citizen && <VisitButton game={game} id={id} />}
      {mayAct && !game.society.isFriend(id) && (
        <ActButton game={game} verb={{ type: "befriend", citizen: id, is_on: true }}>
          Add friend
        </ActButton>
      )}
      {mayAct && game.society.isFriend(id) && (
        <button class="button" onClick={() => game.showLetters(id)}>
          Write
        </button>
      )}
    </li>
  );
}

export const VisitButton = ({ game, id }: Props & { id: number }) => (
  <OnceButton
    isPlain
    isPending={() => game.deeds.isPending({ type: "visit", citizen: id })}
    act={() => game.society.visit(id)}
  >
    Go to
  </OnceButton>
);

function FriendList({ game }: Props) {
  const [isScanned, setScanned] = useState(false);
  const { value: friends, trouble } = game.society.friends;
  const link = invitationLink(game, game.me!.handle!);
  const byPresence = (one: Member, other: Member) =>
    Number(other.isAbout) - Number(one.isAbout) || one.handle.localeCompare(other.handle);
  return (
    <>
      <p>
        You are <Handle handle={game.me!.handle!} />
      </p>
      <Find game={game} />
      <h3>Your friends</h3>
      {(!friends || trouble) && <Waiting trouble={trouble} />}
      {friends?.length === 0 && <p class="quiet">None yet. Everybody can see whom you add.</p>}
      <ul class="rows quoted" aria-label="Your friends">
        {friends?.toSorted(byPresence).map((friend) => (
          <MemberRow game={game} member={friend} key={friend.id} />
        ))}
      </ul>
      <h3>Invite somebody</h3>
      <p class="quiet">A newcomer who opens your link starts beside you. The link holds no secret.</p>
      <div class="row">
        <Copy label="Copy invitation" text={link} />
        <button class="button plain" onClick={() => setScanned(!isScanned)}>
          {isScanned ? "Hide QR code" : "Show QR code"}
        </button>
      </div>
      {isScanned && <QrCode link={link} />}
    </>
  );
}
