// Creatures, facing right.

import { CREATURES, ITEMS, type CreatureKind } from "../../client/index.ts";
import { shade, type Picture } from "./pen.ts";

export const creature = (kind: CreatureKind) => PICTURES[kind] ?? beast(ITEMS[CREATURES[kind].drops].colour);

/** For a kind without a picture of its own, in the colour of what it drops. */
const beast = (colour: string): Picture => ({
  reach: 30,
  height: 54,
  shadow: 22,
  draw(pen) {
    pen.line(shade(colour, -0.35), 7, "M-9 -10 V-2 M9 -10 V-2");
    pen.shape("#f3e6c6", "M-12 -36 L-16 -49 L-4 -39Z M12 -36 L17 -49 L4 -39Z");
    pen.oval(colour, 0, -23, 21, 18);
    for (const x of [2, 13]) pen.oval("#ffd34d", x, -27, 3, 2.4);
    pen.line("#1c1616", 2, "M1 -16 H14");
  },
});

const PICTURES: Partial<Record<CreatureKind, Picture>> = {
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
  bear: {
    reach: 44,
    height: 58,
    shadow: 31,
    draw(pen) {
      pen.line("#46301f", 11, "M-10 -14 V-4 M18 -14 V-4");
      pen.oval("#6b4528", -4, -28, 28, 19);
      pen.oval("#7f5634", 0, -37, 17, 11);
      pen.line("#6b4528", 12, "M-21 -18 V-3 M9 -18 V-3");
      for (const x of [16, 30]) pen.oval("#553620", x, -45, 5);
      pen.oval("#7f5634", 24, -33, 13, 12);
      pen.oval("#d3ac7e", 33, -29, 7, 5.5);
      pen.oval("#1c1616", 38, -31, 2.6);
      pen.oval("#1c1616", 27, -36, 1.8);
      pen.line("#fff8e6", 1.5, "M10 0 v2 M13 0 v2 M-20 0 v2 M-17 0 v2");
    },
  },
  golem: {
    reach: 40,
    height: 76,
    shadow: 28,
    draw(pen) {
      pen.box("#5d6672", -17, -20, 13, 21, 4);
      pen.box("#6f7986", 4, -20, 13, 21, 4);
      pen.shape("#838e9b", "M-23 -52 L-12 -59 H14 L24 -51 L15 -18 H-15Z");
      pen.shape("#a2adb8", "M-21 -51 L-11 -58 H13 L6 -44 H-12Z");
      pen.shape("#6f7986", "M-24 -53 L-33 -44 L-35 -16 L-22 -14 L-21 -36Z M25 -53 L33 -44 L36 -16 L23 -14 L22 -36Z");
      pen.box("#949fab", -6, -71, 21, 19, 5);
      pen.shape("#6aa34f", "M-31 -47 L-23 -55 L-13 -58 L-19 -50Z");
      pen.line("#ffab4d", 2.4, "M2 -62 h2 M10 -62 h2 M2 -44 L-3 -36 L4 -32 L0 -24");
    },
  },
  wight: {
    reach: 34,
    height: 70,
    shadow: 15,
    draw(pen) {
      pen.shape("#8fc4b4", "M-12 -46 Q-16 -24 -22 -8 L-12 -13 L-8 -4 L-1 -12 L6 -5 L9 -14 L15 -10 Q12 -28 13 -46Z");
      pen.shape("#b8e3d3", "M-13 -44 Q-14 -64 -2 -66 Q16 -64 15 -44 Q2 -34 -13 -44Z");
      pen.oval("#17302e", 4, -50, 8, 8.5);
      for (const x of [1, 8]) pen.oval("#d7f59a", x, -51, 1.9, 2.4);
      pen.line("#8fc4b4", 6, "M4 -35 L21 -33");
      pen.line("#eaf7ef", 1.6, "M23 -34 l6 -3 M23 -33 h7 M23 -32 l5 4");
    },
  },
  drake: {
    reach: 56,
    height: 78,
    shadow: 32,
    draw(pen) {
      pen.shape("#a83626", "M-18 -28 Q-38 -18 -51 -36 Q-48 -6 -16 -13Z");
      pen.line("#8a2b20", 7, "M-8 -14 V-3 M16 -14 V-3");
      pen.oval("#c8472f", -2, -23, 23, 13);
      pen.oval("#f4b866", 4, -16, 15, 5.5);
      pen.line("#c8472f", 8, "M-15 -16 V-2 M9 -16 V-2");
      pen.line("#c8472f", 12, "M14 -27 Q24 -32 25 -46");
      pen.shape("#f08a45", "M4 -33 L-2 -72 Q-14 -58 -34 -58 Q-26 -50 -28 -42 Q-16 -42 -12 -32Z");
      pen.line("#8a2b20", 2.4, "M4 -33 L-2 -72 M2 -36 L-31 -57");
      pen.shape("#f3e6c6", "M21 -55 L14 -67 L27 -57Z");
      pen.shape("#d9583a", "M18 -48 Q22 -60 33 -56 L47 -49 Q45 -42 24 -41Z");
      pen.oval("#ffe27a", 31, -51, 2.4, 1.7, 0.4);
    },
  },
  troll: {
    reach: 58,
    height: 106,
    shadow: 38,
    draw(pen) {
      pen.line("#4f6e50", 16, "M-14 -22 V-5 M14 -22 V-5");
      pen.oval("#678a5f", 0, -51, 31, 32);
      pen.oval("#93b07e", 5, -43, 19, 18);
      pen.shape("#7a5233", "M-26 -30 H26 L22 -16 L10 -20 L2 -12 L-8 -20 L-22 -15Z");
      pen.line("#5a7c56", 14, "M-26 -66 Q-41 -48 -37 -26 M27 -64 L40 -42");
      pen.shape("#6b4528", "M39 -32 L38 -86 Q47 -98 54 -84 L44 -32Z");
      pen.oval("#678a5f", 41, -42, 8);
      pen.shape("#5a7c56", "M-8 -84 L-20 -92 L-9 -74Z");
      pen.oval("#76996a", 8, -80, 18, 16);
      pen.shape("#3b2a22", "M-5 -91 L-2 -102 L4 -95 L10 -103 L13 -95 L19 -97 L18 -91Z");
      pen.oval("#5a7c56", 16, -78, 6, 5);
      for (const x of [7, 20]) pen.oval("#ffd34d", x, -85, 2.4, 2);
      pen.line("#263530", 2, "M3 -69 H21");
      pen.shape("#fff8e6", "M2 -69 L1 -78 L6 -69Z M19 -69 L24 -77 L23 -69Z");
    },
  },
  wyrm: {
    reach: 92,
    height: 150,
    shadow: 72,
    draw(pen) {
      const body = "M-58 -16 Q-52 -62 -26 -40 Q-8 -4 22 -16 Q52 -30 26 -68 Q8 -104 36 -116";
      pen.shape("#1f6f70", "M-50 -8 Q-80 0 -87 -34 Q-72 -18 -60 -28Z");
      pen.shape(
        "#b78cf0",
        "M-62 -44 L-62 -66 L-48 -56 L-38 -74 L-30 -56 L-16 -60 L-16 -44Z M12 -66 L-8 -76 L6 -86 L-8 -104 L10 -106 L6 -128 L26 -122Z",
      );
      pen.line("#1f6f70", 30, body);
      pen.line("#2f9a8f", 20, body);
      pen.context.setLineDash([1, 12]);
      pen.line("#8ff5dc", 6, body);
      pen.context.setLineDash([]);
      pen.shape("#e9fff7", "M30 -128 L16 -146 L40 -132Z M42 -131 L38 -147 L51 -130Z");
      pen.shape("#1f6f70", "M34 -106 L76 -96 Q68 -86 36 -95Z");
      pen.shape("#e9fff7", "M56 -110 l3 9 l3 -9 M67 -110 l3 8 l3 -8");
      pen.shape("#38ab9c", "M22 -116 Q32 -138 54 -130 L85 -118 Q86 -108 50 -108 Q30 -100 22 -116Z");
      pen.oval("#ffe27a", 51, -121, 5, 3, 0.4);
      pen.oval("#1c1616", 52, -121, 1.2, 2.8);
    },
  },
};
