// What is always on screen while playing.

import { useMemo } from "preact/hooks";
import { citizenHealth, GOODS, healthMax } from "../../client/index.ts";
import { paint } from "../art/pen.ts";
import { citizen } from "../art/people.ts";
import { lessonsOf, nextLesson } from "../lessons.ts";
import { lookOf } from "../map/figure.ts";
import { fateInWords, figure, verbInWords } from "../words.ts";
import { Icon, type Props } from "./parts.tsx";

const DEEDS_SHOWN = 3;
const SHOWN_MS = 6_000;

const isRecent = (at: number) => performance.now() - at < SHOWN_MS;

export function Portrait({ id }: { id: number }) {
  const picture = useMemo(() => paint(citizen(lookOf(id), 0), 3).toDataURL(), [id]);
  return <span class="portrait" style={{ backgroundImage: `url(${picture})` }} />;
}

export function Purse({ game }: Props) {
  const me = game.me!;
  const health = citizenHealth(me, game.now);
  return (
    <button class="card purse" aria-label="Your citizen" onClick={() => game.show("bag")}>
      <Portrait id={game.saved.citizen!} />
      <b class="who">{me.name}</b>
      <span class="meter" title="Health" style={{ "--share": health / healthMax(game.me!) }}>
        {health} / {healthMax(game.me!)}
      </span>
      <span class="carried">
        {GOODS.filter((good) => good === "coin" || me.bag[good] > 0).map((good) => (
          <span class="amount" title={good} data-good={good}>
            <Icon name={good} />
            {figure(me.bag[good])}
          </span>
        ))}
      </span>
    </button>
  );
}

/** Who is not shown, and why. */
export function Sight({ game }: Props) {
  const crowd = game.tick?.crowd;
  return (
    <>
      {crowd && crowd.oneIn > 1 && (
        <aside class="card guide">
          <header>
            <h3>A throng of {figure(crowd.citizens)}</h3>
          </header>
          <p>
            Too much is going on to show it all. You see 1 in {figure(crowd.oneIn)} of them: those whose number differs
            from yours by a multiple of {figure(crowd.oneIn)}. All else works as usual.
          </p>
        </aside>
      )}
      {game.me && game.isResting && (
        <aside class="card guide">
          <header>
            <h3>You are resting</h3>
          </header>
          <p>Others will see you when you next do something.</p>
        </aside>
      )}
    </>
  );
}

export function Guide({ game }: Props) {
  const lesson = nextLesson(game);
  if (!lesson) return null;
  const all = lessonsOf(game);
  return (
    <aside class="card guide" key={lesson.name}>
      <header>
        <h3>{lesson.title}</h3>
        <small>
          {all.indexOf(lesson) + 1} of {all.length}
        </small>
        <button class="link" onClick={() => game.learn(lesson.name)}>
          Skip
        </button>
        <button class="close" aria-label="Hide the guide" onClick={() => game.learn("all")}>
          ×
        </button>
      </header>
      <p>{lesson.text}</p>
    </aside>
  );
}

export function Notices({ game }: Props) {
  return (
    <ol class="notices" aria-live="polite">
      {game.notices.map(({ text, at }) => isRecent(at) && <li key={`${at} ${text}`}>{text}</li>)}
    </ol>
  );
}

export function Deeds({ game }: Props) {
  const shown = game.deeds
    // A walk shows on the map.
    .filter(({ verb, fate }) => verb.type !== "move" || (fate && fate.type !== "applied"))
    .filter(({ settledAt }) => !settledAt || isRecent(settledAt))
    .slice(-DEEDS_SHOWN);
  return (
    <ol class="deeds" aria-label="Your actions">
      {shown.map(({ number, verb, fate }) => (
        <li
          key={number}
          class={!fate ? "pending" : fate.outcome && fate.outcome.type !== "failed" ? "certified" : "failed"}
        >
          <span>{fate ? fateInWords(fate) : verbInWords(verb)}</span>
          <small>{fate ? `✓ tick ${figure(fate.tick)}` : "pending"}</small>
        </li>
      ))}
    </ol>
  );
}
