// The client library. web/README.md shows how to use it.

export { Lie, type Hex } from "./borsh.ts";
export { Client, type ActOptions, type ClientOptions, type Fate, type Tick } from "./client.ts";
export { Key } from "./protocol/actions.ts";
export { Founding, type Certified } from "./protocol/founding.ts";
export type { Area, Certificate, FoundingRecord, Header } from "./protocol/layouts.ts";
export * from "./rules/land.ts";
export * from "./rules/layouts.ts";
export * from "./rules/tables.ts";
export type { Person, Thing } from "./rules/things.ts";
export type { Health } from "./stream.ts";
export { World, type JoinOptions, type Proved } from "./world.ts";
