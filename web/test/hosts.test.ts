// Which world a page's host lets it play, and what a cheat's cookies can do. In real Chromium.

import { once } from "node:events";
import { get } from "node:http";
import { expect, onTestFinished, test } from "vitest";
import { Player } from "./player.ts";
import { ANY_WORLD, hostPage, startCookieSetter, startProxy } from "./servers.ts";
import { Stage } from "./stage.ts";

const stage = new Stage("dev");

test("a witness serves the page, without the controls of a dev world", async () => {
  const ada = await stage.enter("Ada", stage.dev.witnesses[1]!.url);
  await ada.press("Witnesses");
  await ada.sees(stage.dev.id);
  expect(await ada.page.getByRole("button", { name: /Split|Stop/ }).count()).toBe(0);
});

test("hosted as static files, the page plays the world that it is pinned to, and no other", async () => {
  const witnesses = stage.dev.witnesses.map(({ url }) => url);
  const [right, wrong] = [
    await hostPage({ world: stage.dev.id, witnesses }),
    await hostPage({ world: "00".repeat(32), witnesses }),
  ];
  onTestFinished(() => [right, wrong].forEach((host) => host.close()));
  await stage.enter("Ada", `${right.url}/game/`);
  await (await stage.open(`${wrong.url}/game/?world=${stage.dev.id}`)).sees("the founding record is another world's");
});

/** The player opens a stream to a cheat under the same domain, which sets cookies for that path. */
async function meetCheat({ page }: Player, path: string): Promise<void> {
  const cheat = await startCookieSetter(path);
  onTestFinished(cheat.close);
  const address = cheat.url.replace("http", "ws");
  await page.evaluate((address) => new Promise((resolve) => (new WebSocket(address).onopen = resolve)), address);
}

test("cookies that make its host refuse world.json do not let a link choose the page's world", async () => {
  const host = await hostPage({ world: "00".repeat(32), witnesses: [] });
  onTestFinished(host.close);
  const ada = await stage.open(`${host.url}/game/`);
  await meetCheat(ada, "/game/world.json");
  await ada.page.goto(`${host.url}/game/?world=${stage.dev.id}&witness=${stage.dev.witnesses[0]!.url}`);
  // The host may also hang up before its refusal is read.
  const failure = ada.page.getByText(/world.json could not be read|Failed to fetch/);
  await failure.or(ada.page.getByLabel("Your name")).waitFor();
  expect(await ada.page.getByLabel("Your name").count()).toBe(0);
});

test("nor do cookies that its host's firewall refuses as it would a missing file", async () => {
  const host = await hostPage({ world: "00".repeat(32), witnesses: [] }, undefined, ({ headers }) => !headers.cookie);
  onTestFinished(host.close);
  const ada = await stage.open(`${host.url}/game/`);
  await ada.page.context().addCookies([{ name: "a", value: "x", domain: "127.0.0.1", path: "/game/world.json" }]);
  await ada.page.goto(`${host.url}/game/?world=${stage.dev.id}&witness=${stage.dev.witnesses[0]!.url}`);
  await ada.page.getByText("the founding record is another world's").or(ada.page.getByLabel("Your name")).waitFor();
  expect(await ada.page.getByLabel("Your name").count()).toBe(0);
});

test.each([404, 200])("nor does a firewall that answers them with a page of its own and status %i", async (status) => {
  const pinned = { world: "00".repeat(32), witnesses: [] };
  const host = await hostPage(pinned, undefined, ({ headers }) => !headers.cookie, status);
  onTestFinished(host.close);
  const ada = await stage.open(`${host.url}/game/`);
  await ada.page.context().addCookies([{ name: "a", value: "x", domain: "127.0.0.1", path: "/game/world.json" }]);
  await ada.page.goto(`${host.url}/game/?world=${stage.dev.id}&witness=${stage.dev.witnesses[0]!.url}`);
  await ada.page.getByText("the founding record is another world's").or(ada.page.getByLabel("Your name")).waitFor();
  expect(await ada.page.getByLabel("Your name").count()).toBe(0);
});

test("a reload works though cookies make the page's host refuse every request", async () => {
  const host = await hostPage({ world: stage.dev.id, witnesses: stage.dev.witnesses.map(({ url }) => url) });
  onTestFinished(host.close);
  const ada = await stage.enter("Ada", `${host.url}/game/`);
  await ada.page.evaluate(() => navigator.serviceWorker.ready);
  await meetCheat(ada, "/game");
  expect((await ada.page.reload())?.status()).toBe(200);
  await ada.page.getByLabel("Your citizen").waitFor();
});

test("one witness's cookies do not lock the page out of others under the same domain", async () => {
  // The honest witness is silent until the cheat has had a stream.
  const honest = await startProxy(stage.dev.witnesses[0]!.url);
  honest.isMute = true;
  let hasCheated = false;
  const cheat = await startCookieSetter("/v1/stream", () => (hasCheated = true));
  const host = await hostPage({ world: stage.dev.id, witnesses: [honest.url, cheat.url] });
  onTestFinished(() => [honest, cheat, host].forEach(({ close }) => close()));
  const ada = await stage.open(`${host.url}/game/`);
  await expect.poll(() => hasCheated).toBe(true);
  honest.dropStreams();
  honest.isMute = false;
  await ada.join("Ada");
});

test("a witness without nginx serves its page whatever cookies come", async () => {
  const headers = { cookie: `a=${"x".repeat(20_000)}` };
  // On a connection of its own: one that has carried a POST still refuses them, and `fetch` may reuse such a one.
  const [response] = await once(get(stage.dev.witnesses[0]!.url, { headers, agent: false }), "response");
  expect(response.resume().statusCode).toBe(200);
});

test("a link may have an action in upper case, shows who asked for what, and says if it is another world's", async () => {
  const bram = await stage.world.join("Bram");
  const { id, signed, tick } = await bram.act({ type: "say", text: "Hello" }).finally(() => bram.close());
  const ada = await stage.open(`${stage.url}#action/${id.toUpperCase()}/${tick}/${bram.citizen}`);
  await ada.sees("Said it, in tick");
  await ada.page.goto(`${stage.url}#action/${signed}`);
  await ada.page.locator(".result").getByText("For", { exact: true }).waitFor();
  expect(await ada.page.locator(".result dl").allTextContents()).toContainEqual(
    expect.stringMatching(new RegExp(`${bram.citizen}.*Say “Hello”`)),
  );

  const host = await hostPage(ANY_WORLD);
  onTestFinished(host.close);
  const stranger = await stage.open(
    `${host.url}/game/?world=${"00".repeat(32)}&witness=${stage.dev.witnesses[0]!.url}`,
  );
  await stranger.sees("Check the link");
  expect(await stranger.page.getByRole("alert").textContent()).not.toMatch(/http|Still trying/);
});
