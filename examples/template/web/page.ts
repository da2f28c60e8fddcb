import { World, type TypesOf } from "hollowmere/engine";
import { element, enter, numberIn, show } from "./enter.ts";
import { boardId, game } from "./game.ts";

// Pass the world's id as well if the page is hosted apart from the witnesses.
const world = await World.open(game, location.origin);
const me = await enter(world);
const board = boardId(world.founding.record);
me.name([board]);

async function act(verb: TypesOf<typeof game>["verb"]): Promise<void> {
  const fate = await me.act(verb);
  show("last", JSON.stringify(fate.outcome ?? fate.type));
}

let ripeTree: number | undefined;
element("plant").onclick = () => act({ type: "plant" });
element("pick").onclick = () => act({ type: "pick", tree: ripeTree! });
element("walk").onclick = () => act({ type: "walk", to: { x: numberIn("x"), y: numberIn("y") } });
element("play").hidden = false;

me.on("health", (health) => show("health", health === "live" ? "" : health));
me.on("tick", ({ tick, things, entities }) => {
  // A tick from history, after a lost connection, shows nothing.
  if (!things) return;
  const { area, body } = me.me;
  if (body?.type === "player") show("status", `Tick ${tick}: ${body.apples} apples, at ${area?.x}, ${area?.y}`);
  show("around", ...things.map(({ area, sights }) => `${area.x}, ${area.y}: ${JSON.stringify(sights[0])}`));

  const here = things.filter((thing) => thing.area.x === area?.x && thing.area.y === area.y);
  ripeTree = here.find(({ sights: [sight] }) => sight?.type === "tree" && sight.is_ripe)?.id;
  element("pick").disabled = ripeTree === undefined;

  const scores = entities.get(board)?.body;
  if (scores?.type === "board") show("board", ...scores.best.map(({ player }) => `${player.apples} ${player.name}`));
});
