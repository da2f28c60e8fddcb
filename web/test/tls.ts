import { execFile } from "node:child_process";
import { once } from "node:events";
import { connect, type AddressInfo } from "node:net";
import { pipeline } from "node:stream";
import { createServer } from "node:tls";
import { promisify } from "node:util";

/** TLS in front of another server, with a certificate that signs itself. */
export async function behindTls(url: string) {
  const request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout - -out -";
  const { stdout: pem } = await promisify(execFile)("openssl", request.split(" "));
  const server = createServer({ key: pem, cert: pem }, (outer) =>
    pipeline(outer, connect(Number(new URL(url).port), "127.0.0.1"), outer, () => {}),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  return { url: `https://127.0.0.1:${(server.address() as AddressInfo).port}`, close: () => void server.close() };
}
