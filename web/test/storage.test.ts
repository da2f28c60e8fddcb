// What the page keeps in a browser, and what it forgets, in real Chromium against real witness processes.

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { encode, toHex } from "../src/client/borsh.ts";
import { Founding, Key } from "../src/client/index.ts";
import { Handover } from "../src/client/protocol/layouts.ts";
import { DESKTOP, launch, Player } from "./player.ts";
import { FOUNDING, handover } from "./scripted.ts";
import { button, forget, saveKey, secretsIn } from "./secrets.ts";
import { ANY_WORLD, hostPage } from "./servers.ts";
import { Stage } from "./stage.ts";
import { behindTls } from "./tls.ts";

const stage = new Stage();

// In the page of 93ed34e, Ada joined, saved her key, muted Pest and opened Proofs. She logged out, and Bram joined.
// Back as Ada, she added a second key and signed in with its link, which left that key in use beside the owner's.
// A link then led to the world of scripted.ts, with one hand-over. The address and the dev world's id are placeholders.
// This test is the first, so that no other has drawn those ids.
test("all that the page of 93ed34e left in a browser opens", async () => {
  const fixture = await readFile(join(import.meta.dirname, "fixtures/storage-93ed34e.json"), "utf8");
  const [host, archive] = [await hostPage(ANY_WORLD), await startArchive()];
  onTestFinished(host.close);
  const { citizens, secrets, storageState } = JSON.parse(
    fixture.replaceAll("ORIGIN", host.url).replaceAll("WORLD", stage.dev.id),
  );
  for (const name of ["Ada", "Bram"]) {
    const client = await stage.world.join(name, { key: new Key(secrets[name]), drawn: citizens[name] });
    if (name === "Ada") await client.act({ type: "add_key", key: new Key(secrets.second).public, owner: false });
    client.close();
    expect(client.citizen).toBe(citizens[name]);
  }
  const link = `${host.url}/game/?world=${stage.dev.id}&witness=${stage.dev.witnesses[0]!.url}`;
  const ada = await stage.open(link, { ...DESKTOP, storageState });
  await expect
    .poll(() => stage.keyOf(ada))
    .toMatchObject({ secret: secrets.Ada, muted: [citizens.Pest], lessons: ["proofs"] });
  await ada.press("Keys");
  expect((await saveKey(stage, ada, "Save file")).secret).toBe(secrets.second);
  await ada.press(`Play as citizen ${citizens.Bram}`);
  await ada.page.getByLabel("Your citizen").getByText("Bram").waitFor();
  await ada.say("Still me");
  await ada.hears("Still me");
  expect((await secretsIn(ada)).sort()).toEqual(Object.values(secrets).sort());

  // The scripted world of 93ed34e had other Ed25519 keys, and so another id.
  const witnesses = FOUNDING.record.witnesses.map((card, at) => ({ ...card, ed25519: `${at + 1}`.padStart(64, "0") }));
  const founding = (archive.founding = new Founding({ ...FOUNDING.record, witnesses }));
  archive.chain = [handover(10, "forged", founding)];
  const kept = () => ada.page.evaluate((name) => JSON.parse(localStorage[name]).handovers, `hollowmere:${founding.id}`);
  await ada.page.goto(`${host.url}/game/?witness=${archive.url}/a&witness=${archive.url}/b`);
  await ada.page.locator(".bar").waitFor();
  expect(await kept()).toEqual([toHex(encode(Handover, handover(10, "newcomer", founding)))]);
});

test("a double click adds one second key, which can be had again until it is revoked", async () => {
  const ada = await stage.enter("Ada");
  await ada.press("Keys");
  await button(ada, "Add a second key").dblclick();
  const lent = await saveKey(stage, ada, "Save file");
  expect((await stage.recordOf(ada)).keys).toHaveLength(2);
  await ada.page.reload();
  await ada.press("Keys");
  expect((await saveKey(stage, ada, "Save file")).secret).toBe(lent.secret);
  await ada.press("Revoke");
  await button(ada, "Save file").waitFor({ state: "detached" });
  await expect.poll(() => secretsIn(ada)).toEqual([(await stage.keyOf(ada)).secret]);
});

test("a sign-in that is being checked in one tab does not store a key that another tab forgets meanwhile", async () => {
  const ada = await stage.enter("Ada");
  await ada.press("Keys");
  await saveKey(stage, ada);
  await ada.press("Log out");
  await ada.page.getByLabel("Your name").waitFor();
  const tab = await ada.openTab(stage.url);
  // The lookup is held until it is released, which returns once the page has its answer.
  await tab.page.evaluate(`{
    const post = Worker.prototype.postMessage;
    Worker.prototype.postMessage = function (call) {
      if (call.name !== "entity") return post.call(this, call);
      window.release = () => new Promise((resolve) => {
        this.addEventListener("message", ({ data }) => data.number === call.number && resolve());
        post.call(this, call);
      });
    };
  }`);
  await tab.page.getByText("Play as citizen").click();
  await tab.page.waitForFunction(() => "release" in window);
  await ada.page.getByText("Play as citizen").click();
  await ada.press("Keys");
  await forget(ada);
  await tab.page.evaluate("release()");
  await tab.seesTicks(3);
  expect(await secretsIn(tab)).toEqual([]);
});

test("an id that a page without a keyring saved is not played unasked if a stranger's key owns it too", async () => {
  const [squatter, key] = [await stage.world.join("Ada"), new Key()];
  await squatter.act({ type: "add_key", key: key.public, owner: true });
  squatter.close();
  const ada = await stage.open();
  await ada.page.getByLabel("Your name").waitFor();
  await ada.page.evaluate(
    ([name, value]) => localStorage.setItem(name!, value!),
    [`hollowmere:${stage.dev.id}`, JSON.stringify({ citizen: squatter.citizen, secret: key.secret })],
  );
  await ada.page.reload();
  await ada.page.getByText("a key that this browser does not hold").or(ada.page.getByLabel("Your citizen")).waitFor();
  expect(await ada.page.getByLabel("Your citizen").count()).toBe(0);
  // Whoever added that key can say so, once.
  ada.page.once("dialog", (dialog) => dialog.accept());
  await ada.press(`Play as citizen ${squatter.citizen}`);
  await ada.page.getByLabel("Your citizen").waitFor();
  await ada.page.reload();
  await ada.page.getByLabel("Your citizen").waitFor();
});

test("a file from the middle of the command line's replace-key signs in with whichever key is live", async () => {
  const [bram, next, ada] = [await stage.world.join("Bram"), new Key(), await stage.open()];
  await bram.act({ type: "replace_key", key: next.public });
  bram.close();
  await expect.poll(() => ada.tick()).toBeGreaterThanOrEqual(bram.tick!.tick);
  const file = { citizen: bram.citizen, secret: bram.key!.secret, next_keys: [{ secret: next.secret }] };
  await ada.press("I have played before");
  await ada.page
    .locator("[type=file]")
    .setInputFiles({ name: "key.json", mimeType: "application/json", buffer: Buffer.from(JSON.stringify(file)) });
  await ada.page.getByLabel("Your citizen").waitFor();
  expect((await stage.keyOf(ada)).secret).toBe(next.secret);
});

/** Gives a founding record and its hand-overs, and no ticks. */
async function startArchive() {
  const archive = { founding: FOUNDING, chain: [] as Handover[], url: "" };
  const server = createServer(({ url }, response) => {
    const handovers = archive.chain.map((each) => ({ proof: toHex(encode(Handover, each)) }));
    const answers = { founding: archive.founding.record, status: { gateways: [] }, handovers };
    const answer = answers[url!.split("/").at(-1) as keyof typeof answers];
    response.writeHead(answer ? 200 : 404, { "access-control-allow-origin": "*" }).end(JSON.stringify(answer));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  onTestFinished(() => void server.close().closeAllConnections());
  archive.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return archive;
}

test("a world whose hand-overs lost their room opens only once the same ones are back", async () => {
  const [host, archive] = [await hostPage(ANY_WORLD), await startArchive()];
  onTestFinished(host.close);
  const home = `${host.url}/game/?world=${FOUNDING.id}&witness=${archive.url}/a&witness=${archive.url}/b`;
  const chain = (archive.chain = [handover(10, "x".repeat(2_000))]);
  const ada = await stage.open(home);
  const keptCount = () =>
    ada.page.evaluate((name) => JSON.parse(localStorage[name] ?? "{}").handovers?.length, `hollowmere:${FOUNDING.id}`);
  await expect.poll(keptCount).toBe(1);

  await ada.page.goto(`${host.url}/game/?world=${stage.dev.id}&witness=${stage.dev.witnesses[0]!.url}`);
  await ada.page.getByLabel("Your name").waitFor();
  await ada.fillStorage();
  await ada.join("Ada");
  expect(await keptCount()).toBe(0);

  for (const [given, refusal] of [
    [[], "No witness gave the hand-overs"],
    [[handover(10, "forged")], "The witnesses gave other hand-overs"],
  ] as [Handover[], string][]) {
    archive.chain = given;
    await ada.page.goto(home);
    await ada.page.getByText(refusal).or(ada.page.getByLabel("Your name")).waitFor();
    expect([await ada.page.getByLabel("Your name").count(), await keptCount()]).toEqual([0, 0]);
  }
  archive.chain = chain;
  await ada.page.goto(home);
  await ada.page.getByLabel("Your name").waitFor();
});

test("over https a citizen joins, copies its code, and plays on after a reload without the page's host", async () => {
  const witness = await behindTls((await stage.behindProxy()).proxy.url);
  const files = await hostPage({ world: stage.dev.id, witnesses: [witness.url] });
  const host = await behindTls(files.url);
  // Only this flag lets a service worker pass a certificate that signs itself.
  const browser = await launch("--ignore-certificate-errors");
  onTestFinished(() => browser.close().then(() => [witness, files, host].forEach(({ close }) => close())));
  const ada = await Player.open(browser, `${host.url}/game/`, {
    ...DESKTOP,
    permissions: ["clipboard-read", "clipboard-write"],
  });
  await ada.join("Ada");
  await ada.press("Keys");
  await ada.press("Copy code");
  await ada.sees("Copied");
  const { citizen, secret } = await stage.keyOf(ada);
  expect(await ada.page.evaluate(() => navigator.clipboard.readText())).toBe(`${citizen}-${secret}`);
  await ada.page.evaluate(() => navigator.serviceWorker.ready);
  files.close();
  await ada.page.reload();
  await ada.say("Over TLS");
  await ada.hears("Over TLS");
  await ada.sees(`via ${new URL(witness.url).host}`);
});

test("with a full storage the player is told, plays on, and replaces no key", async () => {
  const ada = await stage.enter("Ada");
  await ada.fillStorage();
  await ada.say("Still here");
  await ada.hears("Still here");
  await ada.sees("This browser's storage is full");
  await ada.press("Keys");
  await ada.press("Replace this key");
  await ada.sees("cannot store a key");
  expect((await saveKey(stage, ada)).secret).toBe((await stage.keyOf(ada)).secret);
  expect((await stage.recordOf(ada)).keys).toHaveLength(1);
  expect(await secretsIn(ada)).toHaveLength(1);
});

test("a cheat that hides world.json with a cookie, and breaks the request without one, cannot choose the world", async () => {
  const host = await hostPage(
    { world: "00".repeat(32), witnesses: [] },
    undefined,
    (request) => {
      if (!request.url!.endsWith("world.json")) return true;
      if (!request.headers.cookie) request.socket.destroy();
      return false;
    },
    404,
  );
  onTestFinished(host.close);
  const ada = await stage.open(`${host.url}/game/`);
  await ada.page.context().addCookies([{ name: "a", value: "x", domain: "127.0.0.1", path: "/game/world.json" }]);
  await ada.page.goto(`${host.url}/game/?world=${stage.dev.id}&witness=${stage.dev.witnesses[0]!.url}`);
  await ada.page.getByText("a link cannot choose one").or(ada.page.getByLabel("Your name")).waitFor();
  expect(await ada.page.getByLabel("Your name").count()).toBe(0);
});
