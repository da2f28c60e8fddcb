// Plays Hollowmere's own page in a dev world, from that world's folder: `tsx main-job.mts PROGRAM URL`

import assert from "node:assert";
import { execFileSync } from "node:child_process";
import { launch, Player } from "../../web/test/player.ts";

const [program, url] = process.argv.slice(2) as [string, string];
const { witnesses } = (await (await fetch(new URL("/dev", url))).json()) as { witnesses: { url: string }[] };
const browser = await launch();
try {
  const ada = new Player(await browser.newPage());
  const received: string[] = [];
  ada.page.on("websocket", (socket) => socket.on("framereceived", () => received.push(new URL(socket.url()).host)));
  await ada.page.goto(url);
  await ada.join("Ada");
  await ada.say("Installed and playing");
  await ada.hears("Installed and playing");

  const own = witnesses.findIndex((witness) => new URL(witness.url).host === received.at(-1));
  assert(own >= 0, `the page's stream comes from ${received.at(-1)}`);
  execFileSync(program, ["dev", "stop", `${own}`], { stdio: "inherit" });
  await ada.say("Still here");
  await ada.hears("Still here");
  assert.deepEqual(ada.errors, []);
  console.log(`The page played on after witness ${own} stopped.`);
} finally {
  await browser.close();
}
