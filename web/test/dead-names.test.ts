// Node looks up two names at a time, and a request that is aborted does not end its lookup.

import dns from "node:dns";
import { once } from "node:events";
import fs from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo, LookupFunction } from "node:net";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocketServer } from "ws";
import { World } from "../src/client/index.ts";
import { connectWebSocket } from "../src/client/socket.ts";
import { FOUNDING } from "./scripted.ts";

/** A gateway at `sound.test`. Every other name's lookup lasts until the test ends. Returns a name's URL. */
async function serve({ isInDns }: { isInDns: boolean }): Promise<(name: string) => string> {
  const server = createServer(({ url }, response) =>
    response.end(JSON.stringify(url!.endsWith("founding") ? FOUNDING.record : { gateways: [] })),
  );
  new WebSocketServer({ server }).on("connection", (player) => player.close());
  await once(server.listen(0, "127.0.0.1"), "listening");
  const hanging: (() => void)[] = [];
  onTestFinished(() => {
    for (const end of hanging) end();
    server.close().closeAllConnections();
    vi.restoreAllMocks();
  });
  const real = dns.lookup;
  const lookup: LookupFunction = (name, options, answer) => {
    if (name === "sound.test" && hanging.length < 2) real("127.0.0.1", options, answer);
    else hanging.push(() => answer(new Error("timed out"), ""));
  };
  vi.spyOn(dns, "lookup").mockImplementation(lookup as never);
  const read = fs.readFileSync;
  const hosts = `127.0.0.2 unsound.test # sound.test\n${isInDns ? "" : "127.0.0.1\tother.test Sound.test\r\n"}`;
  vi.spyOn(fs, "readFileSync").mockImplementation((path, options) =>
    path === "/etc/hosts" ? hosts : read(path, options),
  );
  const resolve4 = async (name: string) => (name === "sound.test" && isInDns ? ["127.0.0.1"] : new Promise(() => {}));
  vi.spyOn(dns.promises, "resolve4").mockImplementation(resolve4 as never);
  vi.spyOn(dns.promises, "resolve6").mockRejectedValue(new Error("no data"));
  return (name) => `http://${name}.test:${(server.address() as AddressInfo).port}`;
}

const opens = (url: string) =>
  new Promise<boolean>((resolve) =>
    connectWebSocket(url, { opened: () => resolve(true), frame() {}, closed: () => resolve(false) }),
  );

test.each([
  { what: "a name of the hosts file, behind many calls to a dead name", dead: ["dead", "dead"], isInDns: false },
  { what: "a name of the hosts file, behind several dead names", dead: ["dead", "gone", "lost"], isInDns: false },
  { what: "a name of the DNS, behind several dead names", dead: ["dead", "gone", "lost"], isInDns: true },
])("a world and its stream open at $what", async ({ dead, isInDns }) => {
  const urlOf = await serve({ isInDns });
  for (const name of dead) void opens(urlOf(name));
  const world = await World.open(["dead", "sound"].map(urlOf), FOUNDING.id, { keepsChain: false });
  expect([world.founding.id, await opens(urlOf("sound"))]).toEqual([FOUNDING.id, true]);
});

test("a stream opens although the gateway closes the idle connection that it is first tried on", async () => {
  const used = new Set<unknown>();
  const server = createServer(({ url, socket }, response) => {
    used.add(socket);
    response.end(JSON.stringify(url!.endsWith("founding") ? FOUNDING.record : { gateways: [] }));
  });
  const streams = new WebSocketServer({ noServer: true });
  let cutCount = 0;
  server.on("upgrade", (request, socket, head) => {
    if (used.has(socket)) (cutCount++, socket.destroy());
    else streams.handleUpgrade(request, socket, head, (player) => player.close());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  await World.open([url], FOUNDING.id, { keepsChain: false });
  expect([await opens(url), cutCount > 0]).toEqual([true, true]);
});
