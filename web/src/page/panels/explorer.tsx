// Looks back at ticks, actions, citizens and entities. The worker has checked each proof before it gets here.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { decode } from "../../client/borsh.ts";
import { accountFor, GOODS, lapseTicks, LAST_ID, toHandle, Verb } from "../../client/index.ts";
import type { Applied, Certified, Citizen, EntityRecord, Past, Proved } from "../../client/index.ts";
import { bodyOf } from "../deeds.ts";
import { isolated } from "../direction.ts";
import type { Game } from "../game.ts";
import { currentLink, linkTo, permanent, type Link } from "../links.ts";
import { deedInWords, fateInWords, figure, resultInWords, short, thingInWords, verbInWords } from "../words.ts";
import { wholeNumberIn } from "./fields.tsx";
import { Handle } from "./names.tsx";
import { Amount, download, ProvedAt, toJson, useLookup, Waiting, type Props } from "./parts.tsx";
import { idOf } from "./recovery.tsx";
import { Seals } from "./witnesses.tsx";
import "../style/explorer.css";

const HINTS: Record<Link["kind"], string> = {
  tick: "Its number",
  action: "Its id, or the signed action",
  citizen: "An id, a @handle, or a name in sight",
  entity: "Its id",
};
const NAMESAKES_SHOWN = 50;
const ACTION_ID = /^[0-9a-f]{64}$/;
const SIGNED_ACTION = /^([0-9a-f]{2}){100,}$/;
const UNREADABLE = "Something that this page is too old to read";

type ViewProps = Props & { link: Link };

const go = (hash: string) => void (location.hash = hash);
const timeOf = (game: Game, tick: number) => new Date(game.record.founded_at_ms + tick * game.record.tick_ms);
const didInWords = ({ verb, outcome }: Applied) => (outcome ? resultInWords(verb, outcome) : UNREADABLE);
const askedInWords = ({ verb }: { verb?: Verb | null }) =>
  !verb ? "An unknown verb" : "text" in verb ? `${verbInWords(verb)} “${isolated(verb.text)}”` : verbInWords(verb);

/** The id's holder in `tick`, who may be another than today's if there has been time for a lapse. */
function nameOf(game: Game, id: number, tick: number): string {
  const thing = game.things.get(id);
  const { citizens, citizen_slots } = game.record.world;
  const isSameHolder = id < citizens || game.now - tick <= lapseTicks(citizen_slots);
  return thing?.type === "citizen" && isSameHolder ? `${isolated(thing.name)} (${id})` : `Citizen ${id}`;
}

/** What to put in a link, or why there is nothing to look up. A name is not unique, so it gives ids to choose from. */
function subjectOf(
  game: Game,
  kind: Link["kind"],
  text: string,
): { subject: string } | { trouble: string } | { namesakes: number[] } {
  if (kind === "action") {
    const subject = text.toLowerCase();
    const isAction = ACTION_ID.test(subject) || SIGNED_ACTION.test(subject);
    return isAction ? { subject } : { trouble: "An action's id is 64 hex digits." };
  }
  const number = wholeNumberIn(text, 0, 10 ** 15 - 1);
  if (number !== null) {
    const isNoId = kind !== "tick" && number > LAST_ID;
    return isNoId ? { trouble: `There is no such id. The last is ${figure(LAST_ID)}.` } : { subject: `${number}` };
  }
  if (kind === "tick") return { trouble: "A tick is a whole number." };
  const named = [...game.things.values()].filter((thing) => thing.type === "citizen" && thing.name === text);
  return named.length ? { namesakes: named.map(({ id }) => id) } : { trouble: "Nobody in sight has that name." };
}

/** A handle goes before names, since anybody can take the name "@ada". */
async function searchFor(game: Game, kind: Link["kind"], text: string): Promise<ReturnType<typeof subjectOf>> {
  if (kind === "tick" || kind === "action" || !text.startsWith("@") || !toHandle(text))
    return subjectOf(game, kind, text);
  return idOf(game, text).then(
    (id) => ({ subject: `${id}` }),
    (error: Error) => ({ trouble: error.message }),
  );
}

const Namesakes = ({ ids, choose }: { ids: number[]; choose(id: number): void }) => (
  <div class="entries" role="group" aria-label="Citizens of that name">
    <p class="quiet">
      {ids.length === 1 ? "One citizen in sight has" : `${figure(ids.length)} citizens in sight have`} that name.
      Anybody can take any name, so check the number.
    </p>
    {ids.slice(0, NAMESAKES_SHOWN).map((id) => (
      <button onClick={() => choose(id)}>Citizen {id}</button>
    ))}
  </div>
);

export function Explorer({ game }: Props) {
  const link = currentLink();
  const [draft, setDraft] = useState<{ kind: Link["kind"]; text: string; trouble?: string; namesakes?: number[] }>({
    kind: "tick",
    text: "",
  });
  const [round, setRound] = useState(0);
  const find = async (event: Event) => {
    event.preventDefault();
    const found = draft.text.trim() || !link ? await searchFor(game, draft.kind, draft.text.trim()) : null;
    setDraft(({ kind, text }) => ({ kind, text, ...found }));
    if (found && "subject" in found) go(`${draft.kind}/${found.subject}`);
    setRound(round + 1);
  };
  return (
    <>
      <form class="row" onSubmit={find}>
        <select
          aria-label="Kind"
          value={draft.kind}
          onChange={(event) => setDraft({ kind: event.currentTarget.value as Link["kind"], text: draft.text })}
        >
          <option value="tick">Tick</option>
          <option value="action">Action</option>
          <option value="citizen">Citizen</option>
          <option value="entity">Entity</option>
        </select>
        <input
          aria-label="What to look up"
          placeholder={HINTS[draft.kind]}
          value={draft.text}
          onInput={(event) => setDraft({ kind: draft.kind, text: event.currentTarget.value })}
        />
        <button class="button">Find</button>
      </form>
      {draft.trouble && <p class="error">{draft.trouble}</p>}
      {draft.namesakes ? (
        <Namesakes
          ids={draft.namesakes}
          choose={(id) => (setDraft({ ...draft, namesakes: undefined }), go(`citizen/${id}`))}
        />
      ) : link ? (
        <>
          <button class="link" onClick={() => go("")}>
            ← Back to the newest
          </button>
          <View game={game} link={link} key={`${location.hash} ${round}`} />
        </>
      ) : (
        <Newest game={game} />
      )}
    </>
  );
}

function View({ game, link }: ViewProps) {
  const { kind, subject } = link;
  const checked = subjectOf(game, kind, subject);
  if ("trouble" in checked) return <p class="error">{checked.trouble}</p>;
  if ("namesakes" in checked) return <Namesakes ids={checked.namesakes} choose={(id) => go(`citizen/${id}`)} />;
  const Body =
    kind === "action"
      ? ACTION_ID.test(checked.subject)
        ? ActionView
        : FateView
      : kind === "tick"
        ? TickView
        : EntityView;
  return <Body game={game} link={{ ...link, ...checked }} />;
}

function Newest({ game }: Props) {
  const settled = game.deeds.own.flatMap((deed) => (deed.fate ? { deed, fate: deed.fate } : [])).slice(-4);
  const citizen = game.saved.citizen!;
  return (
    <>
      <p class="quiet">
        The witnesses sign one hash for each tick, and everything in the world hangs from it. Pick anything, and your
        browser fetches its proof and checks it.
      </p>
      {game.me && (
        <>
          <h3>Yours</h3>
          <div class="entries">
            <button onClick={() => go(`citizen/${citizen}`)}>
              <span>Your citizen</span> <code>{citizen}</code>
            </button>
            {settled.toReversed().map(({ deed, fate }) => (
              <button
                key={fate.id}
                onClick={() => go(fate.type === "applied" ? linkTo({ ...fate, citizen }) : `action/${fate.signed}`)}
              >
                <span>{deedInWords(deed)}</span> <code>{short(fate.id)}</code>
              </button>
            ))}
          </div>
        </>
      )}
      <h3>The newest ticks</h3>
      <div class="entries" aria-label="Ticks" role="group">
        {game.ticks.map((certified) => (
          <button onClick={() => go(`tick/${certified.tick}`)}>
            <b>{figure(certified.tick)}</b> <Seals game={game} certified={certified} />{" "}
            <code>{short(certified.stateHash)}</code>
          </button>
        ))}
      </div>
    </>
  );
}

function TickView({ game, link: { subject, more } }: ViewProps) {
  const [tick, from] = [Number(subject), Math.min(more[0] ?? 0, LAST_ID)];
  const { found, trouble } = useLookup(subject, null, () => game.checker.call("actions", tick, from));
  if (!found && game.tick && tick > game.now)
    return (
      <p class="quiet">
        Tick {figure(tick)} has not come yet. The newest here is {figure(game.now)}.
      </p>
    );
  if (!found) return <Waiting trouble={trouble} />;
  const { actions, through } = found.value;
  const { previous, inputs, receipts, entities, scenes } = found.certified.certificate.header;
  const range = through < LAST_ID ? ` of citizens ${from} to ${through}` : from ? ` of citizens from ${from} on` : "";
  return (
    <Result game={game} title={`Tick ${figure(tick)}`} proved={found}>
      <p class="pages">
        {tick > 0 && <a href={`#tick/${tick - 1}`}>← Tick before</a>}
        <a href={`#tick/${tick + 1}`}>Tick after →</a>
      </p>
      <Actions
        actions={actions}
        about={({ citizen }) => <a href={`#citizen/${citizen}`}>{nameOf(game, citizen, tick)}</a>}
      />
      <p class="quiet">
        Proved: {actions.length ? `these are all the actions${range} that` : `no action${range}`} applied in this tick.
        An action that the tick refused leaves no receipt, and is not shown.
      </p>
      <p class="pages">
        {from > 0 && <a href={`#tick/${tick}`}>First page</a>}
        {through < LAST_ID && <a href={`#tick/${tick}/${through + 1}`}>Next page →</a>}
      </p>
      <details>
        <summary>Its header</summary>
        <Facts facts={{ previous, inputs, receipts, entities, scenes }} />
      </details>
    </Result>
  );
}

function ActionView({ game, link: { subject, more } }: ViewProps) {
  const [tick, citizen] = more;
  const place = tick === undefined || citizen === undefined ? undefined : { tick, citizen };
  const { found, trouble } = useLookup(subject, null, async () => {
    const proved = await game.checker.call("action", subject, place);
    if (proved || place) return proved;
    throw new Error(
      "No index lists that action. This proves nothing: it may be pending, rejected, older than the indexes, or hidden by them.",
    );
  });
  if (found === null) return <p class="error">The link is wrong: that citizen has no such action in that tick.</p>;
  if (!found) return <Waiting trouble={trouble} />;
  const action = found.value;
  const { type, ...fields } = action.verb ?? { type: null };
  return (
    <Result
      game={game}
      title={`${didInWords(action)}, in tick ${figure(action.tick)}`}
      proved={found}
      hash={linkTo(action)}
    >
      <Facts
        facts={{
          By: <a href={`#citizen/${action.citizen}`}>{nameOf(game, action.citizen, action.tick)}</a>,
          Tick: <a href={`#tick/${action.tick}`}>{figure(action.tick)}</a>,
          Asked: askedInWords(action),
          ...(Object.keys(fields).length ? { With: toJson(fields) } : {}),
          Id: action.id,
          Key: `${action.key}, number ${action.sequence}`,
        }}
      />
    </Result>
  );
}

/** Only the whole signed action can prove that it was rejected. */
function FateView({ game, link: { subject } }: ViewProps) {
  const { found, trouble } = useLookup(subject, null, async () => {
    const proved = await game.checker.call("fate", subject);
    if (!proved) throw new Error("It has no fate yet.");
    return proved;
  });
  if (!found) return <Waiting trouble={trouble} />;
  const fate = found.value;
  const { citizen, verb } = bodyOf(fate.signed);
  return (
    <Result game={game} title={`${fateInWords(fate, verbIn(verb))}, in tick ${figure(fate.tick)}`} proved={found}>
      <Facts
        facts={{
          For: <a href={`#citizen/${citizen}`}>{nameOf(game, citizen, fate.tick)}</a>,
          Asked: askedInWords({ verb: verbIn(verb) }),
          Id: fate.id,
        }}
      />
      {fate.type !== "applied" && (
        <p class="quiet">Anyone can write an action in a citizen's name, so this does not prove who asked for it.</p>
      )}
    </Result>
  );
}

/** Anyone can make a link, with any bytes for a verb. */
function verbIn(bytes: Uint8Array): Verb | undefined {
  try {
    return decode(Verb, bytes);
  } catch {
    return undefined;
  }
}

function EntityView({ game, link: { subject } }: ViewProps) {
  const id = Number(subject);
  const { found, trouble } = useLookup(subject, null, () => game.checker.call("entity", id, Math.max(0, game.now - 3)));
  if (!found) return <Waiting trouble={trouble} />;
  const record = found.value;
  return (
    <Result game={game} title={`${id}: ${titleOf(found, id)}`} proved={found}>
      {record?.type === "citizen" && (
        <>
          {record.handle && (
            <p>
              <Handle handle={record.handle} />
            </p>
          )}
          <p>{GOODS.map((good) => (record.bag[good] ? <Amount good={good} amount={record.bag[good]} /> : null))}</p>
          <History game={game} id={id} citizen={record} />
        </>
      )}
    </Result>
  );
}

function titleOf({ value: record, certified }: Proved<EntityRecord | null>, id: number): string {
  if (!record) return "vacant";
  if (record.type === "citizen") return isolated(record.name);
  if (record.type === "book") return `the order book for ${record.good}`;
  if (record.type === "handles") return "a part of the directory of handles";
  if (record.type === "pool") return `orders to ${record.side} ${record.good} at ${record.price}`;
  return record.type === "spare" ? "a spare id of the market" : thingInWords({ id, ...record }, certified.tick);
}

function History({ game, id, citizen }: Props & { id: number; citizen: Citizen }) {
  const [{ newer, through }, setPage] = useState({ newer: [] as Applied[], through: citizen.allowance.at });
  const { found, trouble } = useLookup(`${through}`, null, () => game.checker.call("past", id, through));
  const actions = [...newer, ...(found?.actions ?? [])];
  const hasJoin = actions.some(({ outcome }) => outcome?.type === "joined");
  const when = ({ tick, key }: Applied) => (
    <>
      <a href={`#tick/${tick}`}>{timeOf(game, tick).toLocaleString()}</a>
      {!hasJoin && !citizen.keys.some((it) => it.public === key) && " · by a former key, or a former holder of this id"}
    </>
  );
  return (
    <>
      {found && <Completeness citizen={citizen} actions={actions} past={found} />}
      <Actions actions={actions} about={when} />
      {!found && <Waiting trouble={trouble} />}
      {found?.next ? (
        <button class="button plain" onClick={() => setPage({ newer: actions, through: found.next! })}>
          Older
        </button>
      ) : null}
    </>
  );
}

/** An index chose these ticks, and could have left some out. The citizen's record says how many. */
function Completeness({ citizen, actions, past }: { citizen: Citizen; actions: Applied[]; past: Past }) {
  const { unlisted, gaps, isWhole, isBeyond } = accountFor(citizen, actions);
  if (isWhole) return <p class="quiet">Proved: these are all the actions of this citizen's present keys.</p>;
  return (
    <>
      {gaps > 0 && (
        <p class="error">
          Missing here: {figure(gaps)} that the citizen's record counts. The index left them out, unless they applied
          out of order and are older.
        </p>
      )}
      <p class="quiet">
        Each action below is proved, but an index chose the ticks and could leave some out.{" "}
        {!past.hasIndex && "No index gave an answer that could be checked, so nothing older can be found now. "}
        {gaps === 0 &&
          !isBeyond &&
          "For each key in this list, the citizen's record proves that no number is missing from its oldest here on. "}
        {isBeyond && "The record tells only of a key's last 512 numbers, so a gap before those would not show. "}
        {unlisted > gaps && `The record counts at least ${figure(unlisted - gaps)} more, older or by other keys.`}
      </p>
    </>
  );
}

function Actions({ actions, about }: { actions: Applied[]; about(action: Applied): ComponentChildren }) {
  return (
    <ul class="deeds-past" aria-label="Actions">
      {actions.map((action) => (
        <li key={action.id} class={action.outcome?.type === "failed" ? "failed" : ""}>
          <a href={linkTo(action)}>{didInWords(action)}</a>
          <small>
            {askedInWords(action)} · {about(action)}
          </small>
        </li>
      ))}
    </ul>
  );
}

const Facts = ({ facts }: { facts: Record<string, ComponentChildren> }) => (
  <dl>
    {Object.entries(facts).map(([name, value]) => (
      <>
        <dt>{name}</dt>
        <dd>{value}</dd>
      </>
    ))}
  </dl>
);

type ResultProps = Props & { title: string; proved: Proved<unknown>; hash?: string; children?: ComponentChildren };

/** What every answer has: when it held, who signed that, and the means to check it elsewhere. */
function Result({ game, title, proved: { certified, value, proof }, hash = location.hash, children }: ResultProps) {
  const file = `tick-${certified.tick}.json`;
  return (
    <article class="result">
      <h3>{title}</h3>
      <ProvedAt certified={certified} />
      <Facts facts={{ Due: timeOf(game, certified.tick).toLocaleString(), "Signed by": signersOf(game, certified) }} />
      {children}
      <details>
        <summary>What was proved</summary>
        <Facts facts={{ "State hash": certified.stateHash, Signature: certified.certificate.signature }} />
        <pre>{toJson(value)}</pre>
      </details>
      <details>
        <summary>The proof, {figure(proof.length / 2)} bytes</summary>
        <pre>{proof}</pre>
      </details>
      <div class="row">
        <a class="button" href={permanent(game, hash)}>
          Permanent link
        </a>
        <button class="button plain" onClick={() => download(file, certified.certificate)}>
          Save certificate
        </button>
        <button class="button plain" onClick={() => download("founding.json", game.record)}>
          Save founding record
        </button>
      </div>
      <p class="quiet">
        Check them offline: <code>hollowmere verify --founding founding.json {file}</code>
      </p>
    </article>
  );
}

const signersOf = (game: Game, { tick, signers }: Certified) =>
  signers.map((id) => game.cardsAt(tick)[id]!.name).join(", ") || "the founding record";
