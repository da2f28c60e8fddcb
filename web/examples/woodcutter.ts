// Joins the world, chops trees, saws a plank and offers it on the market. Every answer is verified on this machine.
//   npx tsx examples/woodcutter.ts [address] [world id]
import { REACH, stock, World } from "hollowmere";

const [address = "http://127.0.0.1:7700", worldId] = process.argv.slice(2);
const world = await World.open(address, worldId);
const me = await world.join("Woodcutter");

while (me.tick!.me!.bag.wood < 10) {
  const tree = me.nearest((thing, now) => thing.type === "resource" && thing.kind === "tree" && stock(thing, now) > 0);
  if (tree && (await me.walkTo(tree.at, REACH))) {
    const { tick, outcome } = await me.act({ type: "gather", resource: tree.id });
    console.log(`tick ${tick}:`, outcome);
  } else await me.next();
}

await me.act({ type: "craft", recipe: "plank" });
const offer = await me.act({ type: "trade", side: "sell", good: "plank", price: 9, amount: 1 });
console.log(`tick ${offer.tick}:`, offer.outcome);
me.close();
