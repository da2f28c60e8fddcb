// Node looks up two names at a time, and a request that is aborted does not end its lookup.

import dns from "node:dns";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo, LookupFunction } from "node:net";
import { expect, onTestFinished, test, vi } from "vitest";
import { World } from "../src/client/index.ts";
import { FOUNDING } from "./scripted.ts";

/** Opens a world whose one sound address comes after names whose lookups never end. */
async function openBehind(...deadNames: string[]): Promise<World> {
  const server = createServer(({ url }, response) =>
    response.end(JSON.stringify(url!.endsWith("founding") ? FOUNDING.record : { gateways: [] })),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => (vi.restoreAllMocks(), server.close().closeAllConnections()));
  const real = dns.lookup;
  let freeThreads = 2;
  const lookup: LookupFunction = (name, options, answer) => {
    if (deadNames.includes(name)) freeThreads--;
    else if (freeThreads > 0) real("127.0.0.1", options, answer);
  };
  vi.spyOn(dns, "lookup").mockImplementation(lookup as never);
  const urls = [...deadNames, "sound.test"].map((name) => `http://${name}:${(server.address() as AddressInfo).port}`);
  return World.open(urls, FOUNDING.id, { keepsChain: false });
}

test("a world opens behind one dead name", async () => {
  expect((await openBehind("dead.test")).founding.id).toBe(FOUNDING.id);
});

// journal/bugs/dead-names-under-node.md
test.fails("a world opens behind two dead names", async () => {
  await openBehind("dead.test", "gone.test");
});
