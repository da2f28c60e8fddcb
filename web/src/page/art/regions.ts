// How each region looks. One that has no entry here is painted from its colour in the table.

import { AREA_TILES, REGIONS, type Land, type Region } from "../../client/index.ts";
import { shade } from "./pen.ts";

export interface Palette {
  ground: string;
  paving: string;
  shore: string;
  water: string;
  /** Flowers, embers and the like. */
  specks: string[];
  /** The dark, middle and light colour of each kind of broadleaf tree. With none, the trees are bare. */
  leaves: [string, string, string][];
  /** Of eight trees. */
  pines: number;
}

const GREEN: Palette["leaves"] = [
  ["#2f7d4b", "#44a055", "#74c465"],
  ["#3b8443", "#5ea844", "#9bce5c"],
];
const MEADOW: Palette = {
  ground: "#82be5b",
  paving: "#d5c39a",
  shore: "#e9dba2",
  water: "#62c0d2",
  specks: ["#fff7e6", "#ffe27a", "#f7b2d0"],
  leaves: [...GREEN, ...GREEN, ["#b8662c", "#e0923a", "#f6c45a"]],
  pines: 3,
};

// prettier-ignore
const PALETTES: Partial<Record<Region, Partial<Palette>>> = {
  meadow: MEADOW,
  greenwood: { ground: "#4c9150", paving: "#ab9268", shore: "#97a566", water: "#469fae", specks: ["#8fb4ff", "#fff7e6"],
    leaves: [["#1d5a3a", "#2c7a45", "#55a557"], ["#2a6230", "#47883a", "#7cb54e"]], pines: 2 },
  highlands: { ground: "#a3b193", paving: "#c9c6bb", shore: "#dfe5e2", water: "#6eaed6", specks: ["#b884c9", "#ffffff"], pines: 8 },
  fen: { ground: "#5f8a70", paving: "#8f8464", shore: "#4e6b53", water: "#4d8a86", specks: ["#d7f59a", "#c9e6dc"],
    leaves: [["#3a5f4a", "#5c8558", "#97b376"], ["#52622f", "#778a42", "#aab866"]], pines: 0 },
  ashlands: { ground: "#7d6a63", paving: "#a89688", shore: "#4a3d3c", water: "#e8702e", specks: ["#ff9a3d", "#ffd06a"], leaves: [], pines: 0 },
  hollow: { ground: "#575280", paving: "#8d87a8", shore: "#3e3a63", water: "#3f8fa8", specks: ["#7ff5e2", "#e2a6ff"],
    leaves: [["#3b2f6e", "#6449a6", "#a583e0"], ["#1f5666", "#2f8590", "#6fd1c4"]], pines: 0 },
};

export function paletteOf(region: Region): Palette {
  const { colour } = REGIONS[region];
  return { ...MEADOW, ...(PALETTES[region] ?? { ground: colour, shore: shade(colour, 0.3) }) };
}

/** The sea around the map looks like its nearest coast. */
export function regionAt(land: Land, x: number, y: number): Region {
  const area = (tile: number) => Math.min(land.areasPerSide - 1, Math.max(0, Math.floor(tile / AREA_TILES)));
  return land.region({ x: area(x), y: area(y) });
}
