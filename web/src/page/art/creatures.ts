// Creatures, facing right.

import type { Creature } from "../../client/index.ts";
import type { Picture } from "./pen.ts";

export const CREATURES: Partial<Record<Creature["kind"], Picture>> = {
  hare: {
    reach: 24,
    height: 46,
    shadow: 14,
    draw(pen) {
      pen.oval("#ffffff", -14, -9, 4.5);
      pen.oval("#d9b88c", -2, -9, 12, 9.5);
      pen.oval("#c39f70", -5, -5, 7, 5.5);
      pen.oval("#c39f70", 10, -32, 3, 9, 0.2);
      pen.oval("#d9b88c", 4, -31, 3.4, 9.5, -0.25);
      pen.oval("#f2b5b0", 4, -31, 1.4, 6, -0.25);
      pen.oval("#e6caa2", 9, -18, 8.5, 7.5);
      pen.oval("#f7ecd9", 7, -1, 4, 2.2);
      pen.oval("#2a2222", 11, -19, 1.5, 1.9);
      pen.oval("#d9707a", 17, -16.5, 1.5);
    },
  },
  boar: {
    reach: 34,
    height: 42,
    shadow: 23,
    draw(pen) {
      pen.line("#45302a", 6, "M-14 -9 v7 M-6 -9 v8 M6 -9 v7 M13 -9 v8");
      pen.line("#45302a", 2, "M-21 -20 q-7 -1 -5 -7");
      pen.shape("#45302a", "M-16 -26 l3 -7 l4 4 l4 -7 l4 5 l5 -6 l3 6 l5 -2 l0 9Z");
      pen.oval("#7d5843", -2, -18, 21, 13);
      pen.oval("#926b51", -5, -22, 13, 6);
      pen.oval("#6b4938", 15, -16, 11, 10);
      pen.shape("#45302a", "M9 -24 L10 -33 L17 -25Z");
      pen.box("#dd9b8c", 22, -17, 7, 9, 3);
      pen.line("#fff8e6", 2.6, "M18 -9 Q24 -9 23 -17");
      pen.oval("#1c1616", 18, -20, 1.6);
    },
  },
  wolf: {
    reach: 40,
    height: 52,
    shadow: 24,
    draw(pen) {
      pen.shape("#667085", "M-17 -25 Q-30 -24 -35 -35 Q-37 -15 -17 -16Z");
      pen.line("#566078", 5, "M-9 -14 L-7 -2 M13 -14 L15 -2");
      pen.oval("#7f8aa0", -2, -21, 19, 10);
      pen.line("#7f8aa0", 5.5, "M-14 -16 L-16 -1 M7 -14 L7 0");
      pen.shape("#dfe4ec", "M8 -27 L21 -27 Q21 -14 12 -11Z");
      pen.shape("#566078", "M9 -36 L10 -47 L17 -38Z M17 -38 L21 -47 L24 -35Z");
      pen.oval("#8e99ae", 17, -31, 10, 8.5);
      pen.shape("#dfe4ec", "M21 -31 L34 -29 Q32 -23 19 -24Z");
      pen.oval("#1c1616", 34, -29.5, 2.2);
      pen.oval("#ffd34d", 21, -33, 2.2, 1.6, 0.4);
    },
  },
};
