// The idea on show: which tick this is, who signed it, and what is wrong when something is.

import { useEffect, useState } from "preact/hooks";
import { quorumOf } from "../../client/protocol/seats.ts";
import type { Certified, Health } from "../../client/index.ts";
import { controlDev } from "../source.ts";
import { duration, figure } from "../words.ts";
import type { Props } from "./parts.tsx";
import { GuardAlerts } from "./guardians.tsx";
import { Turnout } from "./turnout.tsx";

const HEALTH: Record<Health, string> = {
  connecting: "Connecting",
  catching_up: "Catching up",
  live: "Live",
  halted: "No quorum",
  unreachable: "Offline",
  outdated: "Outdated",
  two_chains: "Two chains",
};

/** One for each signature. The other witnesses get no dark seal, since a certificate closes without the slowest. */
export function Seals({ game, certified }: Props & { certified: Certified | null }) {
  const [witnesses, signers] = [game.cardsAt(certified?.tick), certified?.signers ?? []];
  const rows = quorumOf(witnesses) > 32 ? 4 : quorumOf(witnesses) > 10 ? 2 : 1;
  return (
    <span class="seals" style={{ "--rows": rows }}>
      {signers.map((id) => (
        <i class="signed" title={witnesses[id]!.name} />
      ))}
    </span>
  );
}

function Age({ boundaryMs }: { boundaryMs: number }) {
  const [, setNowMs] = useState(0);
  // Each tick draws this anew, so the timer runs out only while ticks are late.
  useEffect(() => {
    const timer = setTimeout(() => setNowMs(Date.now()), 1_000);
    return () => clearTimeout(timer);
  });
  return <small class="age">{duration(Date.now() - boundaryMs)} old</small>;
}

export function TickBar({ game }: Props) {
  const { tick, health } = game;
  return (
    <header class="bar">
      <span class="brand">Hollowmere</span>
      <button
        class="ticker"
        aria-label="Witnesses"
        onClick={() => game.show(game.panel === "witnesses" ? null : "witnesses")}
      >
        <span class={`health ${health}`}>{game.placeInLine ? "In line" : HEALTH[health]}</span>
        {tick && (
          <span class="when">
            <b data-tick={tick.tick} data-hash={tick.stateHash}>
              Tick {figure(tick.tick)}
            </b>
            <Age boundaryMs={tick.boundaryMs} />
          </span>
        )}
        <Seals game={game} certified={tick} />
        <span class="when">
          <b>{tick ? `${tick.signers.length} signatures` : `${game.cardsAt().length} witnesses`}</b>
          <small class="wide">{tick ? "checked on this device" : `${quorumOf(game.cardsAt())} must sign`}</small>
          <small class="narrow">checked</small>
        </span>
      </button>
      <span class="via">{game.url && `via ${game.witnessName(game.url)}`}</span>
    </header>
  );
}

function waitInWords(seconds: number | null): string {
  if (seconds === null) return "The line has not moved yet.";
  return `At its present pace that is about ${seconds < 90 ? `${Math.max(1, seconds)} s` : `${figure(Math.round(seconds / 60))} minutes`}.`;
}

export function Alerts({ game }: Props) {
  const [witnesses, quorum] = [game.cardsAt(), quorumOf(game.cardsAt())];
  const lie = game.lies.findLast(({ isRead }) => !isRead);
  const dismiss = (forget: () => void) => (
    <button class="close" aria-label="Dismiss" onClick={() => (forget(), game.changed())}>
      ×
    </button>
  );
  return (
    <div class="alerts" role="alert">
      <GuardAlerts game={game} />
      {game.placeInLine && (
        <p class="alert mild">
          <b>
            {game.phase === "welcome" ? "Too many are watching." : "The world is full."} You are number{" "}
            {figure(game.placeInLine.ahead + 1)} in line.
          </b>{" "}
          {game.phase === "welcome" && "Players have a line of their own. "}
          {waitInWords(game.placeInLine.estimateS)} Keep this page open, and it lets you in when it is your turn.
        </p>
      )}
      {game.health === "halted" && (
        <p class="alert">
          <b>No quorum: the world has stopped{game.tick && ` at tick ${figure(game.now)}`}.</b> A tick needs {quorum} of
          the {witnesses.length} witnesses, and none that we can reach has a newer one. Nothing is lost, and it cannot
          fork.
        </p>
      )}
      {game.health === "unreachable" && (
        <p class="alert">
          <b>No honest witness answers.</b> Still trying. What you see is the last that was proved.
        </p>
      )}
      {game.health === "outdated" && (
        <p class="alert">
          <b>This page is outdated.</b> The world goes on, under rules that this page cannot read. Your citizen is safe,
          and what you last asked for may have happened. If reloading does not help, the page's host must update it.{" "}
          <button class="button" onClick={() => location.reload()}>
            Reload
          </button>
        </p>
      )}
      {game.health === "two_chains" && (
        <p class="alert">
          <b>Witnesses disagree on who the witnesses are.</b> Two different chains of hand-overs are certified, so the
          world has forked, or the keys of former witnesses have leaked. This page cannot tell which chain is true, and
          has stopped. Ask the world's operators.
        </p>
      )}
      {game.health === "catching_up" && (
        <p class="alert mild">
          <b>Catching up.</b> These ticks are certified, but old. If this lasts, check this device's clock.
        </p>
      )}
      {game.isBusy && game.health === "live" && (
        <p class="alert mild">
          <b>The world is busy.</b> What you asked for last goes first. An earlier action may expire, and you will be
          told if it does.
        </p>
      )}
      {lie && (
        <p class="alert">
          <b>{game.witnessName(lie.url)} was caught lying, and dropped:</b> {lie.lie}. None of it was shown to you.
          {dismiss(() => game.lies.forEach((each) => (each.isRead = true)))}
        </p>
      )}
      {game.isKeyRevoked && !game.keys.isReplacingKey && (
        <p class="alert">
          <b>This key was revoked.</b> You can watch, but not act. Import another under Keys.
        </p>
      )}
      {game.deeds.rejected.length > 0 && (
        <div class="alert mild">
          <ul aria-label="Rejected actions">
            {game.deeds.rejected.map(({ name, citizen, text }) => (
              <li key={name}>
                {citizen !== game.saved.citizen && `Citizen ${citizen}: `}
                {text}.
              </li>
            ))}
          </ul>
          {dismiss(() => game.deeds.dismiss())}
        </div>
      )}
      {game.trouble && !game.hasEnded && (
        <p class="alert mild">
          {game.trouble}
          {dismiss(() => (game.trouble = null))}
        </p>
      )}
    </div>
  );
}

export function Witnesses({ game }: Props) {
  const { name } = game.record;
  const [witnesses, quorum] = [game.cardsAt(), quorumOf(game.cardsAt())];
  const { dev, pinned } = game.source;
  const [isBusy, setBusy] = useState(false);
  const control = (...args: Parameters<typeof controlDev>) =>
    controlDev(...args).then(
      (found) => ((game.source.dev = found), game.changed()),
      (error) => args[0] && game.complain(error),
    );
  const order = (...args: Parameters<typeof controlDev>) => {
    setBusy(true);
    void control(...args).finally(() => setBusy(false));
  };
  // The command line can change them too.
  useEffect(() => {
    if (!dev) return;
    void control();
    const timer = setInterval(control, 1_500);
    return () => clearInterval(timer);
  }, []);

  const isSplit = dev?.some(({ side }) => side !== dev[0]!.side);
  const isSilent = game.health === "halted" || game.health === "unreachable";
  const ids = [...witnesses.keys()];
  const halves = [ids.slice(0, ids.length >> 1), ids.slice(ids.length >> 1)];
  return (
    <>
      <p>
        Each witness works out every tick by itself. A tick is final once <b>{quorum}</b> of the {witnesses.length} sign
        the same result. A certificate needs no more, so one that is missing here may just have been slower.
      </p>
      {dev && (
        <div class="trial">
          <p>
            <b>This is a dev world, so you may break it.</b> Stop {witnesses.length - quorum + 1} witnesses or split
            them in half, and it halts. Undo that, and it goes on from the same tick.
          </p>
          <button
            class="button"
            disabled={isBusy}
            onClick={() => (isSplit ? order("heal") : order("split", { sides: halves }))}
          >
            {isSplit ? "Heal the network" : "Split the network"}
          </button>
        </div>
      )}
      <ul class="rows">
        {witnesses.map((witness, id) => {
          const state = dev?.[id];
          const hasSigned = !isSilent && game.ticks.some(({ signers }) => signers.includes(id));
          const notes = [
            state?.running === false
              ? "stopped"
              : `signed ${game.ticks.filter(({ signers }) => signers.includes(id)).length} of the last ${game.ticks.length}${isSilent ? " before ticks stopped coming" : ""}`,
            isSplit && `side ${state!.side + 1}`,
            game.url && game.witnessName(game.url) === witness.name && "yours",
          ];
          return (
            <li aria-label={witness.name}>
              <span class="seals">
                <i class={hasSigned && state?.running !== false ? "signed" : ""} />
              </span>
              <div>
                <b>{witness.name}</b>
                <br />
                <small>{notes.filter(Boolean).join(" · ")}</small>
              </div>
              {state && (
                <button
                  class="button plain"
                  disabled={isBusy}
                  onClick={() => order(state.running ? "stop" : "start", { witnesses: [id] })}
                >
                  {state.running ? "Stop" : "Start"}
                </button>
              )}
            </li>
          );
        })}
      </ul>
      {game.lies.map(({ url, lie }) => (
        <p class="error">
          Dropped {game.witnessName(url)}: {lie}.
        </p>
      ))}
      <Turnout game={game} />
      <h3>The world “{name}”</h3>
      <code>{game.id}</code>
      <p class="quiet">
        {pinned
          ? "This page is pinned to that id, and refuses any other world."
          : "This page took that id from its host. Compare it with one from somewhere you trust."}
      </p>
    </>
  );
}
