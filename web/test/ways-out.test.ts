// Proxies, web firewalls and redirects, for HTTP and the stream alike.

import { once } from "node:events";
import { createServer, globalAgent, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { expect, onTestFinished, test, vi } from "vitest";
import { request } from "../src/client/http.ts";
import { World } from "../src/client/index.ts";
import { connectWebSocket } from "../src/client/socket.ts";

async function serve(status: number, headers = {}) {
  const requests: IncomingMessage[] = [];
  const server = createServer((request, response) => {
    requests.push(request);
    response.writeHead(status, headers).end();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void server.close().closeAllConnections());
  return { requests, url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` };
}

const tryStream = (url: string) =>
  new Promise<void>((closed) => connectWebSocket(url, { opened() {}, frame() {}, closed }));

test("no request follows a redirect", async () => {
  const inside = await serve(200);
  const cheat = await serve(307, { location: inside.url });
  const [refusal] = await Promise.all([World.open(cheat.url).catch(String), tryStream(cheat.url)]);
  expect(inside.requests.length).toBe(0);
  expect(refusal).toContain(`redirects to "${inside.url}"`);
});

test("HTTP and the stream say alike who calls", async () => {
  const { url, requests } = await serve(403);
  await Promise.all([World.open(url).catch(String), tryStream(url)]);
  expect(requests.map(({ url }) => url)).toContain("/v1/stream");
  for (const { headers } of requests) expect(headers).toMatchObject({ "user-agent": "hollowmere-js", accept: "*/*" });
});

test("the stream leaves through Node's global agent, which holds its proxy", async () => {
  const connecting = vi.spyOn(globalAgent, "createConnection" as never);
  await tryStream((await serve(403)).url);
  expect(connecting).toHaveBeenCalledOnce();
});

test("the body of a refusal is not read", async () => {
  // No timeout ends the request.
  const timeout = vi.spyOn(AbortSignal, "timeout").mockReturnValue(new AbortController().signal);
  const server = createServer();
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => (timeout.mockRestore(), server.close().closeAllConnections()));
  const refusal = request(`http://127.0.0.1:${(server.address() as AddressInfo).port}`).catch(String);
  const [, response] = await once(server, "request");
  response.writeHead(500).write("and so on");
  await once(response, "close");
  expect(await refusal).toContain("answered 500");
});
