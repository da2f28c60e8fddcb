// Looking back, against real witnesses and the follower that keeps the index, and against liars in front of them.

import { execFile } from "node:child_process";
import { readdir, realpath, rm } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { decode, encode, fromHex, toHex } from "../src/client/borsh.ts";
import { accountFor, Explorer, LAST_ID, Verb, World } from "../src/client/index.ts";
import type { Applied, Citizen, Client, Fate } from "../src/client/index.ts";
import { ActionsProof, verifyActions } from "../src/client/protocol/listing.ts";
import { nodeHash, receiptsHash, actionId, EMPTY, isEmpty } from "../src/client/protocol/hashes.ts";
import { HOLLOWMERE, startDevWorld, type DevWorld } from "./dev-world.ts";
import { launch, Player } from "./player.ts";
import { hostPage, startProxy } from "./servers.ts";

let dev: DevWorld;
let world: World;
let indexUrl: string;
let ada: { id: number; record: Citizen; fates: Fate[] };
/** A tick in which Ada and three others each said something. */
let crowded: number;

const get = async (url: string) => (await fetch(url)).json();

beforeAll(async () => {
  dev = await startDevWorld("--bots", "0");
  world = await World.open(dev.url, dev.id);
  [indexUrl] = (await get(`${dev.witnesses[0]!.url}/v1/index`)).others;
  const players = await Promise.all(["Ada", "Bram", "Cleo", "Dag"].map((name) => world.join(name)));
  const me = players[0]!;
  const fates = [];
  for (let nth = 0; nth < 11; nth++) fates.push(await me.act({ type: "say", text: `Line ${nth}` }));
  const together = () => Promise.all(players.map((player) => player.act({ type: "say", text: "All at once" })));
  for (let said: Fate[] = []; new Set(said.map(({ tick }) => tick)).size !== 1;) {
    said = await together();
    fates.push(said[0]!);
    crowded = said[0]!.tick;
  }
  players.forEach((player) => player.close());
  const isIndexed = async () => {
    const { covered } = await get(`${indexUrl}/v1/index`);
    return covered?.first === 1 && covered.newest > crowded;
  };
  await vi.waitUntil(isIndexed, { timeout: 90_000 });
  ada = { id: me.citizen, record: (await world.entity(me.citizen, crowded)).value as Citizen, fates };
});
afterAll(() => dev?.stop());

async function wholePast(explorer: Explorer): Promise<Applied[]> {
  const actions = [];
  for (let through: number | null = ada.record.allowance.at; through !== null;) {
    const past = await explorer.past(ada.id, through);
    actions.push(...past.actions);
    through = past.next;
  }
  return actions;
}

/** An explorer whose first index is a liar, and which has an honest witness for its proofs. */
async function deceived(doctor: (answer: any) => void, canFindAnother = false) {
  const [liar, witness] = await Promise.all([startProxy(indexUrl), startProxy(dev.witnesses[0]!.url)]);
  onTestFinished(() => (liar.close(), witness.close()));
  liar.doctorAnswer = doctor;
  witness.doctorAnswer = (answer) => (answer.others &&= [liar.url, ...(canFindAnother ? [indexUrl] : [])]);
  const wary = new World(world.founding, [witness.url]);
  const lies: string[] = [];
  wary.gateways.on("lie", ({ lie }) => lies.push(lie));
  return { explorer: new Explorer(wary), lies, witness };
}

test("a citizen's whole past is found page by page, and its record proves that nothing is missing", async () => {
  const actions = await wholePast(new Explorer(world));
  expect(actions.map(({ id }) => id).slice(0, -1)).toEqual(ada.fates.map(({ id }) => id).toReversed());
  expect(actions.at(-1)!.verb).toEqual({ type: "join", name: "Ada" });
  expect(accountFor(ada.record, actions)).toEqual({ unlisted: 0, gaps: 0, isWhole: true, isBeyond: false });
  expect(accountFor(ada.record, actions.slice(0, -3))).toMatchObject({ unlisted: 3, gaps: 0, isWhole: false });
});

test("a citizen's past ends with its join, and has nothing of a lapsed holder of its id", async () => {
  // A lapse takes too long to wait for, so one of Ada's later actions is passed off as a newcomer's join.
  const [heirs, joinedAt] = [new World(world.founding, world.gateways.all()), ada.fates[5]!.tick];
  heirs.actions = async (...place) => {
    const proved = await world.actions(...place);
    for (const action of place[0] === joinedAt ? proved.value.actions : [])
      action.outcome = { type: "joined", at: { x: 0, y: 0 }, inherited: true };
    return proved;
  };
  expect((await wholePast(new Explorer(heirs))).at(-1)!.tick).toBe(joinedAt);
});

test("the id that `act --json` prints finds the action", async () => {
  const run = (...words: string[]) => promisify(execFile)(HOLLOWMERE, words, { cwd: dev.folder });
  await run("join", "Eli", "--at", dev.witnesses[0]!.url);
  const { action, tick } = JSON.parse((await run("act", "--json", "say", "Find me")).stdout);
  const found = async () => (await new Explorer(world).action(action))?.value;
  await expect.poll(found).toMatchObject({ tick, verb: { type: "say", text: "Find me" } });
  expect(await new Explorer(world).action("00".repeat(32))).toBeNull();
});

test("an index that leaves a tick out is noticed, and one that makes a tick up is dropped", async () => {
  const hidden = ada.fates[5]!;
  const hiding = await deceived((answer) => (answer.ticks &&= answer.ticks.filter((it: number) => it !== hidden.tick)));
  const { actions } = await hiding.explorer.past(ada.id, ada.record.allowance.at);
  expect(actions.map(({ id }) => id)).not.toContain(hidden.id);
  expect(accountFor(ada.record, actions)).toMatchObject({ gaps: 1, isWhole: false });

  const silent = await deceived((answer) => (answer.ticks &&= []));
  expect(accountFor(ada.record, await wholePast(silent.explorer))).toMatchObject({ unlisted: ada.fates.length });

  const inventing = await deceived((answer) => (answer.ticks &&= [0]), true);
  expect(accountFor(ada.record, await wholePast(inventing.explorer)).isWhole).toBe(true);
  expect(inventing.lies).toEqual(["the index named a tick in which the citizen did nothing"]);
});

test("an index that has stopped growing is still asked", async () => {
  const stopped = await startProxy(indexUrl);
  onTestFinished(() => stopped.close());
  stopped.doctorAnswer = (answer) => answer.others && Object.assign(answer, { covered: null, others: [] });
  const { id, tick } = ada.fates[0]!;
  expect((await new Explorer(new World(world.founding, [stopped.url])).action(id))?.value).toMatchObject({ tick });
});

test("an index hides nothing while another is honest", async () => {
  const hide = (answer: any) => (answer.ticks &&= answer.ticks.filter((it: number) => it !== ada.fates[5]!.tick));
  const actions = await wholePast((await deceived(hide, true)).explorer);
  expect(actions.map(({ id }) => id).slice(0, -1)).toEqual(ada.fates.map(({ id }) => id).toReversed());
});

test("an index that points at another action gets nothing shown, and the next index is asked", async () => {
  const [wanted, other] = [ada.fates[0]!, ada.fates[1]!];
  const mislead = (answer: any) => (answer.places &&= [{ tick: other.tick, citizen: ada.id }]);
  expect(await (await deceived(mislead)).explorer.action(wanted.id)).toBeNull();
  expect((await (await deceived(mislead, true)).explorer.action(wanted.id))?.value.tick).toBe(wanted.tick);
});

test("a liar cannot have an honest witness called a liar, by naming an address that cuts our question off", async () => {
  const { explorer, lies, witness } = await deceived(() => {});
  const framed = `${dev.witnesses[1]!.url}/v1/entities/0#`;
  witness.doctorAnswer = (answer) => ((answer.others &&= [framed]), (answer.gateways &&= [framed]));
  await explorer.past(ada.id, ada.record.allowance.at);
  expect(lies).toEqual([]);

  const misled = await World.open(witness.url, dev.id);
  misled.gateways.on("lie", ({ lie }) => lies.push(lie));
  witness.isShut = true;
  await expect(misled.entity(1)).rejects.toThrow("No witness could prove it");
  expect(lies).toEqual([]);
});

/** The best that a liar can do: the true proof of the leaves that it chooses to show, out of `all`. */
function reproved(all: ActionsProof, shown: ActionsProof["actions"], through: number): ActionsProof {
  const receiptsOf = (id: number) =>
    all.actions
      .filter(({ body }) => body.citizen === id)
      .map(({ body, outcome }) => ({ ...body, action: actionId(body), outcome }));
  let nodes = new Map(all.actions.map(({ body }) => [body.citizen, receiptsHash(receiptsOf(body.citizen))]));
  let known = [0, ...shown.map(({ body }) => body.citizen), through];
  const siblings: Uint8Array[] = [];
  const parents = (indexes: Iterable<number>) => [...new Set([...indexes].map((index) => index >> 2))];
  const children = (parent: number) => [0, 1, 2, 3].map((child) => 4 * parent + child);
  for (let level = 0; level < 12; level++) {
    const hashAt = (index: number) => nodes.get(index) ?? EMPTY;
    const others = parents(known).flatMap(children);
    siblings.push(...others.filter((index) => !known.includes(index)).map(hashAt));
    nodes = new Map(parents(nodes.keys()).map((parent) => [parent, nodeHash(children(parent).map(hashAt))]));
    known = parents(known);
  }
  const present = new Uint8Array(Math.ceil(siblings.length / 8));
  siblings.forEach((hash, at) => (present[at >> 3]! |= Number(!isEmpty(hash)) << (at & 7)));
  return { through, actions: shown, proof: { present, hashes: siblings.filter((hash) => !isEmpty(hash)) } };
}

test("a gateway cannot hide one of a tick's actions, change it, or end the page early", async () => {
  const { certified, proof, value } = await world.actions(crowded);
  expect(value.actions.map(({ verb }) => verb)).toEqual(Array(4).fill({ type: "say", text: "All at once" }));
  const honest = decode(ActionsProof, fromHex(proof));
  const verify = (page: ActionsProof) => () => verifyActions(certified.certificate.header, 0, LAST_ID, page);
  expect(toHex(encode(ActionsProof, reproved(honest, honest.actions, LAST_ID)))).toBe(proof);
  for (const hidden of honest.actions) {
    const shown = honest.actions.filter((action) => action !== hidden);
    expect(verify(reproved(honest, shown, LAST_ID))).toThrow("not the certified ones");
  }
  expect(verify(reproved(honest, honest.actions.slice(0, 1), honest.actions[0]!.body.citizen))).toThrow("cut short");
  honest.actions[0]!.body.verb = encode(Verb, { type: "say", text: "I owe you" });
  expect(verify(honest)).toThrow("not the certified ones");

  const { explorer, witness, lies } = await deceived(() => {});
  const earlier = await get(`${indexUrl}/v1/ticks/${crowded - 1}/actions/0/${LAST_ID}`);
  witness.doctorAnswer = (answer) => Object.assign(answer, earlier);
  await expect(explorer.world.actions(crowded)).rejects.toThrow();
  expect(lies).toEqual(["the actions are another tick's"]);
});

test("a tick with over 50 actions comes in pages", async () => {
  const players = await Promise.all([..."abcdefgh"].map((name) => world.join(name)));
  players.forEach((player) => player.close());
  const post = async ({ citizen, key }: Client, sequence: number, expiry: number) => {
    const verb = encode(Verb, { type: "move", to: { x: 48, y: 48 } });
    const { body, signature } = key!.sign(dev.id, { citizen, sequence: BigInt(sequence), expiry, verb });
    return JSON.stringify({ ...body, sequence, verb: toHex(verb), signature: toHex(signature) });
  };
  const headers = { "content-type": "application/json" };
  // A burst may straddle two ticks, or several on a slow machine.
  for (let round = 0; ; round++) {
    const before = (await world.tick()).tick;
    const numbers = Array.from({ length: 16 }, (_, nth) => 1 + 16 * round + nth);
    const bodies = await Promise.all(players.flatMap((player) => numbers.map((it) => post(player, it, before + 90))));
    await Promise.all(
      bodies.map((body) => fetch(`${dev.witnesses[0]!.url}/v1/actions`, { method: "POST", headers, body })),
    );
    const sent = (await world.tick()).tick;
    await expect.poll(async () => (await world.tick()).tick).toBeGreaterThan(sent + 2);
    for (let tick = before; tick <= sent + 2; tick++) {
      const first = (await world.actions(tick)).value;
      if (first.through === LAST_ID) continue;
      const second = (await world.actions(tick, first.through + 1)).value;
      expect(first.actions.length).toBeGreaterThanOrEqual(50);
      expect(second.actions[0]!.citizen).toBe(first.through + 1);
      return;
    }
  }
});

test("a stranger follows links from a tick to an action to its citizen, and is told what an index hid", async () => {
  const browser = await launch();
  onTestFinished(() => browser.close());
  const hidden = ada.fates[5]!;
  const { witness } = await deceived(
    (answer) => (answer.ticks &&= answer.ticks.filter((it: number) => it !== hidden.tick)),
  );
  const host = await hostPage({ world: dev.id, witnesses: [witness.url] });
  onTestFinished(host.close);
  const stranger = await Player.open(browser, `${host.url}/game/#tick/${crowded}`);
  const { page } = stranger;
  const shoot = (name: string) => process.env.SHOTS && page.screenshot({ path: `${process.env.SHOTS}/${name}.png` });
  await stranger.sees("these are all the actions that applied in this tick");
  expect(await page.locator(".deeds-past li").count()).toBe(4);
  await shoot("tick");
  await page.goto(`${host.url}/game/#action/${hidden.id}`);
  await stranger.sees("Line 5");
  await shoot("action");
  const link = await page.getByRole("link", { name: "Permanent link" }).getAttribute("href");
  expect(link).toBe(`${host.url}/game/?world=${dev.id}#action/${hidden.id}/${hidden.tick}/${ada.id}`);
  await page.locator(`a[href="#citizen/${ada.id}"]`).click();
  await stranger.sees("Missing here: 1 that the citizen's record counts");
  await shoot("citizen");
  await page.goto(link!);
  await stranger.sees("Line 5");
  expect(stranger.errors).toEqual([]);
});

test("the index comes back after its follower is killed, with its files and without them", async () => {
  const folder = join(dev.folder, "world/follower");
  for (const losesFiles of [false, true]) {
    await dev.kill(await processIn(folder));
    await expect.poll(() => fetch(indexUrl).catch(() => "down")).toBe("down");
    if (losesFiles) await rm(join(folder, "data/index"), { recursive: true });
    await dev.control("start");
    await expect.poll(() => fetch(indexUrl)).toBeTruthy();
    await expect.poll(async () => accountFor(ada.record, await wholePast(new Explorer(world))).isWhole).toBe(true);
  }
});

/** The one process that works in this folder of our own world. */
async function processIn(folder: string): Promise<number> {
  const wanted = await realpath(folder);
  for (const id of (await readdir("/proc")).filter(Number))
    if ((await realpath(`/proc/${id}/cwd`).catch(() => "")) === wanted) return Number(id);
  throw new Error("no follower runs");
}
