// Run by crates/hollowmere/tests/deployments/sizes.rs. Joins from the founding record alone, and says what it found.
import { World } from "../src/client/index.ts";

const world = await World.open(process.argv.at(-1)!, undefined, { keepsChain: false });
await world.tick();
const client = await world.join("Latecomer");
const { outcome } = await client.act({ type: "say", text: "hello" });
console.log(`${outcome?.type} as ${client.citizen} among ${world.founding.committeeAt().cards.length} seats`);
client.close();
process.exit();
