// What a client needs to know of a game: how to read and write its bytes.

import * as b from "./borsh.ts";
import { savable } from "./json.ts";
import type { Area } from "./protocol/layouts.ts";
import {
  ACCOUNT_OUTCOMES,
  ACCOUNT_OUTCOME_TAG,
  AccountVerb,
  accountVerbOf,
  RawRecord,
  type Account,
} from "./protocol/records.ts";
import type { Scene } from "./protocol/scenes.ts";
import { eachEntry, entityOf, type Leaf } from "./protocol/trie.ts";
import { copier } from "./values.ts";

/** What a game's bytes decode to. */
export interface Types {
  verb: unknown;
  outcome: unknown;
  /** Any record. */
  entity: object;
  /** The record of a citizen, which has the fields of its account too. */
  citizen: Account;
  /** An entity as those nearby see it. */
  thing: unknown;
  page: unknown;
}

/** `defineGame` makes one. */
export interface Game<T extends Types> {
  /** As in the founding record. */
  name: string;
  verb: b.Codec<T["verb"]>;
  outcome: b.Decoder<T["outcome"]>;
  entity: b.Decoder<T["entity"]>;
  page: b.Decoder<T["page"]>;
  join(name: string): T["verb"];
  asCitizen(entity: T["entity"]): T["citizen"] | null;
  thingsIn(scene: Scene, area: Area): T["thing"][];
}

/** For annotations, as in `Client<TypesOf<typeof game>>`. */
export type TypesOf<G> = G extends Game<infer T> ? T : never;

/** The layouts of a game's bytes. What is left out stays a `Uint8Array`. */
export interface Layouts<Verb, Outcome, Body, Sight, Page> {
  name: string;
  verb?: b.Codec<Verb>;
  outcome?: b.Codec<Outcome>;
  body?: b.Codec<Body>;
  sight?: b.Codec<Sight>;
  page?: b.Codec<Page>;
}

/** A join or a change of keys, which the rules never see. */
export type EngineVerb = { type: "engine"; verb: AccountVerb };
/** What came of such a verb, or of an action that met a bug in the rules. */
export type EngineOutcome = { type: "engine"; result: (typeof ACCOUNT_OUTCOMES)[number] };

/** A body or a sight without bytes is null. */
export interface Entity<Body, Sight> {
  area: Area | null;
  body: Body | null;
  sights: (Sight | null)[];
}

/** Each sight has the place that it has in its entity. */
export interface Thing<Sight> {
  id: number;
  sights: (Sight | null)[];
}

export interface TypesFor<Verb, Outcome, Body, Sight, Page> {
  verb: Verb | EngineVerb;
  outcome: Outcome | EngineOutcome;
  entity: Entity<Body, Sight> & Partial<Account>;
  citizen: Entity<Body, Sight> & Account;
  thing: Thing<Sight> & { area: Area };
  page: Page;
}

const EngineOutcome = b.union({ engine: { result: b.oneOf(ACCOUNT_OUTCOMES) } }, { engine: ACCOUNT_OUTCOME_TAG });
const isEngines = (value: unknown) => (value as { type?: unknown } | null)?.type === "engine";

export function defineGame<
  Verb = Uint8Array,
  Outcome = Uint8Array,
  Body = Uint8Array,
  Sight = Uint8Array,
  Page = Uint8Array,
>(layouts: Layouts<Verb, Outcome, Body, Sight, Page>): Game<TypesFor<Verb, Outcome, Body, Sight, Page>> {
  const raw = b.rest as b.Codec<any>;
  const { name, verb = raw, outcome = raw, body = raw, sight = raw, page = raw } = layouts;
  const read = <T>(codec: b.Codec<T>, bytes: Uint8Array) => (bytes.length ? b.decode(codec, bytes) : null);
  const thingsOf = byLeaf((bytes) => {
    const things: Thing<Sight>[] = [];
    eachEntry(bytes, (key, start, end) => {
      if (things.at(-1)?.id !== entityOf(key)) things.push({ id: entityOf(key), sights: [] });
      const { sights } = things.at(-1)!;
      while (sights.length < key % 128) sights.push(null);
      sights.push(read(sight, bytes.subarray(start, end)));
    });
    for (const { sights } of things) savable(sights);
    return things;
  });
  return {
    name,
    page,
    verb: {
      read: (reader) =>
        accountVerbOf(reader.peek()) ? { type: "engine", verb: AccountVerb.read(reader) } : verb.read(reader),
      write(value, out) {
        if (isEngines(value)) return AccountVerb.write((value as EngineVerb).verb, out);
        const start = out.length;
        verb.write(value as Verb, out);
        if (accountVerbOf(out[start])) throw new RangeError(`A verb that begins with ${out[start]} is the engine's.`);
      },
    },
    outcome: { read: (reader) => (reader.peek() === ACCOUNT_OUTCOME_TAG ? EngineOutcome : outcome).read(reader) },
    entity: {
      read(reader) {
        const record = RawRecord.read(reader);
        const sights = record.sights.map(({ bytes }) => read(sight, bytes));
        return { area: record.area, body: read(body, record.body), sights, ...record.account };
      },
    },
    join: (name) => ({ type: "engine", verb: { type: "join", name } }),
    asCitizen: (entity) => (entity.keys ? (entity as typeof entity & Account) : null),
    thingsIn: (scene, area) => thingsOf(scene).map(({ id, sights }) => ({ id, sights, area })),
  };
}

/** A leaf holds all parts of its entities, and is decoded once for as long as it does not change. Callers get copies. */
export function byLeaf<T>(decodeLeaf: (bytes: Uint8Array) => T[], copy?: (things: T[]) => T[]): (scene: Scene) => T[] {
  const makers = new WeakMap<Leaf, () => T[]>();
  const makerOf = ({ bytes }: Leaf) => copier(() => decodeLeaf(new Uint8Array(bytes)), copy);
  const thingsOf = (leaf: Leaf) => (makers.get(leaf) ?? makers.set(leaf, makerOf(leaf)).get(leaf)!)();
  return ({ leaves }) => ([] as T[]).concat(...leaves.map(thingsOf));
}
