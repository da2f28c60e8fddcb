// The player's keys: keeping a copy, signing in with one, lending, replacing and logging out.
//
// A key leaves this page only when the player saves, copies or follows something here. The page answers no message from
// another origin, so there is nothing that one could ask for.

import { useRef, useState } from "preact/hooks";
import type { Hex } from "../../client/index.ts";
import type { Need } from "../custody.ts";
import type { Game } from "../game.ts";
import { short } from "../words.ts";
import { GuardiansSection } from "./guardians.tsx";
import { ActButton, download, OnceButton, type Props } from "./parts.tsx";
import { PasskeySection, PasskeySignIn } from "./passkeys.tsx";
import { AskGuardians } from "./recovery.tsx";
import { Copy, QrCode } from "./share.tsx";

const SECRET = /^[0-9a-f]{64}$/;
const CODE = /^(\d{1,8})-([0-9a-f]{64})(?:-(\d{1,16}))?$/;

const PASSKEY_ENDS =
  "You signed in with a passkey, and replacing its key ends that passkey. " +
  "Only this browser will have the new key, until you save it or add a new passkey. Replace it?";
const NEEDS: Record<Need, string> = {
  own: "Save the key first.",
  claim: "Finish your request to your guardians first, or give it up.",
  open: "Save a key file first: some of your letters may open with no key but this browser's.",
};

interface Pair {
  secret: Hex;
  public: Hex;
}

const codeOf = (game: Game, key: Pair) =>
  [game.saved.citizen, key.secret, game.safeUntilFor(key.public)].filter((part) => part !== undefined).join("-");

/** In the form that the command line takes with `--as`. */
function saveKeyFile(game: Game, { secret, public: key }: Pair, past: Pair[] = []): void {
  const { citizen } = game.saved;
  download(`citizen-${citizen}${key === game.publicKey ? "" : `-${key.slice(0, 8)}`}.json`, {
    citizen,
    secret,
    safe_until: game.safeUntilFor(key),
    past_keys: past.length > 0 ? past.map((it) => it.secret) : undefined,
    gateways: game.gateways,
    founding: game.record,
  });
}

/** With the earlier keys, which no second key's file has. */
export function backUp(game: Game, key = game.keys.keyToSave): void {
  if (!key) return game.changed();
  const past = game.keys.pastKeys.filter((it) => it.public !== key.public);
  saveKeyFile(game, key, past);
  game.custody.noteCopies([key, ...past].map((it) => it.public));
}

export function SignIn({ game }: Props) {
  const [code, setCode] = useState(game.offeredCode ?? "");
  const [, citizen, secret, safeUntil] =
    CODE.exec(
      code
        .trim()
        .toLowerCase()
        .replace(/.*#key\//, ""),
    ) ?? [];
  const [isChecking, setChecking] = useState(false);
  const check = (signIn: Promise<unknown>) => {
    setChecking(true);
    void signIn.catch((error) => game.complain(error)).finally(() => setChecking(false));
  };
  const submit = (event: Event) => {
    event.preventDefault();
    const keys = secret && [{ secret, safeUntil: safeUntil ? Number(safeUntil) : undefined }];
    if (keys) check(game.adopt(Number(citizen), keys).then(() => setCode("")));
  };
  return (
    <div class="sign-in">
      {game.offeredCode && secret && <p>This link signs you in as citizen {citizen}. Go on only if you made it.</p>}
      {!game.offeredCode && <PasskeySignIn game={game} check={check} />}
      <form class="row" onSubmit={submit}>
        <input
          type="password"
          aria-label="Your code"
          placeholder="Paste your code"
          value={code}
          onInput={(event) => setCode(event.currentTarget.value)}
        />
        <button class="button" disabled={!secret}>
          Sign in
        </button>
      </form>
      {code.trim() && !secret && (
        <p class="error">That is not a whole code. A code is a citizen's number, a dash, and 64 letters and digits.</p>
      )}
      {isChecking && (
        <p class="quiet" role="status">
          Asking the witnesses about this key…
        </p>
      )}
      <ImportKey game={game} check={check} />
      {!game.offeredCode && <AskGuardians game={game} check={check} />}
      {game.formerCitizens.map((citizen) => (
        <button class="link" onClick={() => check(game.returnTo(citizen))}>
          Play as citizen {citizen}
        </button>
      ))}
    </div>
  );
}

/** The other page gets a key of its own, which cannot change keys and can be revoked here. */
function SecondKey({ game, lent }: Props & { lent: Pair }) {
  // With the query, which may be what names the world.
  const here = new URL(`.${location.search}`, location.href).href;
  const [page, setPage] = useState(here);
  const [isScanned, setScanned] = useState(false);
  const link = `${page}#key/${codeOf(game, lent)}`;
  const pages = new Set([here, ...game.gateways.map((url) => `${url}/`)]);
  return (
    <div class="trial sign-in">
      <p>
        Second key <code>{short(lent.public)}</code>
      </p>
      <label class="field">
        Play at (choose a host that you trust)
        <select onChange={(event) => setPage(event.currentTarget.value)}>
          {[...pages].map((url) => (
            <option value={url}>{url}</option>
          ))}
        </select>
      </label>
      <div class="row">
        <button class="button" onClick={() => open(link, "_blank", "noopener")}>
          Open
        </button>
        <Copy label="Copy link" text={link} key={link} />
        <button class="button plain" onClick={() => saveKeyFile(game, lent)}>
          Save file
        </button>
        <button class="button plain" onClick={() => setScanned(!isScanned)}>
          {isScanned ? "Hide QR code" : "Show QR code"}
        </button>
      </div>
      {isScanned && <QrCode link={link} />}
      {isScanned && <p class="quiet">Scan this with your phone's camera. Whoever sees it can play and spend as you.</p>}
    </div>
  );
}

function ImportKey({ game, check }: Props & { check(signIn: Promise<unknown>): void }) {
  const input = useRef<HTMLInputElement>(null);
  const load = async (file: File) => {
    const parsed = await file
      .text()
      .then(JSON.parse)
      .catch(() => null);
    const { citizen, secret, safe_until, has_joined, next_keys, past_keys } = parsed ?? {};
    if (!Number.isInteger(citizen) || !SECRET.test(secret)) throw new Error("That is not a key file.");
    // The command line keeps the keys of an unfinished replacement beside the old one.
    const keys = [{ secret, safe_until: safe_until ?? (has_joined ? 0 : undefined) }, next_keys]
      .flat()
      .filter((it) => SECRET.test(it?.secret));
    await game.adopt(
      citizen,
      keys.map((it) => ({
        secret: it.secret,
        safeUntil: Number.isSafeInteger(it.safe_until) ? it.safe_until : undefined,
      })),
      [past_keys].flat().filter((it) => typeof it === "string" && SECRET.test(it)),
    );
  };
  const choose = () => {
    const file = input.current!.files?.[0];
    if (file) check(load(file));
    input.current!.value = "";
  };
  return (
    <>
      <button type="button" class="link" onClick={() => input.current!.click()}>
        Open a key file
      </button>
      <input ref={input} type="file" accept=".json" hidden onChange={choose} />
    </>
  );
}

export function Keys({ game }: Props) {
  const live = game.me?.keys.filter((key) => key.revoked_at === null) ?? [];
  const { keyToSave, isReplacingKey, pastKeys } = game.keys;
  const { needs, unsaved, isBackedUp } = game.custody;
  const replace = () => (!game.passkeys.holds(game.publicKey!) || confirm(PASSKEY_ENDS)) && game.keys.replaceKey();
  const isOwner = live.some((key) => key.public === game.publicKey && key.owner);
  if (game.offeredCode) {
    return (
      <>
        <SignIn game={game} key={game.offeredCode} />
        <button class="link" onClick={() => ((game.offeredCode = undefined), game.show(null))}>
          Stay as I am
        </button>
      </>
    );
  }
  return (
    <>
      <p>
        You are citizen <b data-citizen>{game.saved.citizen}</b>. Your key file or code signs you in on any witness's
        page, and whoever has a copy can act as you.
      </p>
      <div class="row">
        <button class="button" disabled={!keyToSave} onClick={() => backUp(game)}>
          Save key file
        </button>
        {keyToSave && (
          <Copy
            label="Copy code"
            text={codeOf(game, keyToSave)}
            copied={() => game.custody.noteCopies([keyToSave.public])}
            key={keyToSave.public}
          />
        )}
      </div>
      {isReplacingKey && <p class="quiet">Your key is being replaced. You can save it once a tick has settled that.</p>}
      <PasskeySection game={game} isOwner={isOwner} />
      <GuardiansSection game={game} />
      <h3>Play on a phone, or somewhere else</h3>
      <p class="quiet">
        A second key, for another witness's page, your phone or a bot, can play and spend but cannot change keys. It
        comes as a link, a file or a QR code.
      </p>
      {game.keys.lentKeys.map((lent) => (
        <SecondKey game={game} lent={lent} key={lent.public} />
      ))}
      <OnceButton disabled={!isOwner} isPending={() => game.keys.isLendingKey} act={() => game.keys.lendKey()}>
        Add a second key
      </OnceButton>
      <h3>Keys that may act for you</h3>
      {!game.me && <p class="quiet">They can be listed and changed once a tick has shown your citizen.</p>}
      <ul class="rows">
        {live.map((key) => (
          <li key={key.public}>
            <div>
              <code>{short(key.public)}</code>{" "}
              <small>
                {[
                  key.owner && "owner",
                  game.passkeys.holds(key.public) && "passkey",
                  key.public === game.publicKey && "this browser",
                ]
                  .filter(Boolean)
                  .join(", ")}
              </small>
            </div>
            {key.public !== game.publicKey && (
              <ActButton game={game} verb={{ type: "revoke_key", key: key.public }} disabled={!isOwner}>
                Revoke
              </ActButton>
            )}
          </li>
        ))}
      </ul>
      <p class="quiet">
        If your key file has got out, replace the key. Copies of the old one stop working.
        {game.passkeys.holds(game.publicKey!) &&
          " So does the passkey that you signed in with: add a new one afterwards."}
      </p>
      <button
        class={isReplacingKey && !game.hasEnded ? "button pending" : "button"}
        disabled={!isOwner}
        onClick={({ detail }) => detail !== 2 && replace()}
      >
        Replace this key
      </button>
      {keyToSave && !isBackedUp && pastKeys.length > 0 && (
        <div class="trial">
          <p>Only this browser has your new key. Save it, or you could lose your citizen.</p>
          <button class="button" onClick={() => backUp(game)}>
            Save the new key
          </button>
        </div>
      )}
      <h3>Another citizen</h3>
      <SignIn game={game} />
      <h3>Log out</h3>
      <p class="quiet">
        On a shared computer, make the browser forget every key of this citizen.{" "}
        {(["claim", "own", "open"] as const).map((need) => needs.has(need) && NEEDS[need]).find(Boolean)}
      </p>
      {unsaved.map((kept) => (
        <button class="link" key={kept.public} onClick={() => backUp(game, kept)}>
          Save the key {short(kept.public)}
        </button>
      ))}
      <div class="row">
        <button class="button" onClick={() => game.logOut({ forgets: false })}>
          Log out
        </button>
        <button class="button plain" disabled={needs.size > 0} onClick={() => game.logOut({ forgets: true })}>
          Log out and forget key
        </button>
      </div>
    </>
  );
}
