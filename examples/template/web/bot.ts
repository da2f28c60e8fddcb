// Plants and picks until it is on the board: `npm run bot [-- URL [WORLD_ID]]`

import { World } from "hollowmere/engine";
import { boardId, game } from "./game.ts";

const [url = "http://127.0.0.1:7700", id] = process.argv.slice(2);
const world = await World.open(game, url, id);
const me = await world.join("Bot");
const board = boardId(world.founding.record);

function isOnBoard(): boolean {
  const body = me.tick?.entities.get(board)?.body;
  return body?.type === "board" && body.best.some(({ citizen }) => citizen === me.citizen);
}

while (!isOnBoard()) {
  const { outcome } = await me.act({ type: "plant" });
  if (outcome?.type !== "planted") continue;
  const { tree } = outcome;
  me.name([board, tree]);
  await me.next(({ entities }) => {
    const entity = entities.get(tree);
    return entity === null || (entity?.body?.type === "tree" && entity.body.is_ripe);
  });
  console.log((await me.act({ type: "pick", tree })).outcome);
}
console.log("On the board.");
me.close();
