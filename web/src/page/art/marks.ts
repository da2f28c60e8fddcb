// Marks on the map that are not part of the world.

import { BELOW, type Picture } from "./pen.ts";

const RING = "M-24 0 a24 12 0 1 0 48 0 a24 12 0 1 0 -48 0";

const ring = (colour: string, dashes: number[], size = 1.1): Picture => ({
  reach: 32,
  height: 18,
  draw(pen) {
    pen.context.setLineDash(dashes);
    pen.moved(0, 0, size, () => pen.line(colour, 3, RING));
  },
});

export const MARKS = {
  /** Dashed amber means asked for, and solid green means certified, here and in the panels alike. */
  pending: ring("#ffc24d", [6, 8.5]),
  certified: ring("#6ff0b4", []),
  own: ring("#ffffff", [], 0.8),
  arrow: { reach: 18, height: 36, draw: (pen) => pen.shape("#ffd75e", "M0 0 L-13 -16 H-5 V-31 H5 V-16 H13Z") },
} satisfies Record<string, Picture>;

/** The picture in the amber of what is pending, and without a shadow. */
export const ghostOf = (picture: Picture): Picture => ({
  ...picture,
  shadow: undefined,
  draw(pen) {
    picture.draw(pen);
    pen.context.globalCompositeOperation = "source-atop";
    pen.box("#ffc24ddd", -picture.reach, -picture.height, 2 * picture.reach, picture.height + BELOW, 0);
  },
});
