// What a newcomer is shown, one step at a time. A lesson is learnt by the certified outcome of the same name.

import { creatureHealth, stock, type Thing } from "../client/index.ts";
import type { Game, Panel } from "./game.ts";

export interface Lesson {
  name: string;
  title: string;
  text: string;
  /** The map points at the nearest such thing. */
  thing?: (thing: Thing, now: number) => boolean;
  /** This button is lit. */
  panel?: Panel | "chat";
  isDevOnly?: boolean;
}

const LESSONS: Lesson[] = [
  {
    name: "moved",
    title: "Take a walk",
    text: "Click or tap the ground. The ring is amber while your step is pending, and green once the witnesses have certified it.",
  },
  {
    name: "gathered",
    title: "Chop some wood",
    text: "Click a tree. You walk over and keep chopping. Stone, ore and herbs work the same way.",
    thing: (thing, now) => thing.type === "resource" && thing.kind === "tree" && stock(thing, now) > 0,
  },
  { name: "crafted", title: "Saw a plank", text: "Open Craft, and turn two wood into a plank.", panel: "craft" },
  { name: "said", title: "Say hello", text: "Type in the chat box. Everyone nearby hears it.", panel: "chat" },
  {
    name: "fought",
    title: "Hunt a hare",
    text: "Creatures drop coins and hides. Leave the wolves until you have a sword.",
    thing: (thing, now) => thing.type === "creature" && thing.kind === "hare" && creatureHealth(thing, now) > 0,
  },
  {
    name: "built",
    title: "Make a home",
    text: "Claim a free plot for 10 coins and one piece of wood. The more you build, the grander it gets.",
    thing: (thing) => thing.type === "plot" && thing.owner === null,
    panel: "build",
  },
  { name: "traded", title: "Try the market", text: "Sell what you gathered, or buy what you lack.", panel: "market" },
  {
    name: "deposited",
    title: "Bank your coins",
    text: "If you faint, you lose a tenth of what you carry.",
    panel: "bank",
  },
  {
    name: "proofs",
    title: "Take nobody's word",
    text: "No server runs this world. Your browser checked everything you just did. Open Proofs to see how.",
    panel: "proofs",
  },
  {
    name: "halted",
    title: "Now try to break it",
    text: "Open the witnesses at the top and split the network. The world halts rather than fork.",
    panel: "witnesses",
    isDevOnly: true,
  },
];

export const lessonsOf = (game: Game) => LESSONS.filter((lesson) => game.source.dev || !lesson.isDevOnly);

export function nextLesson(game: Game): Lesson | undefined {
  if (!game.me || game.saved.lessons.includes("all")) return undefined;
  return lessonsOf(game).find(({ name }) => !game.saved.lessons.includes(name));
}
