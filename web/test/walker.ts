// Watches the map's pixels and labels while a key walks, as the player's eye would.

import type { Player } from "./player.ts";

export interface Frame {
  atMs: number;
  /** Of the citizen's name, in pixels of the world, from where it first stood. */
  place: { x: number; y: number };
  /** How many pixels around the middle have the amber of what is pending. */
  amber: number;
}

// The camera follows the citizen, so its place is the label's less the ground's. The first picture of a frame is a
// square of ground, which tells the ground's shift up to a multiple of its side.
const WATCH = `(() => {
  const canvas = document.querySelector("#map canvas"), context = canvas.getContext("2d");
  const [frames, keys, shift] = [[], [], { x: 0, y: 0 }];
  let [last, isFirst] = [null, true];
  const draw = context.drawImage.bind(context);
  context.drawImage = (image, x, y, side, ...rest) => {
    if (isFirst && last) for (const [axis, at] of Object.entries({ x, y }))
      shift[axis] += at - last[axis] - side * Math.round((at - last[axis]) / side);
    if (isFirst) [last, isFirst] = [{ x, y }, false], queueMicrotask(note);
    side ? draw(image, x, y, side, ...rest) : draw(image, x, y);
  };
  function note() {
    isFirst = true;
    const [x, y] = document.querySelector(".label.own").style.transform.match(/-?\\d+/g).map(Number);
    const { data } = context.getImageData(canvas.width / 2 - 100, canvas.height / 2 - 60, 200, 120);
    let amber = 0;
    for (let at = 0; at < data.length; at += 4) amber += data[at] === 0xff && data[at + 1] === 0xc2 && data[at + 2] === 0x4d;
    frames.push({ atMs: performance.now(), place: { x: x - shift.x, y: y - shift.y }, amber });
  }
  for (const type of ["keydown", "keyup"]) addEventListener(type, ({ timeStamp }) => keys.push(timeStamp));
  window.takeWalk = () => ({ frames: frames.splice(0), keys: keys.splice(0) });
})()`;

/** Each call of the result gives the frames since the last call, and the times at which keys went down or up. */
export async function watchWalks({ page }: Player): Promise<() => Promise<{ frames: Frame[]; keys: number[] }>> {
  await page.evaluate(WATCH);
  return () => page.evaluate("takeWalk()");
}
