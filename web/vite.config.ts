import { defineConfig } from "vitest/config";

const devWorld = process.env.HOLLOWMERE_DEV ?? "http://127.0.0.1:7700";

export default defineConfig({
  // Relative paths, so that the files work from any folder of any host.
  base: "./",
  build: { target: "es2022", chunkSizeWarningLimit: 800 },
  server: { proxy: { "/dev": { target: devWorld, changeOrigin: true } } },
  // The limits only end a test that hangs. Worlds and browsers take turns, to fit on two cores.
  test: { fileParallelism: false, testTimeout: 240_000, hookTimeout: 240_000, expect: { poll: { timeout: 90_000 } } },
});
