// The npm package, as a stranger's project gets it.

import { execFile } from "node:child_process";
import { copyFile, mkdir, readdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import { expect, onTestFinished, test } from "vitest";
import { startDevWorld, WEB } from "./dev-world.ts";

const run = (cwd: string, program: string, ...flags: string[]) =>
  promisify(execFile)(program, flags, { cwd }).catch((error) => expect.fail(`${error.message}${error.stdout}`));

test("the package installs without the page, passes tsc --strict, and runs the example bot on plain node", async () => {
  const dev = await startDevWorld("--bots", "0");
  onTestFinished(dev.stop);
  const project = join(dev.folder, "project");
  await mkdir(project);
  await run(WEB, "npm", "run", "pack", "--", project);
  const [tarball] = await readdir(project);
  await writeFile(join(project, "package.json"), JSON.stringify({ type: "module" }));
  await run(project, "npm", "install", "--prefer-offline", "--no-audit", `./${tarball}`);
  const installed = await readdir(join(project, "node_modules"));
  expect(installed.filter((name) => !name.startsWith("."))).toEqual(["@noble", "hollowmere", "ws"]);
  const files = await readdir(join(project, "node_modules/hollowmere"));
  expect(files).toEqual(expect.arrayContaining(["LICENSE-APACHE", "LICENSE-MIT"]));

  await copyFile(join(WEB, "examples/woodcutter.ts"), join(project, "bot.ts"));
  const types = ["--typeRoots", join(WEB, "node_modules/@types"), "--types", "node", "--lib", "es2023"];
  await run(project, join(WEB, "node_modules/.bin/tsc"), "--strict", "--module", "nodenext", ...types, "bot.ts");
  expect((await run(project, "node", "bot.js", dev.url, dev.id)).stdout).toMatch(/gathered[^]*Offered the wood/);
});
