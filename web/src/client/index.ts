// The client library. web/README.md shows how to use it.

export { Lie, type Hex } from "./borsh.ts";
export { Client, type ActOptions, type ClientOptions, type Fate, type Tick } from "./client.ts";
export { accountFor, Explorer, type Accounting, type Past, type Place } from "./explorer.ts";
export { Key } from "./protocol/actions.ts";
export { Founding, TwoChains, type Certified, type Committee } from "./protocol/founding.ts";
export type { Area, Card, Certificate, FoundingRecord, Header, SeatChange } from "./protocol/layouts.ts";
export { LAST_ID } from "./protocol/listing.ts";
export * from "./rules/career.ts";
export * from "./rules/content.ts";
export * from "./rules/land.ts";
export * from "./rules/layouts.ts";
export * from "./rules/market.ts";
export * from "./rules/tables.ts";
export type { Person, Thing } from "./rules/things.ts";
export type { Health } from "./health.ts";
export type { PlaceInLine } from "./stream.ts";
export { World, type Applied, type JoinOptions, type Proved, type RejoinOptions } from "./world.ts";
