// The two ends of a recovery: whoever has lost a citizen asks, and a guardian approves.

import { useEffect, useRef, useState } from "preact/hooks";
import {
  fingerprint,
  isRecoverable,
  liveKey,
  readRequest,
  requestFor,
  toHandle,
  type Hex,
} from "../../client/index.ts";
import type { Game } from "../game.ts";
import type { Kept } from "../keyring.ts";
import { permanent } from "../links.ts";
import { CitizenName, Names } from "./names.tsx";
import { ActButton, OnceButton, useLookup, Waiting, type Props } from "./parts.tsx";
import { Copy } from "./share.tsx";

const LOOK_MS = 3_000;
const UNITS = [
  [86_400, "day"],
  [3_600, "hour"],
  [60, "minute"],
] as const;

export function ticksInWords(game: Game, ticks: number): string {
  const seconds = (ticks * game.record.tick_ms) / 1000;
  // Two of a unit at least, unless that is exact, so that rounding misleads little.
  const isApt = ([length]: (typeof UNITS)[number]) => seconds >= 2 * length || Math.round(seconds) === length;
  const [length, unit] = UNITS.find(isApt) ?? [1, "second"];
  return Math.round(seconds / length).toLocaleString("en", { style: "unit", unit, unitDisplay: "long" });
}

/** The id of the citizen with this handle or number. */
export async function idOf(game: Game, text: string): Promise<number> {
  if (!toHandle(text)) return Number(text);
  const found = game.society.isOpen ? (await game.checker.call("find", text, 0)).value : null;
  if (!found) throw new Error(`Nobody has the handle @${toHandle(text)}.`);
  return found.id;
}

export function CitizenField({ label, button, take }: { label: string; button: string; take(text: string): unknown }) {
  const [text, setText] = useState("");
  const isValid = Boolean(toHandle(text)) || (/^\d{1,8}$/.test(text.trim()) && Number(text) < 2 ** 24);
  const submit = (event: Event) => {
    event.preventDefault();
    if (isValid) (take(text), setText(""));
  };
  return (
    <form class="row" onSubmit={submit}>
      <input
        aria-label={label}
        placeholder={label}
        autocapitalize="none"
        value={text}
        onInput={(event) => setText(event.currentTarget.value)}
      />
      <button class="button" disabled={!isValid}>
        {button}
      </button>
    </form>
  );
}

/** Opens the panel on a request that came in the page's address, as soon as a citizen is played. */
export function useRequestLink(game: Game): void {
  const isPlaying = Boolean(game.me);
  useEffect(() => {
    const follow = () => {
      if (!isPlaying || !readRequest(location.hash)) return;
      game.guardianship.offered = location.hash.slice(1);
      history.replaceState(null, "", location.pathname + location.search);
      game.show("guardians");
    };
    follow();
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, [isPlaying]);
  useEffect(() => {
    if (game.panel !== "guardians") game.guardianship.offered = undefined;
  }, [game.panel]);
}

/** Looks again every few seconds. Ticks would not do, since a full world sends none to the welcome screen. */
function useGuard(game: Game, ward: number, since = 0) {
  const [round, setRound] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setRound((old) => old + 1), LOOK_MS);
    return () => clearInterval(timer);
  }, []);
  return useLookup(`${ward} ${since}`, round, () => game.checker.call("guard", ward, since));
}

export function Approve({ game }: Props) {
  const [text, setText] = useState(game.guardianship.offered ?? "");
  const request = readRequest(text);
  return (
    <>
      <h3>Help a friend who has lost their keys</h3>
      <input
        aria-label="Your friend's request"
        placeholder="Paste your friend's request"
        value={text}
        onInput={(event) => setText(event.currentTarget.value)}
      />
      {text.trim() && !request && <p class="error">That is not a whole request. One begins with “recover-”.</p>}
      {request && <Approval game={game} ward={request.ward} newKey={request.key} key={text} />}
    </>
  );
}

function Approval({ game, ward, newKey: key }: Props & { ward: number; newKey: Hex }) {
  const noted = game.guardianship.approvalFor(ward);
  const { found, trouble } = useGuard(game, ward, noted?.tick);
  const [hasSpoken, setSpoken] = useState(false);
  if (!found) return <Waiting trouble={trouble} />;
  const [me, who] = [game.saved.citizen!, <CitizenName game={game} id={ward} />];
  const { guardians, change, recoveries, citizen } = found;
  const given = recoveries.find((it) => it.guardians.includes(me));
  if (liveKey(citizen, key)?.owner) return <p>That key is an owner's key of {who} already.</p>;
  if (![...guardians.citizens, ...(change?.to.citizens ?? [])].includes(me))
    return <p class="error">You are not a guardian of {who}.</p>;
  if (change) return <p>{who} is changing guardians. Nobody can approve until that is done.</p>;
  if (!liveKey(game.me!, game.publicKey!)?.owner) return <p class="error">Only an owner's key of yours can approve.</p>;
  if (given?.key === key) {
    return (
      <div class="trial">
        <p role="status">
          You have approved this key for {who}. So far {given.guardians.length} of the {guardians.needed} needed have.
        </p>
        <ActButton game={game} verb={{ type: "withdraw_approval", ward }} isPlain>
          Take it back
        </ActButton>
      </div>
    );
  }
  const verb = { type: "approve_recovery", ward, key } as const;
  return (
    <div class="trial sign-in">
      {noted?.key === key && (
        <p class="error">
          You approved this key before, and that approval has ended. Unless you took it back, an owner of the citizen
          has stopped this recovery, and the request may be a thief's.
        </p>
      )}
      <p>
        This gives {who} to whoever made the request, and <b>anybody can make one</b>. Call your friend, and have them
        read out these characters from their own screen: <code>{fingerprint(key)}</code>
      </p>
      {given && <p class="error">You have approved another key for them. This one would take its place.</p>}
      <label class="tick-box">
        <input type="checkbox" checked={hasSpoken} onChange={(event) => setSpoken(event.currentTarget.checked)} />I have
        spoken to my friend, and the characters match
      </label>
      <OnceButton
        disabled={!hasSpoken && !game.deeds.isPending(verb)}
        isPending={() => game.deeds.isPending(verb)}
        act={() => (setSpoken(false), game.act(verb))}
      >
        Approve
      </OnceButton>
    </div>
  );
}

export function AskGuardians({ game, check }: Props & { check(work: Promise<unknown>): void }) {
  const [isOpen, setOpen] = useState(false);
  const ask = async (text: string) => {
    await game.guardianship.request(await idOf(game, text));
    setOpen(false);
  };
  return (
    <>
      {game.guardianship.requests.map((kept) => (
        <Request game={game} kept={kept} key={kept.public} />
      ))}
      {isOpen ? (
        <CitizenField label="Your handle or number" button="Ask" take={(text) => check(ask(text))} />
      ) : (
        <button class="link" onClick={() => setOpen(true)}>
          Ask my guardians
        </button>
      )}
    </>
  );
}

function Request({ game, kept }: Props & { kept: Kept }) {
  const { found, trouble } = useGuard(game, kept.citizen);
  const isDue = Boolean(found && isRecoverable(found, kept.public));
  const isClaiming = useRef(false);
  const claim = () => {
    if (isClaiming.current) return;
    isClaiming.current = true;
    void game.guardianship
      .claim(kept)
      .catch((error) => game.complain(error))
      .finally(() => (isClaiming.current = false));
  };
  const forget = () => {
    if (confirm("Forget this request? Later approvals of it are then of no use to you."))
      void game.custody.giveUpRequest(kept).then(
        () => game.changed(),
        (error) => game.complain(error),
      );
  };
  const request = requestFor(kept.citizen, kept.public);
  const recovery = found?.recoveries.find(({ key }) => key === kept.public);
  const left = (due: number) => ticksInWords(game, due - found!.open);
  const { citizens: guardians = [] } = found?.change?.to ?? found?.guardians ?? {};
  useEffect(() => {
    if (recovery && !kept.wasApproved) game.guardianship.mark(kept, { wasApproved: true }).catch(() => {});
  }, [Boolean(recovery)]);
  return (
    <section class="trial sign-in" aria-label="Your request">
      <p>
        Recovering <CitizenName game={game} id={kept.citizen} />
      </p>
      {!found && <Waiting trouble={trouble} />}
      {found && !isDue && (
        <>
          {kept.wasApproved && !recovery && (
            <p class="error">
              The approvals have ended: an owner of the citizen stopped them, or they were taken back.
            </p>
          )}
          <p role="status">
            <b>
              {guardians.length === 0
                ? "An owner has removed the guardians, so nobody can approve this request."
                : found.change
                  ? `New guardians take over in about ${left(found.change.due)}. Ask them then.`
                  : recovery?.due
                    ? `Approved. Come back to this browser in about ${left(recovery.due)}.`
                    : `${recovery?.guardians.length ?? 0} of ${found.guardians.needed} guardians have approved.`}
            </b>
          </p>
          {guardians.length > 0 && (
            <p class="quiet">
              Send the link to <Names game={game} citizens={guardians} />. Then call them, and read out{" "}
              <code>{fingerprint(kept.public)}</code>. The new key is only in this browser, so do not clear its data.
            </p>
          )}
          <div class="row">
            {guardians.length > 0 && <Copy label="Copy request" text={permanent(game, `#${request}`)} />}
            <button class="link" onClick={forget}>
              Give up
            </button>
          </div>
        </>
      )}
      {isDue && (
        <button class="button" onClick={claim}>
          Take my citizen back
        </button>
      )}
    </section>
  );
}
