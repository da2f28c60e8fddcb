// Run by crates/hollowmere/tests/operators/succession.rs, once every founder is gone. A new player has only the world
// id and one address. The last argument is a witness whom the page must name.

import { strict as assert } from "node:assert";
import { launch, Player } from "./player.ts";
import { hostPage } from "./servers.ts";

const [world, url, witness] = process.argv.slice(2) as [string, string, string];
const [host, browser] = await Promise.all([hostPage({ world, witnesses: [url] }), launch()]);
try {
  const player = await (await Player.open(browser, `${host.url}/game/`)).join("Latecomer");
  await player.say("Where have the founders gone?");
  await player.hears("Where have the founders gone?");
  await player.page.locator("button.ticker").click();
  await player.sees(witness);
  const saved = await player.page.evaluate((key) => localStorage.getItem(key), `hollowmere:${world}`);
  assert.equal(JSON.parse(saved!).handovers.length, 4);
  await player.page.reload();
  await player.page.getByLabel("Your citizen").waitFor();
  assert.deepEqual(player.errors, []);
} finally {
  await browser.close();
  host.close();
}
