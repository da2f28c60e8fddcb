import { blake3 } from "@noble/hashes/blake3.js";
import { b, World, type TypesOf } from "hollowmere/engine";
import { element, enter, numberIn, show } from "./enter.ts";
import { boardId, fortId, game, REVEAL_TICKS, Sealed } from "./game.ts";

const world = await World.open(game, location.origin);
const me = await enter(world);
const board = boardId(world.founding.record);
/** The fort of the last bid, which is followed from anywhere. */
let fort = fortId(world.founding.record, me.me.area!);

async function act(verb: TypesOf<typeof game>["verb"]) {
  const fate = await me.act(verb);
  show("last", JSON.stringify(fate.outcome ?? fate.type));
  return fate.outcome;
}

async function bid(): Promise<void> {
  const [gold, salt, at] = [numberIn("gold"), crypto.getRandomValues(new Uint8Array(16)), me.me.area!];
  fort = fortId(world.founding.record, at);
  const sealed = await act({ type: "seal", hash: blake3(b.encode(Sealed, { citizen: me.citizen, gold, salt })) });
  if (sealed?.type !== "done") return;
  await me.next(({ tick, entities }) => {
    const body = entities.get(fort)?.body;
    return body?.type === "fort" && tick + REVEAL_TICKS >= (body.siege_ends ?? 0);
  });
  await act({ type: "reveal", at, gold, salt });
}

const place = () => ({ x: numberIn("x"), y: numberIn("y") });
const verbs = {
  Work: () => act({ type: "work" }),
  Go: () => act({ type: "go", to: place() }),
  Found: () => act({ type: "found", name: element("text").value }),
  Enlist: () => act({ type: "enlist", guild: numberIn("text") }),
  Chat: () => act({ type: "chat", text: element("text").value }),
  Send: () => act({ type: "send", to: place(), gold: numberIn("gold") }),
  Bid: bid,
  Crash: () => act({ type: "crash" }),
};
for (const [textContent, onclick] of Object.entries(verbs))
  element("verbs").append(Object.assign(document.createElement("button"), { textContent, onclick }));
element("play").hidden = false;

me.on("health", (health) => show("health", health === "live" ? "" : health));
me.on("tick", ({ tick, things, entities }) => {
  if (!things) return;
  const { area, body } = me.me;
  const guild = body && "guild" in body ? body.guild : null;
  me.name(guild === null ? [board, fort] : [board, fort, guild]);
  show("status", `Tick ${tick}, at ${area?.x}, ${area?.y}: ${JSON.stringify(body)}`);
  show("around", ...things.map(({ area, sights }) => `${area.x}, ${area.y}: ${JSON.stringify(sights[0])}`));
  for (const named of [...entities.values()].map((entity) => entity?.body)) {
    if (named?.type === "board") show("board", ...named.best.map(({ points, name }) => `${points} ${name}`));
    if (named?.type === "guild") show("chat", ...named.chat.map(({ from, text }) => `${from}: ${text}`));
  }
});
