import type { Look } from "../../client/index.ts";
import { drawArmour, drawCape, drawHeld } from "./gear.ts";
import { pick, type Pen, type Picture } from "./pen.ts";

/** How many different citizens there are to look at. Few enough that a crowd shares its textures. */
export const LOOKS = 48;

const SKINS = ["#ffdcb8", "#f3c497", "#d9a070", "#a96f47", "#7a4c30"];
const HAIRS = ["#3b2a22", "#6b4226", "#b5612b", "#e8c25e", "#23242e", "#d8d4cc"];
const TUNICS = [
  ["#d9534a", "#a93a38"],
  ["#4a86d9", "#3562a8"],
  ["#e8a93a", "#bd8025"],
  ["#9463c9", "#6e479c"],
  ["#2fa9a0", "#217f7b"],
  ["#e87aa4", "#b9577f"],
  ["#f1e8d2", "#c4b89b"],
  ["#54617a", "#3c465b"],
] as const;

type Headgear = (pen: Pen, hair: string, cloth: string) => void;

const fringe: Headgear = (pen, hair) =>
  pen.shape(hair, "M-12 -37 Q-14 -53 1 -52 Q13 -52 12 -42 Q4 -42 0 -46 Q-3 -41 -7 -41 L-8 -35Z");

const HEADGEAR: Headgear[] = [
  fringe,
  (pen, hair, cloth) => {
    fringe(pen, hair, cloth);
    pen.shape(hair, "M-12 -42 Q-17 -28 -13 -22 L-7 -25 L-7 -40Z");
  },
  (pen, hair, cloth) => {
    fringe(pen, hair, cloth);
    pen.oval(hair, -7, -54, 5.5);
  },
  (pen, hair, cloth) => {
    fringe(pen, hair, cloth);
    pen.oval("#e6c46f", 0, -47, 18, 4.5);
    pen.box("#f3d98c", -9, -58, 18, 11, 5);
    pen.box(cloth, -9, -51, 18, 3, 0);
  },
  (pen, _hair, cloth) => pen.shape(cloth, "M-13 -28 Q-16 -46 -12 -56 Q12 -57 13 -42 Q2 -49 -5 -43 Q-8 -36 -4 -27Z"),
  (pen, hair, cloth) => {
    fringe(pen, hair, cloth);
    pen.shape(cloth, "M-15 -45 L-7 -52 L-7 -66 Q4 -60 8 -52 L15 -46 Q0 -43 -15 -45Z");
    pen.oval("#ffe58a", 1, -51, 1.8);
  },
];

/** A citizen facing right. `stride` is 0 when standing and -1 or 1 in mid-step. */
export function citizen(look: number, stride: number, { tool, weapon, armour }: Look): Picture {
  const skin = pick(SKINS, look, 1);
  const [cloth, shade] = TUNICS[look % TUNICS.length]!;
  return {
    reach: weapon || tool ? 32 : 20,
    height: 70,
    shadow: 14,
    draw(pen) {
      if (tool) pen.turned(-7, -19, -0.55, () => drawHeld(pen, tool));
      if (armour) drawCape(pen, armour);
      pen.line("#4a382e", 6, `M-4 -11 L${-4 - 4 * stride} -2 M4 -11 L${4 + 4 * stride} -2`);
      pen.line(shade, 5.5, `M7 -25 L${10 - 3 * stride} -16`);
      pen.shape(cloth, "M-7 -28 L7 -28 L10 -10 Q0 -7 -10 -10Z");
      pen.box("#5b3d28", -9, -17, 18, 3, 1);
      pen.box("#f4d06a", 1, -17.5, 4, 4, 1);
      pen.line(shade, 5.5, `M-7 -25 L${-10 + 4 * stride} -18`);
      if (armour) drawArmour(pen, armour);
      pen.oval(skin, -10.5 + 5 * stride, -15, 3);
      pen.oval(skin, 0, -39, 12, 11.5);
      pen.oval("#2a2222", 1, -37.5, 1.5, 2.1);
      pen.oval("#2a2222", 8, -37.5, 1.5, 2.1);
      pen.oval("#f0706055", -2.5, -33, 2.6, 1.7);
      HEADGEAR[Math.floor(look / TUNICS.length) % HEADGEAR.length]!(pen, pick(HAIRS, look, 2), shade);
      if (weapon) pen.turned(12 - 3 * stride, -16, 0.4, () => drawHeld(pen, weapon));
      if (weapon) pen.oval(skin, 12 - 3 * stride, -15, 3);
    },
  };
}
