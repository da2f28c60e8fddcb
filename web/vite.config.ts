import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { gzipSync } from "node:zlib";
import { defineConfig, type Plugin } from "vitest/config";

const devWorld = process.env.HOLLOWMERE_DEV ?? "http://127.0.0.1:7700";

/** Adds the service worker, and beside each file a compressed copy, so that no host compresses for each request. */
const finish: Plugin = {
  name: "finish",
  enforce: "post",
  generateBundle(_, bundle) {
    const files = Object.values(bundle);
    const paths = files.map(({ fileName }) => (fileName === "index.html" ? "./" : fileName));
    const worker = readFileSync(new URL("src/page/offline.js", import.meta.url), "utf8");
    const source = `const FILES = ${JSON.stringify(paths.sort())};\n${worker}`;
    this.emitFile({ type: "asset", fileName: "offline.js", source });
    for (const file of files) {
      const source = gzipSync(file.type === "chunk" ? file.code : file.source, { level: 9 });
      this.emitFile({ type: "asset", fileName: `${file.fileName}.gz`, source });
    }
  },
};

/** Lets the page's content security policy admit its one inline script. */
const admitRelay: Plugin = {
  name: "admit-relay",
  transformIndexHtml(html) {
    const script = readFileSync(new URL("src/page/relay-frame.js", import.meta.url), "utf8").replaceAll("\r\n", "\n");
    return html.replace("RELAY_HASH", createHash("sha256").update(script).digest("base64"));
  },
};

export default defineConfig({
  // Relative paths, so that the files work from any folder of any host.
  base: "./",
  build: { target: "es2022" },
  plugins: [admitRelay, finish],
  server: { proxy: { "/dev": { target: devWorld, changeOrigin: true } } },
  // The limits only end a test that hangs. Worlds and browsers take turns, to fit on two cores.
  test: { fileParallelism: false, testTimeout: 240_000, hookTimeout: 240_000, expect: { poll: { timeout: 90_000 } } },
});
