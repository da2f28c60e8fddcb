// A bot that saves nothing still never goes back to an earlier committee.

import { mkdtempSync, rmSync, symlinkSync } from "node:fs";
import os, { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import { World } from "../src/client/index.ts";
import { FOUNDING, handover } from "./scripted.ts";

test("a later run does not go back to the founders", async () => {
  const state = mkdtempSync(join(tmpdir(), "hollowmere-state-"));
  onTestFinished(() => (vi.unstubAllEnvs().unstubAllGlobals(), rmSync(state, { recursive: true })));
  vi.stubEnv("XDG_STATE_HOME", state);
  vi.stubGlobal("fetch", async (url: string) =>
    Response.json(url.endsWith("founding") ? FOUNDING.record : { gateways: [] }),
  );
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
