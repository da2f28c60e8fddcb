// The script of the frame in relay.ts. It gets one port for each stream, and passes frames both ways.

// A socket cannot be told to wait, and a flood on this thread would keep the worker's orders from it. So one that is so
// far ahead of the worker is closed. The worker still reads those frames, and the client goes on from the last.
const UNREAD_FRAMES_MAX = 2048;

onmessage = ({ source, ports: [streams] }) => {
  if (source !== parent) return;
  streams.onmessage = ({ data: address, ports: [port] }) => {
    try {
      const socket = new WebSocket(address);
      socket.binaryType = "arraybuffer";
      socket.onopen = () => port.postMessage({ type: "opened" });
      let unreadCount = 0;
      const end = () => {
        socket.onmessage = socket.onclose = null;
        socket.close();
        port.postMessage({ type: "closed" });
        port.close();
      };
      socket.onmessage = ({ data }) =>
        ++unreadCount > UNREAD_FRAMES_MAX ? end() : port.postMessage({ type: "frame", frame: data });
      socket.onclose = end;
      port.onmessage = ({ data }) => {
        if (typeof data === "number") unreadCount -= data;
        else if (!data) end();
        else if (socket.readyState === socket.OPEN) socket.send(data);
      };
    } catch {
      // A malformed address, or plain http from a secure page.
      port.postMessage({ type: "closed" });
    }
  };
};
