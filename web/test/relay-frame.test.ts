// The frame through which the page's streams pass, with a pretend socket and pretend ports.

import { readFileSync } from "node:fs";
import { runInNewContext } from "node:vm";
import { expect, test } from "vitest";

interface Listener {
  onmessage?: (event: object) => void;
}

/** How many messages the frame posts for so many frames of one byte, while its worker reads all or none. */
function postedFor(frameCount: number, isRead = false): number {
  const sockets: Listener[] = [];
  class WebSocket {
    constructor() {
      sockets.push(this as Listener);
    }
    close(): void {
      sockets.length = 0;
    }
  }
  let posted = 0;
  const frame: Listener & Record<string, unknown> = { WebSocket, parent: "page" };
  runInNewContext(readFileSync(new URL("../src/page/relay-frame.js", import.meta.url), "utf8"), frame);
  const streams: Listener = {};
  frame.onmessage!({ source: "page", ports: [streams] });
  const port: Listener & Record<string, unknown> = { postMessage: () => posted++, close() {} };
  streams.onmessage!({ data: "ws://gateway.invalid", ports: [port] });
  for (let sent = 0; sent < frameCount; sent++) {
    sockets[0]?.onmessage!({ data: new ArrayBuffer(1) });
    if (isRead) port.onmessage!({ data: 1 });
  }
  return posted;
}

test("the frame passes a gateway's frames on", () => {
  expect(postedFor(3)).toBe(3);
  expect(postedFor(30_000, true)).toBe(30_000);
});

test("a gateway's flood of tiny frames does not queue up without bound", () => {
  expect(postedFor(30_000)).toBeLessThan(10_000);
});
