// The traces that the Rust client recorded (docs/reference/client-policy.md).

import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { Policy } from "../src/client/policy/index.ts";

test("the policy repeats every recorded trace", () => {
  const file = process.env.POLICY_TRACES ?? new URL("../../vectors/policy.jsonl", import.meta.url);
  const lines = readFileSync(file, "utf8").trim().split("\n");
  let policy!: Policy;
  for (const [index, line] of lines.entries()) {
    const step = JSON.parse(line);
    if (!Array.isArray(step)) {
      policy = new Policy(step.settings, step.at);
      continue;
    }
    const [[now, input], outputs] = [step, [] as unknown[]];
    policy.handle(input, now);
    for (let output; (output = policy.pollOutput());) outputs.push(output);
    const state = [policy.wakeAt(now), policy.hasAskedAround, policy.bestLine, policy.isLineHalted, policy.isBusy(now)];
    expect([now, input, outputs, ...state], `line ${index + 1}`).toEqual(step);
  }
  expect(lines.length).toBeGreaterThan(1_000);
});
