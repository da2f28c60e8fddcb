import { useRef } from "preact/hooks";
import type { Hex } from "../../client/index.ts";
import type { Game } from "../game.ts";
import { short } from "../words.ts";
import { ActButton, download, type Props } from "./parts.tsx";

/** In the form that the command line takes with `--as`. */
function saveKeyFile(game: Game, secret: Hex, suffix = ""): void {
  const { citizen } = game.saved;
  download(`citizen-${citizen}${suffix}.json`, { citizen, secret, gateways: game.gateways, founding: game.record });
}

export function ImportKey({ game, label }: Props & { label: string }) {
  const input = useRef<HTMLInputElement>(null);
  const load = async (file: File) => {
    const { citizen, secret } = await file
      .text()
      .then(JSON.parse)
      .catch(() => ({}));
    if (!Number.isInteger(citizen) || !/^[0-9a-f]{64}$/.test(secret)) throw new Error("That is not a key file.");
    await game.adopt(citizen, secret);
  };
  const choose = () => {
    const file = input.current!.files?.[0];
    if (file) load(file).catch((error) => game.complain(error));
    input.current!.value = "";
  };
  return (
    <>
      <button type="button" class="link" onClick={() => input.current!.click()}>
        {label}
      </button>
      <input ref={input} type="file" accept=".json" hidden onChange={choose} />
    </>
  );
}

export function Keys({ game }: Props) {
  const live = game.me!.keys.filter((key) => key.revoked_at === null);
  const isOwner = live.some((key) => key.public === game.publicKey && key.owner);
  const lend = async () => {
    const key = await game.checker.call("newKey");
    const outcome = await game.act({ type: "add_key", key: key.public, owner: false });
    if (outcome?.type === "keys_changed") saveKeyFile(game, key.secret, `-${key.public.slice(0, 8)}`);
  };
  return (
    <>
      <p>
        You are citizen <b data-citizen>{game.saved.citizen}</b>. Your key is kept in this browser alone, and nobody can
        give it back if it is lost. Whoever has a copy can act as you.
      </p>
      <div class="row">
        <button class="button" onClick={() => saveKeyFile(game, game.saved.secret!)}>
          Export key
        </button>
        <ImportKey game={game} label="Import another" />
      </div>
      <h3>Keys that may act for you</h3>
      <ul class="rows">
        {live.map((key) => (
          <li key={key.public}>
            <div>
              <code>{short(key.public)}</code>{" "}
              <small>
                {[key.owner && "owner", key.public === game.publicKey && "this browser"].filter(Boolean).join(", ")}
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
      <p class="quiet">A second key, for a bot or your phone, can play and spend but cannot change keys.</p>
      <button class="button" disabled={!isOwner} onClick={lend}>
        Add a second key
      </button>
      <p class="quiet">If your key file has got out, replace the key. Copies of the old one stop working.</p>
      <button class="button" disabled={!isOwner} onClick={() => game.replaceKey()}>
        Replace this key
      </button>
      {game.saved.former.length > 0 && <h3>Earlier citizens of this browser</h3>}
      {game.saved.former.map(({ citizen, secret }) => (
        <button class="link" onClick={() => game.adopt(citizen, secret).catch((error) => game.complain(error))}>
          Play as citizen {citizen}
        </button>
      ))}
    </>
  );
}
