// Makes the npm package: src/client compiled, with its types and without the page. `npm run pack [-- FOLDER]`

import { execFileSync } from "node:child_process";
import { cpSync, mkdirSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";

const out = resolve(process.argv[2] ?? "../target/dist");
const { name, version, type, license, engines, dependencies } = JSON.parse(readFileSync("package.json", "utf8"));
const description = "A client for Hollowmere worlds that verifies everything it is told";
const entry = (file: string) => ({ types: `./lib/${file}.d.ts`, default: `./lib/${file}.js` });
const exports = { ".": entry("index"), "./engine": entry("engine") };

const stage = mkdtempSync(join(tmpdir(), "hollowmere-pack-"));
try {
  execFileSync("npx", ["tsc", "--project", "tsconfig.pack.json", "--outDir", join(stage, "lib")], { stdio: "inherit" });
  for (const file of ["LICENSE-APACHE", "LICENSE-MIT"]) cpSync(`../${file}`, join(stage, file));
  // A link to another file of the repository would be dead in the package, so only its words stay.
  const readme = readFileSync("README.md", "utf8").replace(/\[([^[\]]*)\]\((?!https?:|#)[^)]*\)/g, "$1");
  writeFileSync(join(stage, "README.md"), readme);
  const files = readdirSync(stage, { recursive: true, encoding: "utf8" }).filter((file) => file.endsWith(".js"));
  const code = files.map((file) => readFileSync(join(stage, file), "utf8")).join("");
  const imported = Object.entries(dependencies).filter(([dependency]) => code.includes(`from "${dependency}`));
  const manifest = {
    name,
    version,
    description,
    type,
    license,
    engines,
    exports,
    dependencies: Object.fromEntries(imported),
  };
  writeFileSync(join(stage, "package.json"), JSON.stringify(manifest, null, 2));
  mkdirSync(out, { recursive: true });
  execFileSync("npm", ["pack", "--silent", "--pack-destination", out], { cwd: stage, stdio: "inherit" });
} finally {
  rmSync(stage, { recursive: true });
}
