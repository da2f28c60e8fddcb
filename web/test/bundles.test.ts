// A bot that was bundled for Node, and runs where no package is installed.

import { execFile } from "node:child_process";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { expect, onTestFinished, test } from "vitest";
import { WebSocketServer } from "ws";
import { WEB } from "./dev-world.ts";
import { FOUNDING } from "./scripted.ts";

const run = promisify(execFile);

/** What a bot prints that ends once its stream has opened and been closed by the other side. */
async function runBundled(file: string, ...flags: string[]): Promise<string> {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  const folder = await mkdtemp(join(tmpdir(), "hollowmere-bundle-"));
  onTestFinished(() => (server.close(), rm(folder, { recursive: true })));
  let hasConnected = false;
  server.on("connection", (player) => ((hasConnected = true), player.close()));
  const bot = `
    import { Founding, World } from ${JSON.stringify(join(WEB, "src/client/index.ts"))};
    const world = new World(new Founding(${JSON.stringify(FOUNDING.record)}), [process.argv[2]]);
    try {
      const client = world.watch();
      client.on("left", () => client.close());
      console.log("require" in globalThis ? "polluted" : "clean");
    } catch (error) {
      console.log(error.message);
    }`;
  await writeFile(join(folder, "bot.js"), bot);
  await run(join(WEB, "node_modules/.bin/esbuild"), ["bot.js", "--bundle", `--outfile=${file}`, ...flags], {
    cwd: folder,
  });
  const { port } = server.address() as { port: number };
  const { stdout } = await run("node", [file, `http://127.0.0.1:${port}`], { cwd: folder });
  return `${stdout.trim()}${hasConnected ? ", and connected" : ""}`;
}

test.each([
  ["esm", "bundle.mjs"],
  ["cjs", "bundle.cjs"],
])("a bundle for Node in the format %s opens its stream, and leaves no global behind", async (format, file) => {
  expect(await runBundled(file, "--platform=node", `--format=${format}`)).toBe("clean, and connected");
});

test("under Node, a bundle for browsers throws and names the remedy, and its program ends", async () => {
  expect(await runBundled("bundle.cjs")).toMatch(/--platform=node\)\.$/);
});
