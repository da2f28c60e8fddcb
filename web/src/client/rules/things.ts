import { decode } from "../borsh.ts";
import { byLeaf } from "../game.ts";
import { eachEntry, entityOf } from "../protocol/trie.ts";
import { copyOf } from "../values.ts";
import {
  Sight,
  splitName,
  type Creature,
  type Look,
  type Offer,
  type Plot,
  type Resource,
  type Speech,
  type Walk,
} from "./layouts.ts";

export interface Person {
  type: "citizen";
  walk: Walk;
  /** Written by a stranger, like `speech`: never treat it as markup. */
  name: string;
  /** Unique, unlike the name, which may itself look like one: show it in a way that no name can have. */
  handle?: string;
  look: Look;
  /** Its text has a line for each saying of that tick. */
  speech: Speech | null;
  /** It may be seen for some ticks after its `until`. */
  offer?: Offer;
}

/** An entity as it is seen: its parts in a scene, put together. */
export type Thing = { id: number } & (Person | Resource | Creature | Plot);

const bare = (): Look => ({ tool: null, weapon: null, armour: null });

export const thingsIn = byLeaf(decodeLeaf, (things) => things.map(copyThing));

/** A crowd is thousands of people in each tick, and objects of a known shape are copied several times as fast. */
function copyThing(thing: Thing): Thing {
  if (thing.type !== "citizen" || thing.offer) return copyOf(thing);
  const { id, type, walk, name, handle, look, speech } = thing;
  const copy: Thing = {
    id,
    type,
    walk: { to: { x: walk.to.x, y: walk.to.y }, from_dx: walk.from_dx, from_dy: walk.from_dy, started: walk.started },
    name,
    look: { tool: look.tool, weapon: look.weapon, armour: look.armour },
    speech: speech && { at: speech.at, text: speech.text },
  };
  if (handle !== undefined) copy.handle = handle;
  return copy;
}

function decodeLeaf(bytes: Uint8Array): Thing[] {
  const things: Thing[] = [];
  eachEntry(bytes, (key, start, end) => {
    const id = entityOf(key);
    const sight = decode(Sight, bytes.subarray(start, end));
    const last = things.at(-1);
    if (sight.type === "citizen") things.push({ id, ...sight, name: "", look: bare(), speech: null });
    else if (sight.type !== "name" && sight.type !== "speech" && sight.type !== "offer") things.push({ id, ...sight });
    else if (last?.id !== id || last.type !== "citizen") return;
    else if (sight.type === "name") Object.assign(last, splitName(sight.text), { look: sight.look });
    else if (sight.type === "offer") last.offer = { to: sight.to, until: sight.until, terms: sight.terms };
    else last.speech = { at: sight.at, text: sight.text };
  });
  return things;
}
