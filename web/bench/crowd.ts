// Measures the page: first idle in an empty world, and then in a crowd that walks and talks around one waystone, all on
// one screen. Run `cargo xtask build` first.
//   npx tsx bench/crowd.ts [citizens] [screenshot.png]

import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { WebSocket } from "ws";
import { decode, encode, toHex } from "../src/client/borsh.ts";
import { AREA_TILES, Land, Verb, World } from "../src/client/index.ts";
import { signedBytes } from "../src/client/protocol/actions.ts";
import { Reply, Request } from "../src/client/protocol/layouts.ts";
import { Unpacker } from "../src/client/protocol/packed.ts";
import { Verifier } from "../src/client/protocol/verifier.ts";
import { startDevWorld } from "../test/dev-world.ts";
import { DESKTOP, launch, PHONE, Player } from "../test/player.ts";

const [size = "2000", screenshot] = process.argv.slice(2);
/** The peak workload's 30,000 actions a second among 40,000. */
const ACTIONS_A_TICK = 0.45;
const SETTLE_MS = 6_000;
const MEASURE_MS = 15_000;

const dev = await startDevWorld("--bots", "0");
const world = await World.open(dev.url, dev.id);
const watcher = world.watch(new Land(world.founding.record.world).middle);
const browser = await launch();
const devtools = await browser.newBrowserCDPSession();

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

/** Of all of Chromium's processes together, so the worker and the compositor count too. */
async function processorMs(): Promise<number> {
  const { processInfo } = await devtools.send("SystemInfo.getProcessInfo");
  return 1000 * processInfo.reduce((sum, { cpuTime }) => sum + cpuTime, 0);
}

/** Node's own, since the library signs too slowly for a crowd. */
function newKey() {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  return { key: toHex(publicKey.export({ format: "der", type: "spki" }).subarray(-32)), privateKey };
}

async function gatherCrowd(): Promise<void> {
  const doors = await Promise.all([...dev.witnesses, ...dev.witnesses].map(({ url }) => connect(url)));
  const square = (watcher.land.middle.x + 0.5) * AREA_TILES;
  const near = (reach: number) => square + Math.round((2 * Math.random() - 1) * reach);
  const crowd = Array.from({ length: Number(size) }, (_, i) => ({
    citizen: world.founding.record.world.citizens + i,
    ...newKey(),
    used: 0n,
  }));
  watcher.on("tick", ({ tick, things }) => {
    const present = new Set(things?.map(({ id }) => id));
    let joins = world.founding.record.world.joins_per_tick;
    for (const member of crowd) {
      const { citizen, key, privateKey } = member;
      if (present.has(citizen) ? Math.random() > ACTIONS_A_TICK : joins-- <= 0) continue;
      let verb: Verb = { type: "move", to: { x: near(12), y: near(7) } };
      if (!present.has(citizen)) verb = { type: "join", name: `Visitor ${citizen}` };
      else if (Math.random() < 0.06) verb = { type: "say", text: `It is busy here in tick ${tick}.` };
      const [sequence, expiry] = [member.used++, tick + 10];
      const body = { world: dev.id.slice(0, 8), citizen, key, sequence, expiry, verb: encode(Verb, verb) };
      const action = { body, signature: sign(null, signedBytes(dev.id, body), privateKey) };
      doors[citizen % doors.length]!.send(encode(Request, { type: "submit", action }));
    }
  });
  await watcher.next(({ tick, things }) => {
    const count = things?.filter(({ type }) => type === "citizen").length ?? 0;
    if (tick % 50 === 0) console.log(`${count} have joined`);
    return count >= crowd.length;
  });
}

/** What the worker does for each tick, timed here in Node. */
async function measureChecking(): Promise<void> {
  const verifier = new Verifier((await World.open(dev.url)).founding, watcher.follow);
  const socket = await connect(dev.witnesses[0]!.url);
  socket.send(encode(Request, { type: "lean" }));
  socket.send(encode(Request, verifier.hello(0n)));
  const frames: Buffer[] = [];
  socket.on("message", (frame: Buffer) => [1, 7].includes(frame[0]!) && frames.push(frame));
  await watcher.next(() => frames.length > 30);
  socket.terminate();
  const unpacker = new Unpacker();
  const times = frames.map((frame) => {
    const start = performance.now();
    verifier.verify(unpacker.unpack(decode(Reply, frame)) as Reply & { type: "update" });
    return performance.now() - start;
  });
  console.log(
    `checking a tick: ${spread(times.slice(1))}; first update ${frames[0]!.length} B, then ${frames.at(-1)!.length} B`,
  );
}

/** The player stands still, or else moves the mouse and speaks all the time. */
async function measurePage(name: string, device: typeof DESKTOP, { isActive = false, slowdown = 1 } = {}) {
  const player = await (await Player.open(browser, dev.url, device)).join("Ada");
  const { page } = player;
  await (await page.context().newCDPSession(page)).send("Emulation.setCPUThrottlingRate", { rate: slowdown });
  await page.waitForTimeout(SETTLE_MS);
  const [startMs, processorStartMs] = [performance.now(), await processorMs()];
  // As text, because a function would be sent with helpers that the page does not have.
  const { frames, certified } = await page.evaluate<Record<"frames" | "certified", number[]>>(`(async () => {
    const [times, certified, end] = [new Set(), [], performance.now() + ${MEASURE_MS}];
    // Only the frames that the page asks for are counted.
    const request = requestAnimationFrame;
    requestAnimationFrame = (draw) => request((now) => (times.add(now), draw(now)));
    const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
    const shown = async (selector) => { do await new Promise(request); while (!document.querySelector(selector)); };
    while (${isActive} && performance.now() < end) {
      await sleep(600 * Math.random());
      const [input, start] = [document.querySelector(".chat input"), performance.now()];
      dispatchEvent(new Event("pointermove"));
      input.value = "Hello " + certified.length;
      input.dispatchEvent(new Event("input"));
      await null;
      input.form.requestSubmit();
      await shown(".deeds .pending");
      await shown(".deeds .certified:last-child");
      certified.push(performance.now() - start);
    }
    await sleep(end - performance.now());
    return { frames: [...times].slice(1).map((time, at) => time - [...times][at]), certified };
  })()`);
  const cores = ((await processorMs()) - processorStartMs) / (performance.now() - startMs);
  const rate = (1000 * frames.length) / frames.reduce((sum, ms) => sum + ms);
  // The slowed processor is imitated by spinning, so its time means nothing.
  const cost = slowdown === 1 ? `${cores.toFixed(2)} cores, ${((1000 * cores) / rate).toFixed(1)} ms a frame, ` : "";
  console.log(`${name}: ${cost}${rate.toFixed(1)} frames/s (${spread(frames)})`);
  if (isActive) console.log(`  ${certified.length} actions, until shown as certified: ${spread(certified)}`);
  if (screenshot && name === "crowd") await page.screenshot({ path: screenshot });
  await page.context().close();
}

try {
  await measurePage("idle", DESKTOP);
  await gatherCrowd();
  await measureChecking();
  await measurePage("crowd", DESKTOP, { isActive: true });
  await measurePage("crowd, watching", DESKTOP);
  await measurePage("crowd, phone size, processor slowed 4x", PHONE, { isActive: true, slowdown: 4 });
} finally {
  watcher.close();
  await browser.close();
  await dev.stop();
}
