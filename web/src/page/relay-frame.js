// The script of the frame in relay.ts. It gets one port for each stream, and passes frames both ways.

onmessage = ({ source, ports: [streams] }) => {
  if (source !== parent) return;
  streams.onmessage = ({ data: address, ports: [port] }) => {
    try {
      const socket = new WebSocket(address);
      socket.binaryType = "arraybuffer";
      socket.onopen = () => port.postMessage({ type: "opened" });
      socket.onmessage = ({ data }) => port.postMessage({ type: "frame", frame: data });
      socket.onclose = () => (port.postMessage({ type: "closed" }), port.close());
      port.onmessage = ({ data }) => (data ? socket.readyState === socket.OPEN && socket.send(data) : socket.close());
    } catch {
      // A malformed address, or plain http from a secure page.
      port.postMessage({ type: "closed" });
    }
  };
};
