// A record as the engine lays it out, whatever the game (docs/reference/protocol.md, "Records and accounts").

import * as b from "../borsh.ts";
import { Area } from "./layouts.ts";
import { withRecovery } from "./recovery.ts";

const Key = b.struct({
  public: b.hex(32),
  owner: b.bool,
  revoked_at: b.option(b.u64),
  window: b.struct({ highest: b.bigU64, used: b.hex(64) }),
});

const Account = b.struct({ allowance: b.struct({ spent: b.u8, at: b.u64 }), has_earned: b.bool, keys: b.list(Key) });
export type Account = b.Of<typeof Account>;

export const ACCOUNT_VERB_TAGS = { join: 0xe0, add_key: 0x4c, revoke_key: 0x4d, replace_key: 0x4e };
export const ACCOUNT_VERBS = {
  join: { name: b.string },
  add_key: { key: b.hex(32), owner: b.bool },
  revoke_key: { key: b.hex(32) },
  replace_key: { key: b.hex(32) },
};
export const AccountVerb = withRecovery(b.union(ACCOUNT_VERBS, ACCOUNT_VERB_TAGS));
export type AccountVerb = b.Of<typeof AccountVerb>;

/** Which of the engine's verbs begins with this byte, if any does. Those of recovery count as `add_key`. */
export const accountVerbOf = (tag: number | undefined) =>
  (Object.keys(ACCOUNT_VERBS) as (keyof typeof ACCOUNT_VERBS)[]).find((type) => ACCOUNT_VERB_TAGS[type] === tag);

export const ACCOUNT_OUTCOME_TAG = 0xfe;
/** What came of one of the engine's verbs, or of an action that met a bug in the rules. All but the first are failures. */
// prettier-ignore
export const ACCOUNT_OUTCOMES = [
  "keys_changed", "malformed", "already_joined", "not_owner", "bad_key", "no_such_key", "too_many_keys", "last_owner",
  "rules_panicked", "over_budget", "broken_limit", "settlement_failed",
] as const;

/** Only a citizen has bytes left for an account. */
const accountIfAny: b.Codec<Account | null> = {
  read: (reader) => (reader.left > 0 ? Account.read(reader) : null),
  write: (account, out) => void (account && Account.write(account, out)),
};

export const RawRecord = b.struct({
  area: b.option(Area),
  sights: b.list(b.struct({ until: b.option(b.u64), bytes: b.sized(b.u8) }), b.u8),
  body: b.sized(b.u16),
  account: accountIfAny,
});
export type RawRecord = b.Of<typeof RawRecord>;

/** Where an entity is. A vacant id and a witness's vote are nowhere. */
export const areaOfRecord = ([hasArea, x, y]: Uint8Array): Area | null =>
  hasArea === 1 && x !== undefined && y !== undefined ? { x, y } : null;
