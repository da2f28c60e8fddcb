// A bot that saves nothing still never goes back to an earlier committee.

import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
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
});
