// Works until it tops the board: `npm run bot [-- URL [WORLD_ID]]`

import { World } from "hollowmere/engine";
import { boardId, game } from "./game.ts";

const [url = "http://127.0.0.1:7700", id] = process.argv.slice(2);
const world = await World.open(game, url, id);
const me = await world.join("Worker");
const board = boardId(world.founding.record);
me.name([board]);

function isFirst(): boolean {
  const body = me.tick?.entities.get(board)?.body;
  return body?.type === "board" && body.best[0]?.citizen === me.citizen;
}

while (!isFirst()) await me.act({ type: "work" });
console.log("At the top of the board.");
me.close();
