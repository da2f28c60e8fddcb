// Real witness processes, started by `hollowmere dev`.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";

export const WEB = resolve(import.meta.dirname, "..");
export const HOLLOWMERE =
  process.env.HOLLOWMERE_BINARY ?? resolve(WEB, "..", process.env.CARGO_TARGET_DIR ?? "target", "release/hollowmere");

export type DevWorld = Awaited<ReturnType<typeof startDevWorld>>;

const textAt = async (url: string) => (await fetch(url)).text();

export async function startDevWorld(...flags: string[]) {
  const folder = await mkdtemp(join(tmpdir(), "hollowmere-web-"));
  const child = spawn(HOLLOWMERE, ["dev", "--dir", join(folder, "world"), "--port", "0", ...flags], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exited = once(child, "exit");
  const lines = createInterface(child.stdout);
  /** Fails the start, every order and the stop once a witness has ended unasked. */
  const failure = new AbortController();
  const awaitedEnds: (() => void)[] = [];
  lines.on("line", (line) => {
    const log = /^A witness ended\. (.*) ends with/.exec(line)?.[1];
    if (!log) return;
    if (awaitedEnds.length > 0) return awaitedEnds.shift()!();
    failure.abort(new Error(`A witness ended unasked:\n${readFileSync(log, "utf8")}`));
    console.error(failure.signal.reason);
  });
  const [line] = await Promise.race([once(lines, "line"), exited]);
  const url = /http:\S+?(?=\/?$)/.exec(String(line))?.[0];
  if (!url) {
    child.kill();
    await rm(folder, { recursive: true });
    throw new Error(`hollowmere dev printed no address: ${line}`);
  }
  const { world, witnesses } = await (await fetch(`${url}/dev`)).json();
  /** The address is printed once any witness listens, and the order `start` waits for none. */
  async function allListen(): Promise<void> {
    for (const { url } of witnesses)
      while (!(await textAt(`${url}/v1/status`).catch(() => "")))
        await setTimeout(50, undefined, { signal: failure.signal });
  }
  await allListen().catch((error) => {
    child.kill("SIGINT");
    throw error;
  });

  return {
    url,
    folder,
    id: world as string,
    witnesses: witnesses as { id: number; name: string; url: string }[],
    allListen,
    async control(order: string, body = {}): Promise<void> {
      failure.signal.throwIfAborted();
      const headers = { "content-type": "application/json" };
      const response = await fetch(`${url}/dev/${order}`, { method: "POST", headers, body: JSON.stringify(body) });
      if (!response.ok) throw new Error(await response.text());
    },
    /** Kills one of the world's processes, and returns once `dev` has noticed. */
    kill(id: number): Promise<void> {
      process.kill(id, "SIGKILL");
      return new Promise((resolve) => awaitedEnds.push(resolve));
    },
    async stop(): Promise<void> {
      child.kill("SIGINT");
      await exited;
      await rm(folder, { recursive: true });
      failure.signal.throwIfAborted();
    },
  };
}
