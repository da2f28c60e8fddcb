// Logging out ends every tab. In real Chromium against real witness processes.

import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { Key } from "../src/client/index.ts";
import { DESKTOP, Player } from "./player.ts";
import { hostPage } from "./servers.ts";
import { Stage } from "./stage.ts";

const stage = new Stage("dev");

test("logging out ends every tab, and a key is forgotten only once it has been saved", async () => {
  const ada = await stage.enter("Ada");
  const tab = await ada.openTab(stage.dev.url);
  await tab.page.getByLabel("Your citizen").waitFor();
  await ada.press("Keys");
  expect(await ada.page.getByRole("button", { name: "forget key" }).isDisabled()).toBe(true);
  await ada.press("Log out");
  await tab.page.getByLabel("Your name").waitFor();
  await ada.page.getByText("Play as citizen").click();
  await ada.press("Keys");
  const { citizen, secret } = JSON.parse(
    await readFile(await ada.save("Save key file", join(stage.dev.folder, "key")), "utf8"),
  );
  await ada.press("Log out and forget key");
  await ada.press("I have played before");
  expect(await ada.page.evaluate(() => JSON.stringify(localStorage))).not.toContain(secret);
  await ada.page.getByLabel("Your code").fill(`${citizen}-${secret}`);
  await ada.press("Sign in");
  await ada.page.getByLabel("Your citizen").getByText("Ada").waitFor();
});

test("a page that has logged out plays no more, however long its reload takes", async () => {
  const host = await hostPage({ world: stage.dev.id, witnesses: stage.dev.witnesses.map(({ url }) => url) });
  onTestFinished(host.close);
  const ada = await stage.enter("Ada", `${host.url}/game/`, { ...DESKTOP, serviceWorkers: "block" });
  await ada.press("Keys");
  // With this status a browser stays on the page that it has.
  await ada.page.route(`${host.url}/game/`, (route) => route.fulfill({ status: 204 }));
  await Promise.all([ada.page.waitForResponse(`${host.url}/game/`), ada.press("Log out")]);
  const { tick } = await stage.world.tick();
  await expect.poll(async () => (await stage.world.tick()).tick).toBeGreaterThan(tick + 3);
  expect(ada.errors).toEqual([]);
  expect(await ada.page.getByLabel("Your citizen").count()).toBe(0);
});

/** After `holdReloads`, a tab stays on the page that it has. */
async function enterWithoutReloads() {
  const host = await hostPage({ world: stage.dev.id, witnesses: stage.dev.witnesses.map(({ url }) => url) });
  onTestFinished(host.close);
  const url = `${host.url}/game/`;
  const holdReloads = ({ page }: Player) => page.route(url, (route) => route.fulfill({ status: 204 }));
  return { ada: await stage.enter("Ada", url, { ...DESKTOP, serviceWorkers: "block" }), url, holdReloads };
}

test("nor does its other tab", async () => {
  const { ada, url, holdReloads } = await enterWithoutReloads();
  const tab = await ada.openTab(url);
  await tab.page.getByLabel("Your citizen").waitFor();
  await holdReloads(tab);
  await ada.press("Keys");
  await Promise.all([tab.page.waitForResponse(url), ada.press("Log out")]);
  expect([await tab.page.getByLabel("Your citizen").count(), tab.errors]).toEqual([0, []]);
});

test("nor does a sign-in that was still being checked bring it back", async () => {
  const { ada, url, holdReloads } = await enterWithoutReloads();
  const saved = async () =>
    JSON.parse(await ada.page.evaluate((key) => localStorage[key], `hollowmere:${stage.dev.id}`));
  const { citizen, secret } = await saved();
  await holdReloads(ada);
  // The lookup's answer is kept from the page until it is released.
  await ada.page.evaluate(`{
    const post = Worker.prototype.postMessage;
    Worker.prototype.postMessage = function (call) {
      const handle = this.onmessage;
      if (call.name === "entity")
        this.onmessage = (event) => event.data.number === call.number ? (window.release = () => handle(event)) : handle(event);
      post.call(this, call);
    };
  }`);
  await ada.press("Keys");
  await ada.page.getByLabel("Your code").fill(`${citizen}-${secret}`);
  await ada.press("Sign in");
  await ada.page.waitForFunction(() => "release" in window);
  await Promise.all([ada.page.waitForResponse(url), ada.press("Log out")]);
  await ada.page.evaluate(() => (window as any).release());
  expect((await saved()).secret).toBeUndefined();
});

test("a chat that scrolls as the player logs out breaks nothing", async () => {
  const { ada, url, holdReloads } = await enterWithoutReloads();
  await holdReloads(ada);
  await ada.press("Keys");
  const logOut = ada.page
    .getByRole("button", { name: "Log out", exact: true })
    .evaluate(async (button: HTMLElement) => {
      const list = document.querySelector(".chat ol")!;
      list.insertAdjacentHTML("beforeend", "<li>A line</li>".repeat(100));
      // The browser reports this in the next frame, when the chat has gone.
      list.scrollTop = 50;
      button.click();
      await new Promise(requestAnimationFrame);
    });
  await Promise.all([ada.page.waitForResponse(url), logOut]);
  expect(ada.errors).toEqual([]);
});

test("logging out also ends a tab that is still waiting for its first tick", async () => {
  const host = await hostPage({ world: stage.dev.id, witnesses: stage.dev.witnesses.map(({ url }) => url) });
  onTestFinished(host.close);
  const ada = await stage.enter("Ada", `${host.url}/game/`);
  await ada.press("Keys");
  await ada.save("Save key file", join(stage.dev.folder, "forgotten"));
  await stage.dev.control("stop", { witnesses: [2, 3] });
  await ada.sees(/No quorum: the world has stopped|No honest witness answers/);
  const tab = await ada.openTab(`${host.url}/game/`);
  await tab.page.getByLabel("Witnesses").waitFor();
  await ada.press("Log out and forget key");
  await ada.page.getByLabel("Your name").waitFor();
  await stage.dev.control("start", { witnesses: [2, 3] });
  await tab.page.getByLabel("Your name").or(tab.page.getByLabel("Your citizen")).waitFor();
  expect(await tab.page.getByLabel("Your citizen").count()).toBe(0);
});

test("logging out also ends a tab that has read its key and is still opening", async () => {
  const host = await hostPage({ world: stage.dev.id, witnesses: stage.dev.witnesses.map(({ url }) => url) });
  onTestFinished(host.close);
  const ada = await stage.enter("Ada", `${host.url}/game/`);
  await ada.press("Keys");
  await ada.save("Save key file", join(stage.dev.folder, "forgotten-early"));
  // That tab's first check of its hand-overs lasts until it is released.
  await ada.page.context().addInitScript(`{
    const post = Worker.prototype.postMessage;
    Worker.prototype.postMessage = function (call) {
      if (call.name !== "learn" || location.search !== "?slow" || sessionStorage.wasHeld) return post.call(this, call);
      sessionStorage.wasHeld = true;
      window.release = () => post.call(this, call);
    };
  }`);
  const tab = await ada.openTab(`${host.url}/game/?slow`);
  await tab.page.waitForFunction(() => "release" in window);
  await ada.press("Log out and forget key");
  await ada.page.getByLabel("Your name").waitFor();
  await tab.page.evaluate(() => void setTimeout((window as any).release));
  await tab.page.getByLabel("Your name").or(tab.page.getByLabel("Your citizen")).waitFor();
  expect(await tab.page.getByLabel("Your citizen").count()).toBe(0);
});

test.each(["before", "after"])("a key that was revoked %s the log-out is not offered for ever", async (when) => {
  const ada = await stage.enter("Ada");
  const twin = await stage.twinOf(ada);
  const revoke = () => twin.act({ type: "replace_key", key: new Key().public });
  const offer = `Play as citizen ${twin.citizen}`;
  await ada.press("Keys");
  if (when === "before") await revoke().then(() => ada.sees("This key was revoked"));
  await ada.press("Log out");
  await ada.page.getByLabel("Your name").waitFor();
  if (when === "after") {
    const { tick } = await revoke();
    await expect.poll(() => ada.tick()).toBeGreaterThan(tick);
    await ada.press(offer);
    await ada.sees("That key may not act for this citizen");
  }
  expect(await ada.page.getByText(offer).count()).toBe(0);
});
