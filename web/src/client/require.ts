// `ws` is CommonJS. In an ES module bundle its `require` of Node's own modules finds no such function, and a bundler's
// stand-in then looks for a global one. `socket.ts` imports this just before `ws`, and takes the loan back just after.

import { IS_NODE } from "./http.ts";

const isLent = IS_NODE && !("require" in globalThis);
if (isLent)
  Object.assign(globalThis, { require: process.getBuiltinModule("node:module").createRequire(process.execPath) });

export const takeRequireBack = (): void => void (isLent && Reflect.deleteProperty(globalThis, "require"));
