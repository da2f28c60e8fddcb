// Recovery by guardians: its verbs, and what an account stores of it (docs/reference/guardians.md).

import * as b from "../borsh.ts";
import type { FoundingRecord } from "./layouts.ts";
import type { Account } from "./records.ts";

export const GUARDIANS_MAX = 7;
export const CLOCK_ID = 2 ** 24 - 701;
const DAY_MS = 86_400_000;
const NO_KEY = "00".repeat(32);

const guardians = { citizens: b.list(b.u32), needed: b.u8, delay_ticks: b.u32 };
const Guardians = b.struct(guardians);
/** `citizens` rise strictly, and `needed` of them must approve the same key. */
export type Guardians = b.Of<typeof Guardians>;
export const NO_GUARDIANS: Readonly<Guardians> = Object.freeze({ citizens: [], needed: 0, delay_ticks: 0 });

const Stored = b.struct({
  guardians: Guardians,
  change: b.option(b.struct({ to: Guardians, due: b.u64 })),
  approvals: b.list(b.struct({ guardian: b.u32, key: b.hex(32), due: b.u64 })),
});

export const Clock = b.struct({
  tag: b.u8,
  open: b.u64,
  wanted: b.u64,
  vouched: b.u64,
  epoch: b.u64,
  beats: b.list(b.u64),
});

const VERB_TAGS = {
  name_guardians: 2,
  approve_recovery: 3,
  withdraw_approval: 4,
  cancel_recovery: 5,
  claim_recovery: 6,
};
const Tagged = b.union(
  {
    name_guardians: guardians,
    approve_recovery: { ward: b.u32, key: b.hex(32) },
    withdraw_approval: { ward: b.u32 },
    cancel_recovery: {},
    claim_recovery: {},
  },
  VERB_TAGS,
);
export type RecoveryVerb = b.Of<typeof Tagged>;
/** Each begins as an `add_key` of 32 zero bytes, and has its tag where that has a `bool`. */
const PREFIX = [0x4c, ...new Uint8Array(32)];

const isRecovery = (verb: { type: string }): verb is RecoveryVerb => Object.hasOwn(VERB_TAGS, verb.type);

/** Which of these verbs the bytes begin with, if any. */
export function recoveryVerbOf(bytes: Uint8Array): RecoveryVerb["type"] | undefined {
  if (!PREFIX.every((byte, at) => bytes[at] === byte)) return undefined;
  return (Object.keys(VERB_TAGS) as RecoveryVerb["type"][]).find((type) => VERB_TAGS[type] === bytes[PREFIX.length]);
}

/** Adds these verbs to a union that has `add_key`. */
export const withRecovery = <V extends { type: string }>(others: b.Codec<V>): b.Codec<V | RecoveryVerb> => ({
  read(reader) {
    const rest = reader.bytes.subarray(reader.bytes.length - reader.left);
    if (!(rest[PREFIX.length]! > 1 && PREFIX.every((byte, at) => rest[at] === byte))) return others.read(reader);
    reader.take(PREFIX.length);
    return Tagged.read(reader);
  },
  write(verb, out) {
    if (!isRecovery(verb)) return others.write(verb, out);
    out.push(...PREFIX);
    Tagged.write(verb, out);
  },
});

/** All approvals of one key. */
export interface Recovery {
  key: b.Hex;
  guardians: number[];
  /** From this count of open ticks on, the key can become an owner's. Null while too few have approved. */
  due: number | null;
}

export interface Guard {
  guardians: Guardians;
  /** Others take over once the count of open ticks is `due`. Until then, nobody can approve. */
  change: { to: Guardians; due: number } | null;
  recoveries: Recovery[];
}

/** A citizen's guardians when the world's count of open ticks is `open`. With 0, a change shows as still waiting. */
export function guardOf({ keys }: Account, open = 0): Guard {
  const stored = keys.filter((key) => key.public === NO_KEY).map(({ window }) => window.used.slice(2));
  if (stored.length === 0) return { guardians: structuredClone(NO_GUARDIANS), change: null, recoveries: [] };
  const { guardians: named, change, approvals } = Stored.read(new b.Reader(b.fromHex(stored.join(""))));
  const guardians = change && change.due <= open ? change.to : named;
  const recoveries = [...new Set(approvals.map(({ key }) => key))].sort().map((key) => {
    const all = approvals.filter((it) => it.key === key).sort((one, other) => one.due - other.due);
    return { key, guardians: all.map(({ guardian }) => guardian), due: all[guardians.needed - 1]?.due ?? null };
  });
  return { guardians, change: guardians === named ? change : null, recoveries };
}

/** The least, the usual and the longest `delay_ticks` in a world. */
export function delaysOf({ tick_ms, notice_ticks }: FoundingRecord): { min: number; usual: number; max: number } {
  const day = Math.floor(DAY_MS / tick_ms);
  return { min: Math.min(Math.max(notice_ticks, 16), day), usual: 3 * day, max: 30 * day };
}

/** Anybody can derive a founding citizen's key, and one who has earned nothing can lapse. */
export const canGuard = (id: number, { has_earned }: Account, { world }: FoundingRecord): boolean =>
  id >= world.citizens && has_earned;

/** What guardians are asked to approve. It is no secret. */
export const requestFor = (ward: number, key: b.Hex): string => `recover-${ward}-${key}`;

/** Also of a link or a message that holds the request. */
export function readRequest(text: string): { ward: number; key: b.Hex } | null {
  const [, ward, key] = /recover-(\d{1,8})-([0-9a-f]{64})\b/.exec(text.trim().toLowerCase()) ?? [];
  return key && Number(ward) < 2 ** 24 ? { ward: Number(ward), key } : null;
}

/** Short enough to read aloud, and too long for anybody to find another key with the same. */
export const fingerprint = (key: b.Hex): string => key.slice(0, 20).match(/.{4}/g)!.join(" ");
