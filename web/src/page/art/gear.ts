// Tools, weapons and armour. Each is drawn from its row's slot, tier and colour, so a new row needs no new picture.

import { ITEMS, type Good } from "../../client/index.ts";
import { shade, type Pen } from "./pen.ts";

const CLUBS: Good[] = ["club", "troll_maul"];

/** A tool or weapon, upright, with its grip at (0, 0). */
export function drawHeld(pen: Pen, good: Good): void {
  const { colour, gear } = ITEMS[good];
  const tier = gear?.tier ?? 1;
  const length = 19 + 2 * tier;
  if (gear?.slot === "tool") {
    pen.line(tier > 2 ? "#6e4a26" : "#a87443", 3.5, "M0 7 V-22");
    pen.shape(colour, `M${-9 - tier} -16 Q0 -31 ${9 + tier} -16 Q0 -22 ${-9 - tier} -16Z`);
    if (tier > 2) pen.oval("#f0bd45", 0, -21, 2.2);
  } else if (CLUBS.includes(good)) {
    pen.line("#7a5233", 3.5, "M0 7 V-10");
    pen.shape(colour, `M-2 -6 L${-4 - tier / 2} ${4 - length} Q0 ${-4 - length} ${4 + tier / 2} ${4 - length} L2 -6Z`);
    pen.oval(shade(colour, -0.3), 1, 7 - length, 1.4);
  } else {
    pen.shape(colour, `M-2.500 -3 V${2 - length} L0 ${-3 - length} L2.500 ${2 - length} V-3Z`);
    pen.line(shade(colour, tier > 3 ? 0.7 : -0.2), 1, `M0 -5 V${2 - length}`);
    pen.line("#7a5233", 3.2, "M0 -2 V6");
    pen.line(tier > 2 ? "#f0bd45" : "#8d99a6", 3, `M${-4 - tier / 2} -3 H${4 + tier / 2}`);
  }
}

/** The part of armour that hangs behind a citizen, whose feet are at (0, 0). */
export function drawCape(pen: Pen, good: Good): void {
  const { colour, gear } = ITEMS[good];
  if (gear?.tier !== 2) pen.shape(shade(colour, -0.2), "M-8 -29 H7 L11 -6 Q-2 -2 -16 -6Z");
}

export function drawArmour(pen: Pen, good: Good): void {
  const { colour, gear } = ITEMS[good];
  const tier = gear?.tier ?? 1;
  if (tier === 1) {
    pen.shape(colour, "M-8 -29 H8 L11 -21 L2 -25 L-4 -21 L-7 -7 L-15 -7Z");
    return pen.oval("#ffd75e", 2, -25, 2);
  }
  pen.shape(colour, "M-8 -28 H8 L10 -10 Q0 -7 -10 -10Z");
  for (const y of [-23, -19, -13])
    pen.line(shade(colour, -0.3), 1, `M-7 ${y} q2.300 3 4.700 0 q2.300 3 4.700 0 q2.300 3 4.700 0`);
  for (const x of [-9, 9]) pen.oval(tier > 3 ? "#f0bd45" : shade(colour, 0.45), x, -26, 5, 3.8);
}
