// A bot that saves nothing still never goes back to an earlier committee.

import { mkdirSync, mkdtempSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import os, { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import { World } from "../src/client/index.ts";
import { FOUNDING, handover } from "./scripted.ts";
import { serveFromFetch } from "./wire.ts";

serveFromFetch();

/** Gives the user a new folder for state, and a witness to open the world at. */
function emptyState(): string {
  const state = mkdtempSync(join(tmpdir(), "hollowmere-state-"));
  onTestFinished(() => (vi.unstubAllEnvs().unstubAllGlobals(), rmSync(state, { recursive: true })));
  vi.stubEnv("XDG_STATE_HOME", state);
  vi.stubGlobal("fetch", async (url: string) =>
    Response.json(url.endsWith("founding") ? FOUNDING.record : { gateways: [] }),
  );
  return state;
}

test("a later run does not go back to the founders", async () => {
  const state = emptyState();
  (await World.open("http://w0")).founding.learn(handover(10, "http://newcomer"));
  const later = await World.open("http://w0");
  expect(later.founding.committees.length).toBe(2);
  expect(later.gateways.all()).toContain("http://newcomer");

  // Nor if it cannot read what was kept. A link to itself gives an error even to root.
  const file = join(state, "hollowmere", `${FOUNDING.id}.chain`, "1");
  rmSync(file);
  symlinkSync(file, file);
  await expect(World.open("http://w0")).rejects.toThrow("is refused");
});

test("a world opens where the chain has no place: without a home, or where storage is forbidden", async () => {
  const warn = vi.spyOn(console, "warn").mockImplementation(() => {});
  onTestFinished(() => void vi.unstubAllEnvs().unstubAllGlobals().restoreAllMocks());
  vi.stubGlobal("fetch", async (url: string) =>
    Response.json(url.endsWith("founding") ? FOUNDING.record : { gateways: [] }),
  );
  const refuse = (): never => {
    throw new Error("refused");
  };
  vi.stubEnv("XDG_STATE_HOME", "");
  vi.spyOn(os, "homedir").mockImplementation(refuse);
  await World.open("http://w0");

  vi.spyOn(process, "versions", "get").mockReturnValue({} as never);
  vi.stubGlobal("localStorage", null);
  Object.defineProperty(globalThis, "localStorage", { get: refuse, configurable: true });
  await World.open("http://w0");
  expect(warn).toHaveBeenCalledTimes(2);
});

test("a chain with a hole is refused", async () => {
  const folder = join(emptyState(), "hollowmere", `${FOUNDING.id}.chain`);
  mkdirSync(folder, { recursive: true });
  writeFileSync(join(folder, "2.new"), "");
  await World.open("http://w0");
  writeFileSync(join(folder, "2"), "");
  await expect(World.open("http://w0")).rejects.toThrow(/is refused: ENOENT.*chain.1/);
});

test.each(["hollowmere", `hollowmere/${FOUNDING.id}.chain`])("a dangling link is refused: %s", async (link) => {
  const state = emptyState();
  mkdirSync(dirname(join(state, link)), { recursive: true });
  symlinkSync(join(state, "volume"), join(state, link));
  await expect(World.open("http://w0")).rejects.toThrow("is refused");
  mkdirSync(join(state, "volume"));
  await World.open("http://w0");
});

test("local storage keeps the chain too, and one with a hole is refused", async () => {
  emptyState();
  onTestFinished(() => void vi.restoreAllMocks());
  vi.spyOn(process, "versions", "get").mockReturnValue({} as never);
  const entries: Record<string, string> = Object.create({
    getItem: (key: string) => entries[key] ?? null,
    setItem: (key: string, value: string) => (entries[key] = value),
  });
  vi.stubGlobal("localStorage", entries);
  (await World.open("http://w0")).founding.learn(handover(10, "http://newcomer"));
  expect((await World.open("http://w0")).founding.committees.length).toBe(2);
  entries[`hollowmere-chain:${FOUNDING.id}:3`] = "";
  await expect(World.open("http://w0")).rejects.toThrow("entry 2 is missing");
});
