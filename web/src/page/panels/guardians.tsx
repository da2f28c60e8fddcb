// An owner's guardians, and the warning of a recovery.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { canGuard, delaysOf, fingerprint, GUARDIANS_MAX, liveKey, NO_GUARDIANS } from "../../client/index.ts";
import type { Guardians as Named, Recovery } from "../../client/index.ts";
import type { Game } from "../game.ts";
import { CitizenName, Names } from "./names.tsx";
import { ActButton, OnceButton, useLookup, Waiting, type Props } from "./parts.tsx";
import { Approve, CitizenField, idOf, ticksInWords, useRequestLink } from "./recovery.tsx";

/** The number of the engine's upgrade that brings guardians. */
const UPGRADE = 3;

const isOwner = (game: Game) => Boolean(liveKey(game.me!, game.publicKey!)?.owner);

/** Null while the clock is unknown. */
function leftUntil(game: Game, due: number): string | null {
  const { open } = game.guardianship;
  return open === null ? null : due <= open ? "at any moment" : `in about ${ticksInWords(game, due - open)}`;
}

function Terms({ game, named }: Props & { named: Named }) {
  if (!named.needed) return <>no guardians</>;
  return (
    <>
      <Names game={game} citizens={named.citizens} /> as guardians: {named.needed} can add a key after{" "}
      {ticksInWords(game, named.delay_ticks)}
    </>
  );
}

function OwnerOnly({ game, children }: Props & { children: ComponentChildren }) {
  return isOwner(game) ? <>{children}</> : <p>This key is no owner's, so stop it where you have one.</p>;
}

function CallOff({ game }: Props) {
  const { guardianship } = game;
  return (
    <OwnerOnly game={game}>
      <OnceButton isPending={() => guardianship.isCallingOff} act={() => guardianship.callChangeOff()}>
        Call the change off
      </OnceButton>
    </OwnerOnly>
  );
}

function Approvals({ game, recovery: { key, guardians, due } }: Props & { recovery: Recovery }) {
  return (
    <p>
      <Names game={game} citizens={guardians} /> approved the new key <code>{fingerprint(key)}</code>.{" "}
      {due === null
        ? `It needs ${game.guardianship.guard!.guardians.needed} guardians.`
        : `It can become an owner's key ${leftUntil(game, due) ?? "after your delay"}.`}
    </p>
  );
}

export function GuardAlerts({ game }: Props) {
  useRequestLink(game);
  // One at a time, owners' keys first, or many would cover the page.
  const worst = game.owners.strange.sort((one, other) => Number(other.owner) - Number(one.owner)).slice(0, 1);
  return (
    <>
      {worst.map(({ public: key, owner }) => (
        <div class="alert guard" key={key}>
          <b>Your citizen has a new {owner ? "owner's" : "second"} key, and not from this browser.</b>
          <p>
            The key <code>{fingerprint(key)}</code> was added by your guardians or by another of your keys. If that was
            not you, revoke it at once.
          </p>
          <OwnerOnly game={game}>
            <ActButton game={game} verb={{ type: "revoke_key", key }}>
              Revoke that key
            </ActButton>
          </OwnerOnly>
          <button class="button" onClick={() => game.owners.accept(key, owner)}>
            That key is mine
          </button>
        </div>
      ))}
      <WaitingAlert game={game} />
    </>
  );
}

/** That of a recovery cannot be put away, since a thief would count on that. */
function WaitingAlert({ game }: Props) {
  const { guard, isUnsure, strangeChange: change } = game.guardianship;
  if (guard?.recoveries.length) {
    return (
      <div class="alert guard">
        <b>Somebody is recovering your citizen. If that is not you, cancel it.</b>
        {guard.recoveries.map((recovery) => (
          <Approvals game={game} recovery={recovery} key={recovery.key} />
        ))}
        <OwnerOnly game={game}>
          <ActButton game={game} verb={{ type: "cancel_recovery" }}>
            Cancel it
          </ActButton>
        </OwnerOnly>
      </div>
    );
  }
  if (!change) return null;
  return (
    <div class="alert guard">
      <b>
        {isUnsure
          ? "No witness could prove whether your guardians are being changed."
          : "Your guardians are being changed, and not from this browser."}
      </b>
      {isUnsure ? (
        <p>
          The last choice was <Terms game={game} named={change.to} />. That may be in force already. Still asking.
        </p>
      ) : (
        <p>
          You will have <Terms game={game} named={change.to} />. That begins {leftUntil(game, change.due)}.
        </p>
      )}
      <CallOff game={game} />
      <button class="button" onClick={() => game.guardianship.noteWanted(change.to)}>
        That was me
      </button>
    </div>
  );
}

export function GuardiansSection({ game }: Props) {
  const { guard, isUnsure } = game.guardianship;
  const count = isUnsure ? undefined : guard?.guardians.citizens.length;
  return (
    <>
      <h3>If you lose every key</h3>
      <p class="quiet">
        Guardians are friends who can give you a new key. {count === 0 && "You have none."}
        {Boolean(count) && `You have ${count}.`}
      </p>
      <button class="button" disabled={!game.me} onClick={() => game.show("guardians")}>
        Guardians
      </button>
    </>
  );
}

export function Guardians({ game }: Props) {
  const [hasCome, setCome] = useState(false);
  const round = hasCome || Math.floor(game.now / 10);
  const { found, trouble } = useLookup("upgrades", round, () => game.checker.call("upgrades", 0));
  if (!found) return <Waiting trouble={trouble} />;
  if (found.value < UPGRADE) return <p>This world gets guardians once all its witnesses run a newer build.</p>;
  if (!hasCome) setCome(true);
  if (game.guardianship.offered) return <Approve game={game} key={game.guardianship.offered} />;
  const { guard, isUnsure } = game.guardianship;
  const { guardians, change } = guard!;
  return (
    <>
      {isUnsure ? (
        <Waiting trouble={game.guardianship.trouble} />
      ) : (
        <p>
          You have <Terms game={game} named={guardians} />.
        </p>
      )}
      {change && !isUnsure && (
        <div class="trial">
          <p>
            You will have <Terms game={game} named={change.to} />. That begins {leftUntil(game, change.due)}.
          </p>
          <CallOff game={game} />
        </div>
      )}
      <p class="quiet">
        A recovery begins with your handle or your number, which is <b>{game.saved.citizen}</b>: write one down.
        Guardians who agree can take your citizen if you stay away for the whole delay. They cannot help against a thief
        who has an owner's key.
      </p>
      {isOwner(game) && <Choose game={game} now={change?.to ?? guardians} />}
      <Approve game={game} />
    </>
  );
}

/** `now` is what the citizen has, or is about to. */
function Choose({ game, now }: Props & { now: Named }) {
  const delays = delaysOf(game.record);
  const [citizens, setCitizens] = useState(now.citizens);
  const [chosenCount, setCount] = useState(now.needed || null);
  const [delay_ticks, setDelay] = useState(now.delay_ticks || delays.usual);
  const [trouble, setTrouble] = useState<string | null>(null);
  const needed = Math.min(chosenCount ?? Math.floor(citizens.length / 2) + 1, citizens.length);
  const wanted = citizens.length ? { citizens, needed, delay_ticks } : NO_GUARDIANS;
  const choices = new Set([delays.min, ...[1, 3, 7, 14, 30].map((days) => (days * delays.usual) / 3), delay_ticks]);

  const add = async (text: string) => {
    const id = await idOf(game, text);
    if (id === game.saved.citizen) throw new Error("You cannot be your own guardian.");
    const { value } = await game.checker.call("entity", id, 0);
    if (value?.type !== "citizen") throw new Error(`There is no citizen ${id}.`);
    if (id < game.record.world.citizens) throw new Error(`Anybody can act as citizen ${id}, who is a founding bot.`);
    if (!canGuard(id, value, game.record))
      throw new Error(`Citizen ${id} must first earn something, such as a piece of wood, or its number could lapse.`);
    setCitizens((old) => [...new Set([...old, id])].slice(0, GUARDIANS_MAX).sort((one, other) => one - other));
    setCount(null);
  };
  const verb = { type: "name_guardians", ...wanted } as const;
  return (
    <>
      <h3>Choose your guardians</h3>
      <ul class="rows">
        {citizens.map((id) => (
          <li key={id} aria-label={`Guardian ${id}`}>
            <div>
              <CitizenName game={game} id={id} />
            </div>
            <button class="button plain" onClick={() => setCitizens(citizens.filter((other) => other !== id))}>
              Remove
            </button>
          </li>
        ))}
      </ul>
      {citizens.length < GUARDIANS_MAX && (
        <CitizenField
          label="A friend's handle or number"
          button="Add"
          take={(text) => (setTrouble(null), add(text).catch((error: Error) => setTrouble(error.message)))}
        />
      )}
      {trouble && <p class="error">{trouble}</p>}
      {citizens.length > 0 && (
        <div class="row">
          <label class="field">
            How many must agree
            <select value={needed} onChange={(event) => setCount(Number(event.currentTarget.value))}>
              {citizens.map((_, place) => (
                <option value={place + 1}>
                  {place + 1} of {citizens.length}
                </option>
              ))}
            </select>
          </label>
          <label class="field">
            Your time to cancel
            <select value={delay_ticks} onChange={(event) => setDelay(Number(event.currentTarget.value))}>
              {[...choices].map((ticks) => (
                <option value={ticks}>{ticksInWords(game, ticks)}</option>
              ))}
            </select>
          </label>
        </div>
      )}
      <OnceButton
        disabled={JSON.stringify(wanted) === JSON.stringify(now)}
        isPending={() => game.deeds.isPending(verb)}
        act={() => game.act(verb)}
      >
        {citizens.length || !now.needed ? "Name these guardians" : "Have no guardians"}
      </OnceButton>
    </>
  );
}
