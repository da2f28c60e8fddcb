// What goes into the policy and what comes out. The names are those of vectors/policy.jsonl.

import type { Reason } from "../protocol/layouts.ts";

export const NEVER = 2 ** 50;
export const LONG_AGO = -NEVER;
/** A tick that is younger than this when it comes is timely. */
export const TIMELY_MS = 1_300;
/** A refusal or a late action is forgotten after this many ticks. */
export const MEMORY_TICKS = 10;

export const clamp = (value: number, least: number, most: number) => Math.min(most, Math.max(least, value));

export interface Settings {
  tick_ms: number;
  /** In the order in which to try them. */
  gateways: number[];
  finds_nearest: boolean;
  /** A random whole number below 1,000, by which clients fall out of step. */
  luck: number;
  /** The tick that the client holds at its start, or -1. */
  after: number;
}

export type Input =
  | { type: "timeout"; age_ms: number }
  | { type: "unhelpful" }
  | { type: "opened" | "heard" | "pong" | "crowded" | "not_ready"; link: number }
  | { type: "status"; link: number; newest: number }
  | { type: "tick"; link: number; tick: number; age_ms: number; is_bare: boolean; receipts: number }
  | { type: "refused"; link: number; action: number; reason: Reason }
  | { type: "full"; link: number; tick: number }
  | { type: "wait"; link: number; ahead: number; return_ms: number }
  | { type: "lost"; link: number; has_lied: boolean }
  | { type: "act"; action: number; is_urgent: boolean; life_ms: number; first_tick: number }
  | { type: "settled"; action: number; is_expired: boolean }
  | { type: "add" | "remove"; gateway: number };

export type Why = "lost" | "silent" | "stale" | "far" | "crowded" | "swallowing";

export type Output =
  | { type: "dial"; link: number; gateway: number }
  | { type: "hello"; link: number; spare_ticks: number }
  | { type: "ping" | "close"; link: number }
  | { type: "submit"; link: number; action: number }
  | { type: "ask_full"; link: number; after: number }
  | { type: "joined"; gateway: number }
  | { type: "left"; gateway: number; why: Why };
