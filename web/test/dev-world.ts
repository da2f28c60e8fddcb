// Real witness processes, started by `hollowmere dev`.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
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
  const [line] = await Promise.race([once(createInterface(child.stdout), "line"), exited]);
  const url = /http:\S+?(?=\/?$)/.exec(String(line))?.[0];
  if (!url) {
    child.kill();
    await rm(folder, { recursive: true });
    throw new Error(`hollowmere dev printed no address: ${line}`);
  }
  const { world, witnesses } = await (await fetch(`${url}/dev`)).json();
  /** The address is printed once any witness listens, and the order `start` waits for none. */
  async function allListen(): Promise<void> {
    for (const witness of witnesses)
      while (!(await textAt(`${witness.url}/v1/status`).catch(() => ""))) {
        if (!JSON.parse(await textAt(`${url}/dev`)).witnesses[witness.id].running)
          throw new Error(
            `${witness.name} has ended: ${await readFile(join(folder, "world", witness.name, "witness.log"))}`,
          );
        await setTimeout(50);
      }
  }
  await allListen();

  return {
    url,
    folder,
    id: world as string,
    witnesses: witnesses as { id: number; name: string; url: string }[],
    allListen,
    async control(order: string, body = {}): Promise<void> {
      const headers = { "content-type": "application/json" };
      const response = await fetch(`${url}/dev/${order}`, { method: "POST", headers, body: JSON.stringify(body) });
      if (!response.ok) throw new Error(await response.text());
    },
    async stop(): Promise<void> {
      child.kill("SIGINT");
      await exited;
      await rm(folder, { recursive: true });
    },
  };
}
