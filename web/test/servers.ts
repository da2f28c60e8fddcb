// Servers for the tests: a plain host of static files, a cheat that sets cookies, and a proxy in front of a real witness.

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, type IncomingMessage, type Server, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { extname, join } from "node:path";
import { arrayBuffer } from "node:stream/consumers";
import { WebSocket, WebSocketServer } from "ws";
import { decode, encode } from "../src/client/borsh.ts";
import { actionId } from "../src/client/protocol/hashes.ts";
import { Reply, Request, type Action, type Named, type Reason, type Update } from "../src/client/protocol/layouts.ts";
import { Unpacker } from "../src/client/protocol/packed.ts";
import { WEB } from "./dev-world.ts";

const TYPES: Record<string, string> = { ".html": "text/html", ".js": "text/javascript", ".css": "text/css" };

async function listen(server: Server) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    close: () => void server.close().closeAllConnections(),
  };
}

/** A `world.json` that lets a link choose the world. */
export const ANY_WORLD = { world: "any", witnesses: [] };

/** Serves the built page under /game/, with this `world.json` beside it. `edit` may change its files. */
export function hostPage(
  world: { world: string; witnesses: string[] } | null,
  edit = (text: string) => text,
  admits = (_: IncomingMessage) => true,
  refusal = 403,
) {
  const server = createServer(async (request, response) => {
    if (!admits(request)) return void response.writeHead(refusal, { "content-type": "text/html" }).end();
    const path = new URL(request.url!, "http://host").pathname.replace(/^\/game\/+/, "") || "index.html";
    const body =
      path === "world.json"
        ? world && JSON.stringify(world)
        : await readFile(join(WEB, "dist", path), "utf8").then(edit, () => null);
    response.writeHead(body ? 200 : 404, { "content-type": TYPES[extname(path)] ?? "application/json" }).end(body);
  });
  return listen(server);
}

/** Sets 20 KB of cookies as a stream is opened. Cookies ignore ports, so all local witnesses share its domain. */
export function startCookieSetter(path = "/", onStream = () => {}) {
  const server = createServer((_, response) => response.writeHead(200, { "content-type": "text/html" }).end());
  new WebSocketServer({ server })
    .on("headers", (headers) =>
      headers.push(...[..."abcde"].map((it) => `Set-Cookie: ${it}=${"x".repeat(4000)}; Path=${path}; HttpOnly`)),
    )
    .on("connection", (player) => player.on("error", () => {}).on("message", onStream));
  return listen(server);
}

/** A cheat that sends each stream so many one-byte `Filler` frames a second, and nothing else. */
export function startFlooder(framesPerSecond: number, onStream: () => void) {
  const server = createServer((_, response) => response.writeHead(503).end());
  const burst = Buffer.alloc(3 * (framesPerSecond / 100), Uint8Array.of(0x82, 1, 11));
  const streams = new WebSocketServer({ noServer: true });
  server.on("upgrade", (request, socket, head) =>
    streams.handleUpgrade(request, socket, head, (player) => {
      const timer = setInterval(() => socket.writableNeedDrain || socket.write(burst), 10);
      player.on("error", () => {}).on("close", () => clearInterval(timer));
      onStream();
    }),
  );
  return listen(server);
}

/** A request for a proof of the present, whose bytes are no JSON. */
export async function passPost(witness: string, request: IncomingMessage, response: ServerResponse): Promise<void> {
  const answer = fetch(witness + request.url, { method: "POST", body: await arrayBuffer(request) });
  const proof = await answer.then((it) => it.arrayBuffer()).catch(() => new ArrayBuffer(0));
  response.writeHead(200, { "access-control-allow-origin": "*" }).end(new Uint8Array(proof));
}

/** Passes everything on faithfully, until it is given a way to doctor updates or answers. It names no other witness. */
export async function startProxy(witness: string, delayMs = 0) {
  const proxy = {
    isShut: false,
    /** A hello beyond so many streams is put in line. */
    places: Infinity,
    /** Whether a hello that resumes passes the line. */
    hasReserve: false,
    /** Its streams stay open, and bring nothing. */
    isMute: false,
    onHello: (_: Request & { type: "hello" }) => {},
    doctorUpdate: (_: Update) => {},
    /** The reply is dropped if this returns null. */
    doctorNamed: (named: Named): Named | null => named,
    doctorAnswer: (_: any) => {},
    passesAction: (_: Action, _passLater: () => void): boolean => true,
    /** What it says of an action that it does not pass on. */
    refusal: null as Reason | null,
  };
  const late = (send: () => void) => (delayMs ? void setTimeout(send, delayMs) : send());
  const server = createServer(async (request, response) => {
    const { url, method } = request;
    if (method === "POST" && !proxy.isShut) return passPost(witness, request, response);
    const answer = proxy.isShut ? null : await fetch(witness + url).catch(() => null);
    const json = await answer?.json().catch(() => ({}));
    if (json?.gateways) json.gateways = [];
    if (answer?.ok) proxy.doctorAnswer(json);
    response.writeHead(answer?.status ?? 502, { "access-control-allow-origin": "*" }).end(JSON.stringify(json));
  });
  const seated = new Set<unknown>();
  const streams = new WebSocketServer({ server }).on("connection", (player) => {
    player.on("close", () => seated.delete(player));
    if (proxy.isShut) return player.terminate();
    const upstream = new WebSocket(`${witness.replace("http", "ws")}/v1/stream`);
    const opened = new Promise((resolve) => upstream.on("open", resolve));
    player.on("message", (frame: Buffer) => {
      const request = decode(Request, frame);
      if (request.type === "hello") {
        proxy.onHello(request);
        if (seated.size >= proxy.places && !(proxy.hasReserve && request.resume))
          return player.send(encode(Reply, { type: "wait", ahead: 0, estimate_s: null, return_ms: 2_000 }));
        seated.add(player);
      }
      const pass = () => void opened.then(() => late(() => upstream.send(frame)));
      if (request.type === "submit" && !proxy.passesAction(request.action, pass)) {
        const [action, reason] = [actionId(request.action.body), proxy.refusal];
        return reason && player.send(encode(Reply, { type: "refusal", action, reason, is_final: false }));
      }
      pass();
    });
    const unpacker = new Unpacker();
    upstream.on("message", (frame: Buffer) => {
      const reply = structuredClone(unpacker.unpack(decode(Reply, frame)));
      if (proxy.isMute) return;
      if (reply.type === "update") proxy.doctorUpdate(reply);
      const passed = reply.type === "named" ? proxy.doctorNamed(reply) : reply;
      if (passed) late(() => player.send(encode(Reply, passed)));
    });
    player.on("close", () => upstream.terminate()).on("error", () => {});
    upstream.on("close", () => player.terminate()).on("error", () => {});
  });
  const dropStreams = () => streams.clients.forEach((player) => player.terminate());
  return Object.assign(proxy, { dropStreams }, await listen(server));
}
