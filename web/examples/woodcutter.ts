// Joins the world, chops trees and sells the wood. Every answer is verified on this machine.
//   npx tsx examples/woodcutter.ts [address] [world id]
import { REACH, stock, World } from "hollowmere";

const [address = "http://127.0.0.1:7700", worldId] = process.argv.slice(2);
const world = await World.open(address, worldId);
const bot = await world.join("Woodcutter");

for (let chopped = 0; chopped < 4;) {
  const tree = bot.nearest((thing, now) => thing.type === "resource" && thing.kind === "tree" && stock(thing, now) > 0);
  if (tree && (await bot.walkTo(tree.at, REACH))) {
    const { outcome } = await bot.act({ type: "gather", resource: tree.id });
    if (outcome?.type === "gathered") chopped += outcome.amount;
    console.log(outcome);
  } else await bot.next();
}

const { outcome } = await bot.act({ type: "trade", side: "sell", good: "wood", price: 2, amount: 4 });
console.log(outcome?.type === "traded" ? "Offered the wood:" : "No offer was made:", outcome);
bot.close();
