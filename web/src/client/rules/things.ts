import { decode } from "../borsh.ts";
import { Entries } from "../protocol/scenes.ts";
import { Sight, type Creature, type Plot, type Resource, type Speech, type Walk } from "./layouts.ts";

export interface Person {
  type: "citizen";
  walk: Walk;
  /** Written by a stranger, like `speech`: never treat it as markup. */
  name: string;
  speech: Speech | null;
}

/** An entity as it is seen: its parts in a scene, put together. */
export type Thing = { id: number } & (Person | Resource | Creature | Plot);

export function thingsIn(scene: Uint8Array): Thing[] {
  const things: Thing[] = [];
  for (const entries = new Entries(scene); entries.key < Infinity; entries.next()) {
    const id = entries.entity;
    const sight = decode(Sight, entries.sight);
    const last = things.at(-1);
    if (sight.type === "citizen") things.push({ id, ...sight, name: "", speech: null });
    else if (sight.type !== "name" && sight.type !== "speech") things.push({ id, ...sight });
    else if (last?.id !== id || last.type !== "citizen") continue;
    else if (sight.type === "name") last.name = sight.text;
    else last.speech = { at: sight.at, text: sight.text };
  }
  return things;
}
