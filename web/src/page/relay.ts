// Streams without cookies.
//
// A WebSocket takes and sends cookies, and has no option against that. So one witness could set enough of them to make
// all others under its domain refuse the browser, and a player who cleared the site's data for that would lose the key.
// A frame that is both sandboxed and credentialless has no cookies, so the worker opens its streams through one. Only
// Chromium knows `credentialless` (journal/bugs/N71-cookies-under-one-domain.md).

import type { Connect } from "../client/socket.ts";
import script from "./relay-frame.js?raw";

const REPLY_BYTES_MAX = 4 << 20;
/** The frame is told whenever so many more have been read. */
const READ_FRAMES_TOLD = 128;

type Report = { type: "opened" | "closed" } | { type: "frame"; frame: ArrayBuffer | string };

/** In the page. The script is inline, since no service worker serves such a frame while the page's host is down. */
export async function startRelay(streams: MessagePort): Promise<void> {
  const frame = document.createElement("iframe");
  frame.setAttribute("sandbox", "allow-scripts");
  frame.setAttribute("credentialless", "");
  Object.assign(frame, { hidden: true, srcdoc: `<script>${script}</script>` });
  await new Promise((resolve) => ((frame.onload = resolve), document.body.append(frame)));
  frame.contentWindow!.postMessage(null, "*", [streams]);
}

/** In the worker, with the other end of that channel. */
export const connectThrough =
  (streams: MessagePort): Connect =>
  (url, handlers) => {
    const { port1: port, port2 } = new MessageChannel();
    streams.postMessage(`${url.replace(/^http/, "ws")}/v1/stream`, [port2]);
    let readCount = 0;
    port.onmessage = ({ data }: MessageEvent<Report>) => {
      if (data.type !== "frame") return handlers[data.type]();
      const { frame } = data;
      if (++readCount % READ_FRAMES_TOLD === 0) port.postMessage(READ_FRAMES_TOLD);
      // An empty frame is malformed, as these are.
      handlers.frame(new Uint8Array(typeof frame === "string" || frame.byteLength > REPLY_BYTES_MAX ? [] : frame));
    };
    return {
      send: (frame) => port.postMessage(frame),
      close() {
        port.onmessage = null;
        port.postMessage(null);
        port.close();
      },
    };
  };
