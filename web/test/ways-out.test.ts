// Proxies, web firewalls and redirects, for HTTP and the stream alike.

import { once } from "node:events";
import { createServer, globalAgent, type IncomingMessage, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { expect, onTestFinished, test, vi } from "vitest";
import { request } from "../src/client/http.ts";
import { World } from "../src/client/index.ts";
import { connectWebSocket } from "../src/client/socket.ts";
import { troubleAt, withoutPasswords } from "../src/client/troubles.ts";
import { FOUNDING } from "./scripted.ts";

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

async function serveWith(answer: RequestListener): Promise<string> {
  const server = createServer(answer);
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("no error shows a password", async () => {
  const urls = [(await serve(500)).url.replace("//", "//ada:made-up-word@"), "http://ada:made-up-word/@"];
  const errors = await Promise.all(
    [World.open(urls), new World(FOUNDING, urls.slice(0, 1)).tick()].map((it) => it.catch(String)),
  );
  for (const error of errors) expect(error).toMatch(/\*\*\*@127.0.0.1:\d+: it answered 500/);
  expect(errors.join()).not.toContain("made-up-word");
});

test.each([
  ['http://ada:two "w@rds"@host:1/a', "http://***@host:1/a"],
  ['"ada:word@host" is no URL', '"***@host" is no URL'],
  ["http://one:1, http://ada:w/rd@two:1", "http://one:1, http://***@two:1"],
])("no part of the password in %s is shown", (text, shown) => expect(withoutPasswords(text)).toBe(shown));

test("a stranger's text of any length is cut short, and no password with it", () => {
  const shown = troubleAt("http://one:1", new Error(`/a:@${"://".repeat(30_000)}`));
  expect(shown.length).toBeLessThan(1_100);
  expect(withoutPasswords(`http://ada:${"word".repeat(1_000)}@host`)).toBe("http://***@host");
});

test("an error names a timeout, also in the middle of a body, and why each address of a name failed", async () => {
  const timer = new AbortController();
  const timeout = vi.spyOn(AbortSignal, "timeout").mockReturnValue(timer.signal);
  onTestFinished(() => timeout.mockRestore());
  const url = await serveWith((_, response) => response.write("{", () => timer.abort()));
  await expect(World.open(url)).rejects.toThrow(`${url}: it gave no answer in 5 s`);
  expect(troubleAt("name", new AggregateError([new Error("one"), new Error("two")]))).toBe("name: one, two");
});

test("addresses are asked side by side, and trusted in their order", async () => {
  // No timeout ends a request, so the first two are answered only if the last is asked meanwhile.
  const timeout = vi.spyOn(AbortSignal, "timeout").mockReturnValue(new AbortController().signal);
  onTestFinished(() => timeout.mockRestore());
  let release!: () => void;
  const isLastAsked = new Promise<void>((resolve) => (release = resolve));
  const root = await serveWith(async ({ url }, response) => {
    if (url!.startsWith("/last")) release();
    await isLastAsked;
    if (url!.startsWith("/silent")) response.destroy();
    else response.end(JSON.stringify(url!.endsWith("founding") ? FOUNDING.record : { gateways: [] }));
  });
  const urls = ["silent", "slow", "last"].map((name) => `${root}/${name}`);
  expect((await World.open(urls, undefined, { keepsChain: false })).gateways.all()[0]).toBe(urls[1]);
});
