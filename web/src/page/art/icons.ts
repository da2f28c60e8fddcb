// Small pictures for the panels, drawn within 40 units around (0, 0).

import { ITEMS, type Good } from "../../client/index.ts";
import { drawArmour, drawCape, drawHeld } from "./gear.ts";
import { paint, shade, type Pen } from "./pen.ts";

export type IconName =
  Good | "bag" | "skills" | "craft" | "market" | "bank" | "build" | "travel" | "proofs" | "keys" | "friends" | "heart";

const slab = (pen: Pen, top: string, front: string, side: string) => {
  pen.shape(front, "M-16 0 L7 3 L7 12 L-16 9Z");
  pen.shape(side, "M7 3 L16 -7 L16 2 L7 12Z");
  pen.shape(top, "M-16 0 L-6 -10 L16 -7 L7 3Z");
};

const lump = (pen: Pen, dark: string, light: string) => {
  pen.shape(dark, "M-15 8 L-12 -6 L-2 -13 L11 -9 L15 7 L2 13Z");
  pen.shape(light, "M-12 -5 L-2 -12 L10 -8 L2 0Z");
};

const bar = (pen: Pen, colour: string) => slab(pen, shade(colour, 0.5), colour, shade(colour, -0.25));

function log(pen: Pen, bark: string, core: string): void {
  pen.line(bark, 15, "M-8 6 L9 -6");
  pen.line(shade(bark, -0.25), 1.5, "M1 -3 L10 -9 M3 3 L12 -4");
  pen.oval(core, -9, 6.5, 7);
  pen.oval(shade(core, -0.2), -9, 6.5, 3);
}

function ore(pen: Pen, rock: string, nuggets: string): void {
  lump(pen, rock, shade(rock, 0.28));
  pen.shape(nuggets, "M-9 3 l3 -4 l4 3 l-3 5Z M5 3 l4 -3 l2 5 l-4 2Z M-2 -7 l3 -2 l2 3 l-3 2Z");
}

function plant(pen: Pen, flowers: string): void {
  pen.line("#2f8a58", 2.5, "M-4 15 Q0 6 2 -6");
  pen.oval("#4db56e", -8, 4, 8, 3.6, 0.7);
  pen.oval("#4db56e", 7, 6, 8, 3.6, -0.5);
  for (const y of [-3, -8, -13]) pen.oval(flowers, 2, y, 6.5 + y / 4, 3.4);
}

function skin(pen: Pen, colour: string): void {
  pen.shape(colour, "M-14 -12 L-5 -10 L0 -15 L5 -10 L14 -12 Q7 0 14 12 L4 10 L0 15 L-4 10 L-14 12 Q-7 0 -14 -12Z");
  pen.oval(shade(colour, 0.3), 0, 0, 4.5, 8);
}

function flask(pen: Pen, colour: string): void {
  pen.box("#b9844a", -4, -16, 8, 7, 2);
  pen.box("#d8f0f2", -5, -11, 10, 8, 2);
  pen.oval("#d8f0f2", 0, 4, 12);
  pen.shape(colour, "M-9.500 2 H9.500 A9.500 10 0 0 1 -9.500 2Z");
}

function fang(pen: Pen, colour: string): void {
  pen.shape(colour, "M-14 6 Q6 6 12 -15 Q18 12 -9 15Z");
  pen.line(shade(colour, -0.3), 3, "M-13 6 L-9 14");
}

/** All gear, and any other good without a picture of its own, is drawn from its row in the table. */
function drawGood(pen: Pen, good: Good): void {
  const { gear, heals, colour } = ITEMS[good];
  if (gear?.slot === "armour") pen.moved(1, 21, 1.2, () => (drawCape(pen, good), drawArmour(pen, good)));
  else if (gear) pen.turned(-7, 8, 0.75, () => pen.moved(0, 0, 1.05, () => drawHeld(pen, good)));
  else if (heals) flask(pen, colour);
  else lump(pen, colour, shade(colour, 0.35));
}

const ICONS: Partial<Record<IconName, (pen: Pen, good: Good) => void>> = {
  coin(pen) {
    pen.oval("#d99a26", 0, 0, 14);
    pen.oval("#ffd75e", -0.5, -1, 12);
    pen.line("#d99a26", 2.5, "M-0.500 -8 L5 -1 L-0.500 6 L-6 -1Z");
  },
  wood: (pen) => log(pen, "#8a5c36", "#ecc88f"),
  oak: (pen) => log(pen, "#5d3c1e", "#e0a23c"),
  bogwood: (pen) => log(pen, "#433c36", "#8a7a62"),
  stone: (pen) => lump(pen, "#aaa394", "#e6e0d0"),
  ore: (pen) => ore(pen, "#524f68", "#f0903f"),
  star_ore: (pen) => ore(pen, "#352d52", "#b9adff"),
  herb: (pen) => plant(pen, "#a67ff0"),
  moonwort: (pen) => plant(pen, "#c9d6ff"),
  hide: (pen) => skin(pen, "#b07c4c"),
  pelt: (pen) => skin(pen, "#7f8aa0"),
  tusk: (pen) => fang(pen, "#f3e6c6"),
  wyrm_tooth: (pen) => fang(pen, "#9df5de"),
  scale(pen) {
    pen.shape("#c8472f", "M-12 -11 Q0 -16 12 -11 Q14 7 0 16 Q-14 7 -12 -11Z");
    pen.line("#f08a45", 2, "M0 -9 V9 M-6 -7 Q-7 1 -4 5 M6 -7 Q7 1 4 5");
  },
  plank(pen) {
    pen.shape("#b9844a", "M-17 7 L-8 15 L17 -5 L17 -8Z");
    pen.shape("#e8bc7c", "M-17 5 L8 -14 L17 -8 L-8 12Z");
    pen.line("#c9985a", 1.2, "M-9 4 L7 -8 M-4 5 L9 -5");
  },
  brick: (pen) => slab(pen, "#e58a66", "#c8563f", "#a3412f"),
  iron: (pen) => bar(pen, "#8d99a6"),
  steel: (pen) => bar(pen, "#b4cbe0"),
  star_steel: (pen) => bar(pen, "#9d8cff"),
  salve: (pen) => flask(pen, "#ec5f7c"),
  skills: (pen) =>
    pen.shape(
      "#ffd75e",
      "M0 -15 L4.500 -5 L15 -4 L7 3.500 L9.500 14 L0 8.500 L-9.500 14 L-7 3.500 L-15 -4 L-4.500 -5Z",
    ),
  heart: (pen) => pen.shape("#ec5f6c", "M0 13 Q-19 0 -13 -9 Q-6 -16 0 -6 Q6 -16 13 -9 Q19 0 0 13Z"),
  bag(pen) {
    pen.shape("#c08a52", "M-8 -15 Q0 -11 8 -15 L5 -7 Q18 3 13 12 Q0 18 -13 12 Q-18 3 -5 -7Z");
    pen.line("#f4d06a", 3, "M-6 -6 H6 l4 6");
  },
  craft(pen) {
    pen.line("#c08a52", 5, "M-11 13 L5 -5");
    pen.shape("#c3ccd8", "M-5 -9 L2 -16 L16 -2 L9 5Z");
  },
  market(pen) {
    pen.line("#c08a52", 3, "M-12 -3 V13 M12 -3 V13");
    pen.box("#c08a52", -14, 6, 28, 8, 1);
    pen.shape("#f7efdc", "M-12 -14 H12 L16 -3 H-16Z");
    pen.shape("#d9534a", "M-12 -14 h4 L-10 -3 H-16Z M-2 -14 h4 L3 -3 H-3Z M8 -14 h4 L16 -3 H10Z");
  },
  bank(pen) {
    pen.shape("#b07c4c", "M-15 13 V-4 Q-15 -12 -7 -12 H7 Q15 -12 15 -4 V13Z");
    pen.line("#f4d06a", 2.5, "M-15 -1 H15 M-9 -11 V13 M9 -11 V13");
    pen.box("#ffe9a3", -3, -4, 6, 9, 2);
  },
  build(pen) {
    pen.box("#f3e6c6", -11, -2, 22, 16, 1);
    pen.shape("#c8563f", "M-16 -1 L0 -15 L16 -1Z");
    pen.box("#5d3c26", -3, 4, 7, 10, 1);
  },
  travel(pen) {
    pen.shape("#f3e6c6", "M-15 -10 L-5 -13 L5 -10 L15 -13 V10 L5 13 L-5 10 L-15 13Z");
    pen.shape("#dccba2", "M-5 -13 L5 -10 V13 L-5 10Z");
    pen.line("#d9534a", 2.2, "M-10 6 Q-3 -6 2 2 M6 -7 l5 5 m0 -5 l-5 5");
  },
  proofs(pen) {
    pen.shape("#5fd0a0", "M0 -15 Q7 -10 13 -10 Q14 9 0 16 Q-14 9 -13 -10 Q-7 -10 0 -15Z");
    pen.line("#ffffff", 3.4, "M-6 0 L-1 5 L6 -5");
  },
  friends(pen) {
    pen.shape("#6fb7e8", "M0 12 Q0 -1 8 -1 Q16 -1 16 12Z");
    pen.oval("#c98f62", 8, -8, 5.5);
    pen.shape("#e8806f", "M-15 14 Q-15 1 -6 1 Q3 1 3 14Z");
    pen.oval("#f5cfa6", -6, -6, 6);
  },
  keys(pen) {
    pen.line("#ffd75e", 4.5, "M-2 2 L13 -13 M7 -7 l5 5 M-7 1 a6 6 0 1 0 0.100 0");
  },
};

const drawn = new Map<IconName, string>();

export function iconUrl(name: IconName): string {
  if (!drawn.has(name)) {
    const picture = {
      reach: 20,
      height: 24,
      draw: (pen: Pen) => pen.moved(0, -4, 1, () => (ICONS[name] ?? drawGood)(pen, name as Good)),
    };
    drawn.set(name, paint(picture, 2.4).toDataURL());
  }
  return drawn.get(name)!;
}
