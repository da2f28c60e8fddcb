import { takeRequireBack } from "./require.ts";
import type { ClientRequest } from "node:http";
import NodeSocket from "ws";
import { HEADERS, IS_NODE } from "./http.ts";
import { wasIdleAndClosed, wayTo } from "./node.ts";

takeRequireBack();

const REPLY_BYTES_MAX = 4 << 20;

export interface Socket {
  send(frame: Uint8Array<ArrayBuffer>): void;
  /** No handler is called after this. */
  close(): void;
}

export interface SocketHandlers {
  opened(): void;
  frame(frame: Uint8Array): void;
  closed(): void;
}

/** Opens a gateway's stream. Tests put their own in its place. */
export type Connect = (url: string, handlers: SocketHandlers) => Socket;

/** Node's own WebSocket cannot bound a frame. */
function openInNode(url: string, address: string, onReset: () => void): WebSocket {
  const finishRequest = (request: ClientRequest) =>
    request.prependListener("error", (error) => wasIdleAndClosed(request, error) && onReset()).end();
  const options = { ...wayTo(url), headers: HEADERS, maxPayload: REPLY_BYTES_MAX, finishRequest };
  return new NodeSocket(address, options) as unknown as WebSocket;
}

export const connectWebSocket: Connect = (url, handlers) => {
  // For browsers, `ws` is a stub. Node 20 has no WebSocket to use in its place, and a later one cannot bound a frame.
  if (IS_NODE && !NodeSocket.OPEN)
    throw new Error(
      "This runs under Node, but its packages were resolved for browsers. Bundle it for Node (esbuild: --platform=node).",
    );
  // Outside the `try`, so that a runtime without one gets an error, and no outage.
  const BrowserSocket = IS_NODE ? null : WebSocket;
  const address = `${url.replace(/^http/, "ws")}/v1/stream`;
  let socket: WebSocket;
  let successor: Socket | undefined;
  const tryAgain = () => {
    // Not after `close`.
    if (!socket.onclose) return;
    socket.onclose = null;
    successor = connectWebSocket(url, handlers);
  };
  try {
    socket = BrowserSocket ? new BrowserSocket(address) : openInNode(url, address, tryAgain);
  } catch {
    // A malformed address, or plain http from a secure page.
    const timer = setTimeout(handlers.closed);
    return { send() {}, close: () => clearTimeout(timer) };
  }
  socket.binaryType = "arraybuffer";
  socket.onopen = handlers.opened;
  // An empty frame is malformed, as these are.
  socket.onmessage = ({ data }) =>
    handlers.frame(new Uint8Array(typeof data === "string" || data.byteLength > REPLY_BYTES_MAX ? [] : data));
  socket.onerror = () => {};
  socket.onclose = handlers.closed;
  return {
    send(frame) {
      if (successor) successor.send(frame);
      else if (socket.readyState === socket.OPEN) socket.send(frame);
    },
    close() {
      successor?.close();
      socket.onopen = socket.onmessage = socket.onclose = null;
      if (socket instanceof NodeSocket) socket.terminate();
      else socket.close();
    },
  };
};
