import type { FunctionComponent } from "preact";
import { useEffect, useReducer, useState } from "preact/hooks";
import { quorumOf } from "../../client/protocol/seats.ts";
import { isValidText, NAME_BYTES_MAX, readRequest } from "../../client/index.ts";
import type { IconName } from "../art/icons.ts";
import type { Panel } from "../game.ts";
import { useLinks } from "../links.ts";
import { nextStep } from "../quests.ts";
import { watchLink } from "../spectating.ts";
import { plainText } from "../words.ts";
import { Offers } from "./barter.tsx";
import { Chat } from "./chat.tsx";
import { Explorer } from "./explorer.tsx";
import { Folded } from "./folded.tsx";
import { Friends } from "./friends.tsx";
import { Bag, Bank, Build, Craft } from "./goods.tsx";
import { Guardians } from "./guardians.tsx";
import { Deeds, Guide, Notices, Purse, Sight, Tip } from "./hud.tsx";
import { Keys, SignIn } from "./keys.tsx";
import { Correspondence, unreadCount } from "./letters.tsx";
import { Market, OrderCount } from "./market.tsx";
import { Minimap } from "./minimap.tsx";
import { Handle } from "./names.tsx";
import { Icon, type Props } from "./parts.tsx";
import { Person } from "./person.tsx";
import { Skills } from "./skills.tsx";
import { Spectator } from "./spectator.tsx";
import { Travel } from "./travel.tsx";
import { Alerts, TickBar, Witnesses } from "./witnesses.tsx";

const PANELS: Record<Panel, { label: string; Body: FunctionComponent<Props>; isPublic?: boolean }> = {
  bag: { label: "Bag", Body: Bag },
  skills: { label: "Skills", Body: Skills },
  craft: { label: "Craft", Body: Craft },
  market: { label: "Market", Body: Market },
  bank: { label: "Bank", Body: Bank },
  build: { label: "Build", Body: Build },
  travel: { label: "Travel", Body: Travel },
  proofs: { label: "Proofs", Body: Explorer, isPublic: true },
  person: { label: "Citizen", Body: Person },
  folded: { label: "Folded lines", Body: Folded },
  friends: { label: "Friends", Body: Friends },
  letters: { label: "Letters", Body: Correspondence },
  keys: { label: "Keys", Body: Keys },
  guardians: { label: "Guardians", Body: Guardians },
  witnesses: { label: "Witnesses", Body: Witnesses, isPublic: true },
};
const DOCK = [
  "bag",
  "craft",
  "skills",
  "market",
  "bank",
  "build",
  "travel",
  "friends",
  "proofs",
  "keys",
] satisfies (Panel & IconName)[];

export function App({ game }: Props) {
  const [, redraw] = useReducer<number, undefined>((count) => count + 1, 0);
  useEffect(() => {
    redraw(undefined);
    addEventListener("keydown", (event) => event.key === "Escape" && game.show(null));
    // A button that kept the focus after a click would take the Enter that is meant for the chat.
    addEventListener("click", ({ detail }) => {
      const focused = document.activeElement as HTMLElement | null;
      if (detail > 0 && focused?.matches("button, a, summary")) focused.blur();
    });
    return game.on("change", redraw);
  }, []);
  useLinks(game);

  const isOutside = (game.phase === "welcome" || game.phase === "joining") && !game.spectating;
  const isAllowed = game.me || (game.panel === "keys" && game.isSignedIn);
  const panel = game.panel && (isAllowed || PANELS[game.panel].isPublic) ? PANELS[game.panel] : null;
  return (
    <div class={`app ${game.health} ${panel ? "has-panel" : ""}`}>
      <TickBar game={game} />
      <div class="stage">
        <div class="corner">
          <Alerts game={game} />
          {game.isSignedIn && !game.me && <Absent game={game} />}
          {game.me && <Purse game={game} />}
          {game.me && <Offers game={game} />}
          {game.spectating && <Spectator game={game} />}
          {(game.me || game.spectating) && <Sight game={game} />}
          {game.me && <Guide game={game} />}
          {game.me && <Tip game={game} />}
        </div>
        {game.me && <Minimap game={game} />}
        {game.me && <Notices game={game} />}
        {game.me && <Chat game={game} />}
        {game.isSignedIn && !game.hasEnded && <Deeds game={game} />}
        {game.me && <Dock game={game} />}
        {isOutside && !game.hasEnded && game.panel !== "proofs" && <Welcome game={game} />}
        {panel && (
          <section
            class="card panel"
            aria-label={panel.label}
            key={`${game.panel} ${game.person?.id} ${game.saved.citizen}`}
          >
            <header>
              <h2>{panel.label}</h2>
              {game.panel === "market" && <OrderCount game={game} />}
              <button class="close" aria-label="Close" onClick={() => game.show(null)}>
                ×
              </button>
            </header>
            <div class="body">
              <panel.Body game={game} />
            </div>
          </section>
        )}
      </div>
    </div>
  );
}

/** In place of the citizen while no tick shows it, so that its keys stay within reach. */
function Absent({ game }: Props) {
  return (
    <aside class="card absent">
      <span>
        Citizen {game.saved.citizen} {game.hasEnded ? "is signed in." : "is waiting for the next tick."}
      </span>
      <button class="button" onClick={() => game.show("keys")}>
        Keys and log out
      </button>
    </aside>
  );
}

function Dock({ game }: Props) {
  const [lit, unread] = [nextStep(game)?.panel, unreadCount(game)];
  return (
    <nav class="dock">
      {DOCK.filter((name) => name !== "friends" || game.society.isOpen).map((name) => (
        <button
          class={name === lit && name !== game.panel ? "lit" : ""}
          aria-pressed={name === game.panel}
          onClick={() => game.show(name === game.panel ? null : name)}
        >
          <Icon name={name} />
          {PANELS[name].label}
          {name === "friends" && unread > 0 && (
            <span class="unread" aria-hidden title="Unread letters">
              {unread}
            </span>
          )}
        </button>
      ))}
    </nav>
  );
}

function Welcome({ game }: Props) {
  const [name, setName] = useState("");
  const [hasAsked, setBack] = useState(game.formerCitizens.length + game.guardianship.requests.length > 0);
  const isAskedToApprove = readRequest(location.hash) !== null;
  const isBack = hasAsked || isAskedToApprove || Boolean(game.offeredCode);
  const [witnesses, quorum] = [game.cardsAt(), quorumOf(game.cardsAt())];
  const isValid = isValidText(plainText(name), NAME_BYTES_MAX);
  const isJoining = game.phase === "joining";
  const enter = (event: Event) => {
    event.preventDefault();
    if (isValid && !isJoining) void game.join(plainText(name));
  };
  return (
    <div class="card welcome">
      <h1>Hollowmere</h1>
      <p class="motto">A shared world with no referee</p>
      <p>
        {witnesses.length} witnesses each work out every moment of it. A moment counts once {quorum} of them have signed
        it, and your browser checks that.
      </p>
      {isAskedToApprove && (
        <p>
          <b>This link asks a guardian to approve a friend's new key.</b> Sign in below, or open it where you play.
        </p>
      )}
      {game.invitation.host && (
        <p>
          You are invited to start beside <Handle handle={game.invitation.host.handle} />
        </p>
      )}
      <form class="row" onSubmit={enter}>
        <input
          aria-label="Your name"
          placeholder="Your name"
          autofocus
          value={name}
          onInput={(event) => setName(event.currentTarget.value)}
        />
        <button class={isJoining ? "button pending" : "button"} disabled={!isValid}>
          {isJoining ? "Pending…" : "Enter"}
        </button>
      </form>
      {plainText(name) && !isValid && (
        <p class="error">
          That name is too long: it may have {NAME_BYTES_MAX} bytes, and many letters take two or more.
        </p>
      )}
      <p class="quiet">
        No account and no wallet: a key is made here, and stays here.{" "}
        {!isBack && (
          <button class="link" onClick={() => setBack(true)}>
            I have played before
          </button>
        )}
      </p>
      {isBack && <SignIn game={game} key={game.offeredCode} />}
      <button class="link" onClick={() => game.show("proofs")}>
        Or look back at what has happened
      </button>{" "}
      <a class="link" href={watchLink(game.land.middle)}>
        Or just watch
      </a>
    </div>
  );
}

export function Notice({ text, isFailure }: { text: string; isFailure?: boolean }) {
  return (
    <div class="card welcome" role={isFailure ? "alert" : "status"}>
      <h1>Hollowmere</h1>
      <p class={isFailure ? "error" : "motto"}>{text}</p>
      {isFailure && (
        <button class="button" onClick={() => location.reload()}>
          Try again
        </button>
      )}
    </div>
  );
}
