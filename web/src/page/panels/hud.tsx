// What is always on screen while playing.

import { useMemo, useRef, useState } from "preact/hooks";
import { citizenHealth, GOODS, healthMax, ITEMS, liveKey, lookOf, QUESTS, SLOTS } from "../../client/index.ts";
import type { Good, Goods, Look } from "../../client/index.ts";
import { paint } from "../art/pen.ts";
import { citizen } from "../art/people.ts";
import { isStep, type Deed } from "../deeds.ts";
import { faceOf } from "../map/figure.ts";
import { isClosedAlready } from "../orders.ts";
import { passkeyObstacle } from "../passkeys.ts";
import { claim, isClaim, isClaimPending, nextStep, questOf } from "../quests.ts";
import { deedInWords, figure, goodsInWords } from "../words.ts";
import { backUp } from "./keys.tsx";
import { Icon, Meter, OnceButton, type Props } from "./parts.tsx";

const GOODS_SHOWN = 6;
const DEEDS_SHOWN = 3;
const SHOWN_MS = 6_000;

const isRecent = (at: number) => performance.now() - at < SHOWN_MS;

export function Portrait({ id, look }: { id: number; look: Look }) {
  const picture = useMemo(() => paint(citizen(faceOf(id), 0, look), 3).toDataURL(), [id, ...Object.values(look)]);
  return <span class="portrait" style={{ backgroundImage: `url(${picture})` }} />;
}

/** Coins, and then the goods that were last gained or spent. Those that are shown keep their order. */
function useCarried(bag: Goods): Good[] {
  const last = useRef({ bag, recent: GOODS });
  const changed = GOODS.filter((good) => bag[good] !== last.current.bag[good]);
  last.current = { bag, recent: [...new Set<Good>(["coin", ...changed, ...last.current.recent])] };
  const shown = last.current.recent.filter((good) => good === "coin" || bag[good] > 0).slice(0, GOODS_SHOWN);
  return GOODS.filter((good) => shown.includes(good));
}

export function Purse({ game }: Props) {
  const me = game.me!;
  const health = citizenHealth(me, game.now);
  return (
    <button class="card purse" aria-label="Your citizen" onClick={() => game.show("bag")}>
      <Portrait id={game.saved.citizen!} look={lookOf(me.career)} />
      <span class="heading">
        <b class="who">{me.name}</b>
        {SLOTS.flatMap((slot) => me.career.gear[slot] ?? []).map(({ good, uses }) => (
          <span class={uses ? "worn" : "worn broken"} title={`${ITEMS[good].title}: ${figure(uses)} uses left`}>
            <Icon name={good} />
            <Meter kind="progress" share={uses / ITEMS[good].gear!.uses} />
          </span>
        ))}
      </span>
      <Meter kind="life" title="Health" share={health / healthMax(me)}>
        {game.errands.current?.isResting ? "Resting" : `${health} / ${healthMax(me)}`}
      </Meter>
      <span class="carried">
        {useCarried(me.bag).map((good) => (
          <span class="amount" title={ITEMS[good].title} data-good={good}>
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
            Too much is going on to show it all. You see 1 in {figure(crowd.oneIn)} of them: those whose number{" "}
            {game.me ? "differs from yours by" : "is"} a multiple of {figure(crowd.oneIn)}. All else works as usual.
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
  const [isOpen, setOpen] = useState(true);
  const quest = questOf(game);
  if (!quest || quest.since > game.rulesVersion) return null;
  const { name, title, text, goal, done, count } = quest;
  const isClaiming = isClaimPending(game);
  const [step, reward] = [nextStep(game), goodsInWords(quest.reward)];
  return (
    <aside class="card guide quest" aria-label="Your quest" key={name}>
      <header>
        <h3>{title}</h3>
        <small>
          {game.me!.career.quest + 1} of {Object.keys(QUESTS).length}
        </small>
        <button
          class="close"
          aria-label={isOpen ? "Fold the quest" : "Unfold the quest"}
          onClick={() => setOpen(!isOpen)}
        >
          {isOpen ? "−" : "+"}
        </button>
      </header>
      {isOpen && <p class="story">{text}</p>}
      {isOpen && step && <p class="step">{step.text}</p>}
      {count > 1 && (
        <Meter kind="progress" share={done / count}>
          {figure(done)} / {figure(count)}
          {goal.type === "wound" && " damage"}
        </Meter>
      )}
      {isOpen && reward && <p class="quiet">Reward: {reward}</p>}
      {done >= count && (goal.type === "bring" || !isClaiming) && (
        <OnceButton isPending={() => isClaimPending(game)} act={() => claim(game)}>
          {goal.type === "bring" ? `Hand over ${goodsInWords({ [goal.of]: count })}` : "Finish the quest"}
        </OnceButton>
      )}
    </aside>
  );
}

/** One at a time, between the first quests. The key's is back on each visit and for each new key, until a copy is saved. */
export function Tip({ game }: Props) {
  const [keyPutOff, putKeyOff] = useState<string>();
  const isKeyPutOff = keyPutOff === game.publicKey;
  const { quest } = game.me!.career;
  const isNew = (lesson: string) => !game.saved.lessons.includes(lesson);
  const mayAddPasskey = !passkeyObstacle() && liveKey(game.me!, game.publicKey!)?.owner;
  const tip = [
    {
      isDue: !game.custody.isBackedUp && !isKeyPutOff && game.keys.keyToSave && (quest >= 3 || game.keys.pastKeys[0]),
      text: "Only this browser has your key. Save a copy, or you could lose your citizen.",
      ...(mayAddPasskey
        ? { label: "Keep it safe", follow: () => game.show("keys") }
        : { label: "Save my key", follow: () => backUp(game) }),
      putOff: () => putKeyOff(game.publicKey),
    },
    {
      isDue: quest >= 6 && isNew("proofs"),
      text: "No server runs this world. Your browser has checked everything that you did.",
      label: "Show me",
      follow: () => game.show("proofs"),
      putOff: () => game.learn("proofs"),
    },
    {
      isDue: quest >= 9 && game.source.dev && isNew("witnesses"),
      text: "This world is yours to break. Split its network, and it halts rather than fork.",
      label: "Let me try",
      follow: () => game.show("witnesses"),
      putOff: () => game.learn("witnesses"),
    },
  ].find(({ isDue }) => isDue);
  if (!tip) return null;
  return (
    <aside class="card guide tip">
      <p>{tip.text}</p>
      <div class="row">
        <button class="button" onClick={tip.follow}>
          {tip.label}
        </button>
        <button class="button plain" onClick={tip.putOff}>
          Not now
        </button>
      </div>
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

/** What a step does shows on the map, and a claim as a notice. Any rejection but a step's is an alert, which stays. */
function isListed({ verb, fate }: Deed): boolean {
  if (isClosedAlready(fate?.outcome)) return false;
  return fate && fate.type !== "applied" ? isStep(verb) : !isStep(verb) && !isClaim(verb);
}

export function Deeds({ game }: Props) {
  const shown = game.deeds.own
    .filter(isListed)
    .filter(({ settledAt }) => !settledAt || isRecent(settledAt))
    .slice(-DEEDS_SHOWN);
  return (
    <ol class="deeds" aria-label="Your actions">
      {shown.map((deed) => (
        <li
          key={deed.name}
          class={
            !deed.fate ? "pending" : deed.fate.outcome && deed.fate.outcome.type !== "failed" ? "certified" : "failed"
          }
        >
          <span>{deedInWords(deed)}</span>
          <small>{deed.fate ? `✓ tick ${figure(deed.fate.tick)}` : "pending"}</small>
        </li>
      ))}
    </ol>
  );
}
