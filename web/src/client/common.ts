// What both of the package's entry points export.

export { Lie, type Hex } from "./borsh.ts";
export type { ActOptions, ClientOptions, Name } from "./client.ts";
export type { Health } from "./health.ts";
export * from "./protocol/accounts.ts";
export { Key } from "./protocol/actions.ts";
export { Founding, TwoChains, type Certified, type Committee } from "./protocol/founding.ts";
export type { Area, Card, Certificate, FoundingRecord, Header, SeatChange } from "./protocol/layouts.ts";
export { LAST_ID } from "./protocol/listing.ts";
export type { Account, AccountVerb } from "./protocol/records.ts";
export * from "./social/index.ts";
export type { PlaceInLine } from "./stream.ts";
export { JoinRefused, type JoinOptions, type OpenOptions, type Proved, type RejoinOptions } from "./world.ts";
