import NodeSocket from "ws";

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

export const connectWebSocket: Connect = (url, handlers) => {
  const address = `${url.replace(/^http/, "ws")}/v1/stream`;
  let socket: WebSocket;
  try {
    // Node's own cannot bound a frame.
    socket = globalThis.process?.versions?.node
      ? (new NodeSocket(address, { maxPayload: REPLY_BYTES_MAX }) as unknown as WebSocket)
      : new WebSocket(address);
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
      if (socket.readyState === socket.OPEN) socket.send(frame);
    },
    close() {
      socket.onopen = socket.onmessage = socket.onclose = null;
      if (socket instanceof NodeSocket) socket.terminate();
      else socket.close();
    },
  };
};
