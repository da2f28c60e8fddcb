// Looks up ticks, actions and entities. The worker has checked each proof before it gets here.

import { useState } from "preact/hooks";
import { GOODS, type Certified, type EntityRecord, type Proved } from "../../client/index.ts";
import type { Game } from "../game.ts";
import { fateInWords, figure, short, thingInWords } from "../words.ts";
import { Amount, download, ProvedAt, toJson, useLookup, Waiting, type Props } from "./parts.tsx";
import { Seals } from "./witnesses.tsx";

type Query = { kind: "tick" | "entity" | "action"; text: string };
type Found = { certified: Certified; proved?: Proved<unknown>; title: string; record?: EntityRecord | null };

const HINTS = { tick: "Its number", entity: "Its id, or a name in sight", action: "The signed action, as hex" };

async function lookUp(game: Game, { kind, text }: Query): Promise<Found> {
  if (kind === "action") {
    const signed = game.deeds.find(({ fate }) => fate?.id === text)?.fate!.signed ?? text;
    if (!/^([0-9a-f]{2}){100,}$/.test(signed)) throw new Error("Paste the whole signed action, as hex.");
    const proved = await game.checker.call("fate", signed);
    if (!proved) throw new Error("It has no fate yet.");
    return {
      certified: proved.certified,
      proved,
      title: `${fateInWords(proved.value)}, in tick ${figure(proved.value.tick)}`,
    };
  }
  const named = [...game.things.values()].find((thing) => thing.type === "citizen" && thing.name === text);
  const number = /^[\d,]{1,15}$/.test(text)
    ? Number(text.replaceAll(",", ""))
    : kind === "entity"
      ? named?.id
      : undefined;
  if (number === undefined) throw new Error(kind === "tick" ? "A tick is a number." : "Nobody in sight has that name.");
  if (kind === "tick") return { certified: await game.checker.call("tick", number), title: `Tick ${figure(number)}` };
  const proved = await game.checker.call("entity", number, Math.max(0, game.now - 3));
  return { certified: proved.certified, proved, record: proved.value, title: `${number}: ${titleOf(proved, number)}` };
}

function titleOf({ value: record, certified }: Proved<EntityRecord | null>, id: number): string {
  if (!record) return "vacant";
  return record.type === "book" ? `the order book for ${record.good}` : thingInWords({ id, ...record }, certified.tick);
}

export function Explorer({ game }: Props) {
  const [draft, setDraft] = useState<Query>({ kind: "tick", text: "" });
  const [query, setQuery] = useState<Query | null>(null);
  const open = (next: Query) => (setDraft(next), setQuery(next));
  const settled = game.deeds.flatMap(({ fate }) => fate ?? []).slice(-4);
  return (
    <>
      <form class="row" onSubmit={(event) => (event.preventDefault(), setQuery({ ...draft, text: draft.text.trim() }))}>
        <select
          aria-label="Kind"
          value={draft.kind}
          onChange={(event) => setDraft({ kind: event.currentTarget.value as Query["kind"], text: "" })}
        >
          <option value="tick">Tick</option>
          <option value="entity">Entity</option>
          <option value="action">Action</option>
        </select>
        <input
          aria-label="What to look up"
          placeholder={HINTS[draft.kind]}
          value={draft.text}
          onInput={(event) => setDraft({ ...draft, text: event.currentTarget.value })}
        />
        <button class="button">Find</button>
      </form>
      {query ? (
        <>
          <button class="link" onClick={() => setQuery(null)}>
            ← Back to the newest
          </button>
          <Result game={game} query={query} />
        </>
      ) : (
        <>
          <p class="quiet">
            The witnesses sign one hash for each tick, and everything in the world hangs from it. Pick anything, and
            your browser fetches its proof and checks it.
          </p>
          {game.me && (
            <>
              <h3>Yours</h3>
              <div class="entries">
                <button onClick={() => open({ kind: "entity", text: `${game.saved.citizen}` })}>
                  <span>Your citizen</span> <code>{game.saved.citizen}</code>
                </button>
                {settled.toReversed().map((fate) => (
                  <button key={fate.id} onClick={() => open({ kind: "action", text: fate.signed })}>
                    <span>{fateInWords(fate)}</span> <code>{short(fate.id)}</code>
                  </button>
                ))}
              </div>
            </>
          )}
          <h3>The newest ticks</h3>
          <div class="entries" aria-label="Ticks" role="group">
            {game.ticks.map((certified) => (
              <button onClick={() => open({ kind: "tick", text: `${certified.tick}` })}>
                <b>{figure(certified.tick)}</b> <Seals game={game} certified={certified} />{" "}
                <code>{short(certified.stateHash)}</code>
              </button>
            ))}
          </div>
        </>
      )}
    </>
  );
}

function Result({ game, query }: Props & { query: Query }) {
  const { found, trouble } = useLookup(`${query.kind} ${query.text}`, query, () => lookUp(game, query));
  if (!found) return <Waiting trouble={trouble} />;
  const { certified, proved, record, title } = found;
  const { header, signature } = certified.certificate;
  const file = `tick-${certified.tick}.json`;
  const facts = {
    "State hash": certified.stateHash,
    "Signed by":
      certified.signers.map((id) => game.cardsAt(certified.tick)[id]!.name).join(", ") || "the founding record",
    ...(proved
      ? {}
      : {
          "Tick before": header.previous,
          Inputs: header.inputs,
          Receipts: header.receipts,
          Entities: header.entities,
          Scenes: header.scenes,
          Signature: signature,
        }),
  };
  return (
    <article class="result">
      <h3>{title}</h3>
      <ProvedAt certified={certified} />
      {record?.type === "citizen" && (
        <p>{GOODS.map((good) => (record.bag[good] ? <Amount good={good} amount={record.bag[good]} /> : null))}</p>
      )}
      <dl>
        {Object.entries(facts).map(([name, value]) => (
          <>
            <dt>{name}</dt>
            <dd>{value}</dd>
          </>
        ))}
      </dl>
      {proved && (
        <>
          <details>
            <summary>What was proved</summary>
            <pre>{toJson(proved.value)}</pre>
          </details>
          <details>
            <summary>The proof, {figure(proved.proof.length / 2)} bytes</summary>
            <pre>{proved.proof}</pre>
          </details>
        </>
      )}
      <div class="row">
        <button class="button" onClick={() => download(file, certified.certificate)}>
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
