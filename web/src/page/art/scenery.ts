// What stands on the land. A resource is drawn by how much is left of it: 0 (spent), 1 (low) or 2 (plenty).

import { ITEMS, RESOURCES, type Region, type ResourceKind } from "../../client/index.ts";
import { shade, type Pen, type Picture } from "./pen.ts";
import { paletteOf } from "./regions.ts";

export const VARIETIES = 8;

/** A kind without a picture of its own is drawn as rock or as a plant, in the colour of what it gives. */
export function resource(kind: ResourceKind, left: number, variety: number, region: Region): Picture {
  if (kind === "tree") return tree(variety, left, region);
  if (kind === "quarry") return quarry(left);
  if (kind === "herbs") return herbs(left, "#9a6fe0");
  if (kind === "vein") return vein(left, "#5f5c75", "#e8823a");
  if (kind === "oak") return enlarged(tree(3, left, "greenwood", ["#7c6a1e", "#b39a2c", "#ead35c"]), 1.4);
  if (kind === "bogwood") return trunk(left);
  const { skill, gives } = RESOURCES[kind];
  const { colour } = ITEMS[gives];
  if (kind === "starfall") return enlarged(vein(left, "#352d52", shade(colour, 0.4)), 1.3);
  return enlarged(skill === "mining" ? vein(left, "#a39b8c", colour) : herbs(left, colour), 1.3);
}

const enlarged = ({ reach, height, shadow = 0, draw }: Picture, factor: number): Picture => ({
  reach: reach * factor,
  height: height * factor,
  shadow: shadow * factor,
  draw: (pen) => pen.moved(0, 0, factor, () => draw(pen)),
});

const trunk = (left: number): Picture => ({
  reach: 44,
  height: 52,
  shadow: 36,
  draw: (pen) =>
    pen.moved(0, 0, [0.5, 0.8, 1][left]!, () => {
      pen.line("#3b3530", 6, "M4 -20 L0 -36 L-7 -44 M0 -36 L8 -42");
      pen.line("#4a4139", 22, "M-26 -9 L26 -19");
      pen.line("#6f9a52", 6, "M-12 -21 L2 -24 M14 -26 L22 -27");
      pen.oval("#8a7a62", -28, -8.5, 8, 10.5);
      pen.oval("#3b3530", -28, -8.5, 4, 6);
      for (const x of [-4, 6, 17]) pen.oval("#d7f59a", x, -10 - x / 5, 3.5, 2);
    }),
});

function stump(pen: Pen, height: number): void {
  pen.shape("#7a5233", `M-10 1 Q-6 -4 -6 ${-height} L6 ${-height} Q6 -4 10 1 Q0 4 -10 1Z`);
  pen.line("#5d3c26", 2, `M2 -1 L2 ${3 - height}`);
}

function broadleaf(pen: Pen, [dark, mid, light]: readonly [string, string, string]): void {
  // prettier-ignore
  const puffs = [[-19, -42, 16], [19, -42, 16], [0, -38, 17], [-12, -61, 17], [13, -60, 17], [0, -71, 15]] as const;
  for (const [x, y, radius] of puffs) pen.oval(dark, x, y, radius);
  for (const [x, y, radius] of puffs) pen.oval(mid, x - 2, y - 4, radius - 4);
  pen.oval(light, -8, -73, 9, 6, -0.4);
  pen.oval(light, -21, -54, 5, 4, -0.5);
  pen.line(dark, 2, "M3 -54 Q9 -49 15 -54 M-14 -44 Q-9 -40 -4 -44");
}

function pine(pen: Pen): void {
  for (const [y, width] of [
    [-20, 29],
    [-40, 23],
    [-58, 16],
  ] as const) {
    pen.shape(
      "#226552",
      `M${-width} ${y} Q-8 ${y - 16} 0 ${y - 34} Q8 ${y - 16} ${width} ${y} Q0 ${y + 9} ${-width} ${y}Z`,
    );
    pen.shape("#358a62", `M${4 - width} ${y - 2} Q-7 ${y - 17} 0 ${y - 32} Q3 ${y - 14} 2 ${y + 1}Z`);
  }
}

const tree = (variety: number, left: number, region: Region, ownLeaves?: [string, string, string]): Picture => ({
  reach: 40,
  height: left ? 98 : 24,
  shadow: [14, 21, 27][left],
  draw(pen) {
    stump(pen, left ? 30 : 12);
    if (left === 0) {
      pen.oval("#e3bd84", 0, -12, 7.5, 4);
      return pen.oval("#c2955c", 0, -12, 3, 1.5);
    }
    const { pines, leaves } = paletteOf(region);
    const colours = ownLeaves ?? leaves[variety % leaves.length];
    pen.moved(0, left === 1 ? -6 : 0, left === 1 ? 0.74 : 1, () => {
      if (variety < pines) pine(pen);
      else if (colours) broadleaf(pen, colours);
      else
        pen.line(
          "#4a382e",
          6,
          "M0 -28 L-2 -56 L4 -78 M0 -36 L-18 -50 L-22 -66 M-1 -46 L17 -56 L24 -70 M-18 -50 L-29 -52",
        );
    });
  },
});

function crag(pen: Pen, dark: string, mid: string, light: string): void {
  pen.shape(dark, "M-23 0 L-20 -20 L-7 -34 L11 -31 L22 -15 L24 0 L4 5Z");
  pen.shape(mid, "M-22 -1 L-19 -20 L-7 -33 L4 -19 L2 3Z");
  pen.shape(light, "M-18 -21 L-7 -33 L10 -30 L14 -23 L2 -17Z");
}

export const boulder = (variety: number, region: Region): Picture => ({
  reach: 34,
  height: 44,
  shadow: 29,
  draw: (pen) =>
    pen.moved(0, 2, (variety % 2 ? 1 : -1) * (0.8 + 0.1 * (variety >> 1)), () => {
      pen.shape("#77827f", "M-26 -2 Q-29 -22 -12 -32 Q6 -40 19 -27 Q30 -14 26 -1 Q0 9 -26 -2Z");
      pen.shape("#939e98", "M-24 -10 Q-25 -23 -11 -31 Q5 -38 16 -27 Q14 -12 -4 -9Z");
      pen.shape(
        region === "highlands" ? "#f4f8fa" : shade(paletteOf(region).ground, -0.15),
        "M-17 -27 Q0 -42 15 -30 Q12 -24 6 -27 Q1 -20 -5 -25 Q-11 -21 -17 -27Z",
      );
      pen.line("#5d6866", 1.5, "M12 -12 L16 -6 L14 0");
    }),
});

const quarry = (left: number): Picture => ({
  reach: 32,
  height: 44,
  shadow: 27,
  draw(pen) {
    const block = (x: number, y: number, size: number) =>
      pen.moved(x, y, size, () => {
        pen.shape("#c9c2b2", "M-12 -3 L0 2 L0 -11 L-12 -16Z");
        pen.shape("#a39b8c", "M12 -3 L0 2 L0 -11 L12 -16Z");
        pen.shape("#efe9d9", "M-12 -16 L0 -11 L12 -16 L0 -21Z");
      });
    if (left === 2) block(0, -17, 1.05);
    block(-12, -1, left ? 1 : 0.4);
    block(12, 1, left === 2 ? 1 : 0.4);
    block(-1, 6, 0.42);
  },
});

const vein = (left: number, rock: string, ore: string): Picture => ({
  reach: 32,
  height: 46,
  shadow: left ? 27 : 18,
  draw(pen) {
    pen.moved(0, 0, left ? 1 : 0.6, () => crag(pen, shade(rock, -0.26), rock, shade(rock, 0.22)));
    const nuggets = [
      [-11, -11, 1.1],
      [11, -9, 0.9],
      [0, -27, 1.2],
      [17, -22, 0.7],
    ] as const;
    for (const [x, y, size] of nuggets.slice(0, 2 * left)) {
      pen.moved(x, y, size, () => {
        pen.shape(ore, "M-5 1 L-3 -6 L3 -8 L6 -1 L1 4Z");
        pen.shape(shade(ore, 0.5), "M-2 -5 L2 -6 L0 -1Z");
      });
    }
  },
});

const herbs = (left: number, flowers: string): Picture => ({
  reach: 26,
  height: 46,
  shadow: left ? 17 : 11,
  draw(pen) {
    for (const [x, y] of (
      [
        [0, -33],
        [-12, -26],
        [13, -25],
      ] as const
    ).slice(0, [0, 1, 3][left])) {
      pen.line("#2f7d4b", 2.5, `M0 -2 Q${x} -10 ${x} ${y}`);
      for (const [up, radius] of [
        [4, 4.5],
        [-1, 4],
        [-6, 2.8],
      ] as const)
        pen.oval(flowers, x, y + up, radius, 3.2);
      pen.oval(shade(flowers, 0.6), x - 1, y - 2, 1.6);
    }
    pen.moved(0, 0, left ? 1 : 0.6, () => {
      for (const side of [-1, 1]) {
        pen.oval("#2f8a58", 11 * side, -4, 10, 4, -0.3 * side);
        pen.oval("#4db56e", 6 * side, -8, 9, 3.6, -0.9 * side);
      }
    });
  },
});

export const waystone: Picture = {
  reach: 44,
  height: 104,
  shadow: 38,
  draw(pen) {
    pen.oval("#7b8594", 0, 0, 32, 12);
    pen.oval("#b4bcc6", 0, -5, 32, 12);
    pen.oval("#98a2b0", 0, -6, 22, 7.5);
    pen.shape("#566078", "M-15 -6 L-12 -78 L0 -96 L12 -78 L15 -6 L0 -2Z");
    pen.shape("#7683a0", "M-15 -6 L-12 -78 L0 -96 L-1 -2Z");
    pen.line("#8ff5ee", 2.6, "M0 -74 L7 -64 L0 -54 L-7 -64Z M0 -54 L0 -22 M-6 -44 L0 -38 L6 -44 M-6 -33 L0 -27 L6 -33");
  },
};

export const freePlot: Picture = {
  reach: 32,
  height: 40,
  isFlat: true,
  draw(pen) {
    pen.box("#c9b06a66", -25, -24, 50, 36, 6);
    pen.context.setLineDash([6, 6]);
    pen.line("#fff7e6cc", 2, "M-25 -24 H25 V12 H-25Z");
    pen.context.setLineDash([]);
    pen.oval("#14342a33", 0, -2, 7, 3);
    pen.box("#7a5233", -2, -18, 4, 16, 1);
    pen.box("#7a5233", -11.5, -32.5, 23, 18, 4);
    pen.box("#f0dcae", -10, -31, 20, 15, 3);
    pen.shape("#b5573f", "M-5 -23 L0 -28 L5 -23 L3 -23 L3 -20 L-3 -20 L-3 -23Z");
  },
};

const ROOFS = [
  ["#c8563f", "#a3412f"],
  ["#4f79a8", "#3b5d86"],
  ["#d9ae55", "#b58a3b"],
  ["#5d8f7b", "#47725f"],
] as const;
export const HOUSE_COLOURS = ROOFS.length;

/** The size from which a house has each shape. */
export const HOUSE_STAGES = [
  { from: 1, name: "tent" },
  { from: 6, name: "cabin" },
  { from: 20, name: "cottage" },
  { from: 50, name: "manor" },
  { from: 120, name: "towered hall" },
] as const;
export const houseStage = (size: number) =>
  Math.max(
    0,
    HOUSE_STAGES.findLastIndex(({ from }) => size >= from),
  );

export function house(stage: number, plot: number): Picture {
  const [roof, roofShade] = ROOFS[plot % HOUSE_COLOURS]!;
  const half = [0, 25, 31, 33, 33][stage]!;
  const wall = [0, 28, 34, 58, 58][stage]!;
  const window = (pen: Pen, x: number, y: number) => {
    pen.box("#5d3c26", x - 6.5, y - 6.5, 13, 13, 2);
    pen.box("#ffdf85", x - 5, y - 5, 10, 10, 1);
    pen.line("#5d3c26", 1.2, `M${x} ${y - 5} v10 M${x - 5} ${y} h10`);
  };
  return {
    reach: 54,
    height: [52, 66, 80, 104, 132][stage]!,
    shadow: half + 8 + (stage ? 0 : 24),
    draw(pen) {
      if (stage === 0) {
        pen.shape(roofShade, "M-8 -40 L14 -42 L31 0 L12 5Z");
        pen.shape("#f3e6c6", "M-8 -40 L13 5 L-30 4Z");
        pen.shape("#4a382e", "M-8 -22 L0 4 L-16 4Z");
        return pen.line("#7a5233", 2.5, "M-8 -40 L-8 -47");
      }
      if (stage === 4) {
        pen.box("#b7b3a8", 20, -92, 26, 94, 2);
        pen.shape(roofShade, "M16 -92 L33 -127 L50 -92Z");
      }
      pen.box(stage === 1 ? "#a87443" : "#f3e6c6", -half, 4 - wall, 2 * half, wall, 2);
      if (stage === 1) pen.line("#85582f", 1.5, `M-24 -3 h48 M-24 -10 h48 M-24 -17 h48`);
      else pen.box("#a9a59a", -half, -4, 2 * half, 8, 2);
      if (stage >= 2) pen.line("#7a5233", 3, `M${1 - half} -4 V${6 - wall} M${half - 1} -4 V${6 - wall}`);
      if (stage >= 3) pen.line("#7a5233", 3, `M${1 - half} -27 H${half - 1}`);
      if (stage >= 2) pen.box("#8e8a82", -half + 9, -wall - 40, 10, 20, 1);
      const [eave, ridge] = [6 - wall, -wall - (stage === 1 ? 22 : 28)];
      pen.box("#00000026", -half, eave, 2 * half, 4, 0);
      pen.shape(roof, `M${-half - 6} ${eave} L${8 - half} ${ridge} H${half - 8} L${half + 6} ${eave}Z`);
      for (const row of [0.3, 0.62, 0.96]) {
        const reach = half - 9 + 14 * row;
        pen.line(roofShade, 2, `M${-reach} ${ridge + (eave - ridge) * row} H${reach}`);
      }
      pen.shape("#5d3c26", "M-17 3 V-12 Q-10.500 -22 -4 -12 V3Z");
      pen.oval("#f4d06a", -7, -5, 1.2);
      window(pen, half - 15, -12);
      if (stage >= 3) for (const x of [-17, 0, 17]) window(pen, x, -39);
    },
  };
}
