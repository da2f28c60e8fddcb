// Node's requests go through the client's own transport as real HTTP, but over no socket, so a pretend clock holds.

import http from "node:http";
import { duplexPair } from "node:stream";
import { buffer } from "node:stream/consumers";
import { afterAll, beforeAll } from "vitest";

/** For all tests of a file: whatever stands in for `fetch` plays the server. */
export function serveFromFetch(): void {
  const server = http.createServer(async (request, response) => {
    const [url, { method }] = [`http://${request.headers.host}${request.url}`, request];
    try {
      const answer = await fetch(url, { method, body: method === "POST" ? await buffer(request) : undefined });
      response.writeHead(answer.status).end(new Uint8Array(await answer.arrayBuffer()));
    } catch {
      response.writeHead(502).end();
    }
  });
  function createConnection() {
    const [near, far] = duplexPair();
    server.emit("connection", far);
    return near;
  }
  const real = http.globalAgent;
  beforeAll(() => void (http.globalAgent = Object.assign(new http.Agent(), { createConnection })));
  afterAll(() => void (http.globalAgent = real));
}
