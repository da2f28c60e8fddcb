// Measures the page in a crowd: citizens join a dev world, and walk and talk around one waystone, all on one screen.
//   npx tsx bench/crowd.ts [citizens] [screenshot.png]

import { once } from "node:events";
import { WebSocket } from "ws";
import { decode, encode } from "../src/client/borsh.ts";
import { AREA_TILES, Key, Land, Verb, World } from "../src/client/index.ts";
import { Reply, Request } from "../src/client/protocol/layouts.ts";
import { Verifier } from "../src/client/protocol/verifier.ts";
import { startDevWorld } from "../test/dev-world.ts";
import { DESKTOP, launch, PHONE, Player } from "../test/player.ts";

const [size = "1000", screenshot] = process.argv.slice(2);
/** The peak workload's 30,000 actions a second among 40,000. */
const ACTIONS_A_TICK = 0.45;
const MEASURE_MS = 15_000;

const dev = await startDevWorld("--bots", "0");
const world = await World.open(dev.url, dev.id);
const watcher = world.watch(new Land(world.founding.record.world).middle);
const browser = await launch();

async function connect(url: string): Promise<WebSocket> {
  const socket = new WebSocket(`${url.replace("http", "ws")}/v1/stream`);
  await once(socket, "open");
  return socket;
}

function spread(values: number[]): string {
  const at = (share: number) =>
    values.toSorted((one, other) => one - other)[Math.floor(share * (values.length - 1))]!.toFixed(1);
  return `p50 ${at(0.5)}, p99 ${at(0.99)}, max ${at(1)} ms`;
}

async function gatherCrowd(): Promise<void> {
  const doors = await Promise.all([...dev.witnesses, ...dev.witnesses].map(({ url }) => connect(url)));
  const square = (watcher.land.middle.x + 0.5) * AREA_TILES;
  const near = (reach: number) => square + Math.round((2 * Math.random() - 1) * reach);
  const crowd = Array.from({ length: Number(size) }, (_, i) => ({
    citizen: world.founding.record.world.citizens + i,
    key: new Key(),
    used: 0n,
  }));
  watcher.on("tick", ({ tick, things }) => {
    const present = new Set(things?.map(({ id }) => id));
    let joins = world.founding.record.world.joins_per_tick;
    for (const member of crowd) {
      const { citizen, key } = member;
      if (present.has(citizen) ? Math.random() > ACTIONS_A_TICK : joins-- <= 0) continue;
      let verb: Verb = { type: "move", to: { x: near(12), y: near(7) } };
      if (!present.has(citizen)) verb = { type: "join", name: `Visitor ${citizen}` };
      else if (Math.random() < 0.06) verb = { type: "say", text: `It is busy here in tick ${tick}.` };
      const action = key.sign(dev.id, {
        citizen,
        sequence: member.used++,
        expiry: tick + 10,
        verb: encode(Verb, verb),
      });
      doors[citizen % doors.length]!.send(encode(Request, { type: "submit", action }));
    }
  });
  await watcher.next(({ things }) => crowd.every(({ citizen }) => things?.some(({ id }) => id === citizen)));
}

/** What the worker does for each tick, timed here in Node. */
async function measureChecking(): Promise<void> {
  const verifier = new Verifier((await World.open(dev.url)).founding, watcher.follow);
  const socket = await connect(dev.witnesses[0]!.url);
  socket.send(encode(Request, verifier.hello(0n)));
  const frames: Buffer[] = [];
  socket.on("message", (frame: Buffer) => frame[0] === 1 && frames.push(frame));
  await watcher.next(() => frames.length > 30);
  socket.terminate();
  const times = frames.map((frame) => {
    const start = performance.now();
    verifier.verify(decode(Reply, frame) as Reply & { type: "update" });
    return performance.now() - start;
  });
  console.log(
    `checking a tick: ${spread(times.slice(1))}; first update ${frames[0]!.length} B, then ${frames.at(-1)!.length} B`,
  );
}

async function measurePage(name: string, url: string, device: typeof DESKTOP, slowdown = 1): Promise<void> {
  const player = await (await Player.open(browser, url, device)).join("Ada");
  const { page } = player;
  await (await page.context().newCDPSession(page)).send("Emulation.setCPUThrottlingRate", { rate: slowdown });
  await page.waitForTimeout(3_000);
  // As text, because a function would be sent with helpers that the page does not have.
  const { frames, pending, certified } = await page.evaluate<
    Record<"frames" | "pending" | "certified", number[]>
  >(`(async () => {
    const [frames, pending, certified, end] = [[], [], [], performance.now() + ${MEASURE_MS}];
    const frame = () => new Promise(requestAnimationFrame);
    const shown = async (selector) => { do await frame(); while (!document.querySelector(selector)); };
    const clicking = (async () => {
      for (let i = 0; performance.now() < end; i++) {
        await new Promise((resolve) => setTimeout(resolve, 600 * Math.random()));
        const [input, start] = [document.querySelector(".chat input"), performance.now()];
        input.value = "Hello " + i;
        input.dispatchEvent(new Event("input"));
        await null;
        input.form.requestSubmit();
        await shown(".deeds .pending");
        pending.push(performance.now() - start);
        await shown(".deeds .certified:last-child");
        certified.push(performance.now() - start);
      }
    })();
    for (let last = await frame(), now; (now = await frame()) < end; last = now) frames.push(now - last);
    await clicking;
    return { frames, pending, certified };
  })()`);
  console.log(`${name}: ${((1000 * frames.length) / MEASURE_MS).toFixed(1)} frames/s (${spread(frames)})`);
  console.log(`  ${pending.length} actions shown as pending: ${spread(pending)}; as certified: ${spread(certified)}`);
  if (screenshot && name === "desktop") await page.screenshot({ path: screenshot });
  await page.context().close();
}

try {
  await gatherCrowd();
  await measureChecking();
  await measurePage("desktop", dev.url, DESKTOP);
  await measurePage("desktop, WebGL", `${dev.url}/?renderer=webgl`, DESKTOP);
  await measurePage("phone size, processor slowed 4x", dev.url, PHONE, 4);
} finally {
  watcher.close();
  await browser.close();
  await dev.stop();
}
