// The client library for Hollowmere, the game. web/README.md shows how to use it.

export * from "./common.ts";
export { accountFor, Explorer, type Accounting, type Past, type Place } from "./explorer.ts";
export * from "./rules/career.ts";
export * from "./rules/content.ts";
export * from "./rules/land.ts";
export * from "./rules/layouts.ts";
export * from "./rules/market.ts";
export { refusalOf, SOCIAL_VERSION, type Member } from "./rules/social.ts";
export * from "./rules/tables.ts";
export type { Person, Thing } from "./rules/things.ts";
export { Client, World, type Applied, type Fate, type Tick } from "./stock.ts";
