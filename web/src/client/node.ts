// How requests and streams leave a program under Node.
//
// Node runs two of the system's name lookups at a time, and an aborted request does not end its own. Names whose lookups
// hang must not hold up the others, and Node's `fetch` cannot be told how to look a name up.

import type { LookupAddress, LookupOptions } from "node:dns";
import type { ClientRequest, IncomingMessage } from "node:http";
import type { LookupFunction } from "node:net";

const LOOKUPS_AT_ONCE = 2;
/** Only the system knows all sources of names, so a lookup that stands behind others waits this long for it. */
const QUEUED_MS_MAX = 500;

/** By name, while the system looks it up. */
const lookups = new Map<string, Promise<LookupAddress[]>>();

function readHostsFile(name: string): string[] {
  const path = process.platform === "win32" ? `${process.env.SystemRoot}/System32/drivers/etc/hosts` : "/etc/hosts";
  const fs = process.getBuiltinModule("node:fs");
  const lines = fs.existsSync(path) ? fs.readFileSync(path, "utf8").toLowerCase().split("\n") : [];
  const rows = lines.map((line) => line.replace(/#.*/, "").trim().split(/\s+/));
  return rows
    .filter((row) => row.includes(name, 1))
    .map((row) => row[0]!)
    .filter(process.getBuiltinModule("node:net").isIP);
}

async function askNameServer(name: string): Promise<string[]> {
  const { promises: dns } = process.getBuiltinModule("node:dns");
  const answers = await Promise.all([dns.resolve4(name), dns.resolve6(name)].map((it) => it.catch(() => [])));
  return answers.flat();
}

/** In the system's usual order, and on none of Node's threads. */
async function lookUpAside(name: string): Promise<LookupAddress[]> {
  const listed = readHostsFile(name);
  const addresses = listed.length > 0 ? listed : await askNameServer(name);
  return addresses.map((address) => ({ address, family: address.includes(":") ? 6 : 4 }));
}

function startLookup(name: string, options: LookupOptions): Promise<LookupAddress[]> {
  const found = new Promise<LookupAddress[]>((resolve, reject) => {
    // After a failure, the system's lookup still has its turn.
    const overtake = () =>
      lookUpAside(name).then(
        (addresses) => addresses.length > 0 && resolve(addresses),
        () => {},
      );
    const timer = lookups.size >= LOOKUPS_AT_ONCE ? setTimeout(overtake, QUEUED_MS_MAX) : undefined;
    process.getBuiltinModule("node:dns").lookup(name, { ...options, all: true }, (error, addresses) => {
      clearTimeout(timer);
      lookups.delete(name);
      if (error) reject(error);
      else resolve(addresses);
    });
  });
  lookups.set(name, found);
  return found;
}

const lookup: LookupFunction = (name, options, answer) =>
  void (lookups.get(name) ?? startLookup(name, options)).then(
    (found) => (options.all ? answer(null, found) : answer(null, found[0]!.address, found[0]!.family)),
    (error) => answer(error, ""),
  );

const moduleFor = (url: string) =>
  url.startsWith("https") ? process.getBuiltinModule("node:https") : process.getBuiltinModule("node:http");

/** For any connection to a gateway. The global agent has the proxy, under `NODE_USE_ENV_PROXY=1`. */
export const wayTo = (url: string): object => ({ agent: moduleFor(url).globalAgent, lookup });

/** The gateway may have closed an idle connection just as it was used again. That says nothing against the gateway. */
export const wasIdleAndClosed = (request: ClientRequest, error: NodeJS.ErrnoException): boolean =>
  request.reusedSocket && error.code === "ECONNRESET";

interface Question {
  method: string;
  body?: Uint8Array;
  headers: Record<string, string>;
  signal: AbortSignal;
}

function ask(url: string, question: Question): Promise<IncomingMessage> {
  const { method, body, signal } = question;
  const headers = { ...question.headers, "accept-encoding": "gzip" };
  return new Promise((resolve, reject) => {
    const request = moduleFor(url).request(url, { ...wayTo(url), method, headers, signal });
    let isAnswered = false;
    request.on("response", (answer) => ((isAnswered = true), resolve(answer)));
    request.on("error", (error) => {
      if (!isAnswered && wasIdleAndClosed(request, error)) resolve(ask(url, question));
      else reject(signal.reason ?? error);
    });
    request.on("close", () => reject(new Error("it gave no answer"))).end(body);
  });
}

/** Follows no redirect, and gives a body only with the status 200. */
export async function fetchInNode(url: string, question: Question): Promise<Response> {
  const answer = await ask(url, question);
  const [status, { location = "", "content-encoding": encoding }] = [answer.statusCode, answer.headers];
  if (status !== 200) return (answer.destroy(), new Response(null, { status, headers: { location } }));
  const [{ pipeline }, zlib] = [process.getBuiltinModule("node:stream"), process.getBuiltinModule("node:zlib")];
  // An error reaches whoever reads the body.
  const body = encoding === "gzip" ? pipeline(answer, zlib.createGunzip(), () => {}) : answer;
  return new Response(body as unknown as ReadableStream);
}
