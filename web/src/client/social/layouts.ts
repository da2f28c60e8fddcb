// What `hollowmere-social` stores (docs/reference/social.md). A game spreads these among its own bodies and pages.

import * as b from "../borsh.ts";

const Entry = b.struct({ mark: b.hex(8), citizen: b.u32 });
export type HandleEntry = b.Of<typeof Entry>;

/** They fill the rest of the body, without a count. */
const entries: b.Codec<HandleEntry[]> = {
  read(reader) {
    const all: HandleEntry[] = [];
    while (reader.left > 0) all.push(Entry.read(reader));
    return all;
  },
  write: (all, out) => all.forEach((entry) => Entry.write(entry, out)),
};

export const SealedLetter = b.struct({ from: b.u32, tick: b.u32, sealed: b.bytes });
export type SealedLetter = b.Of<typeof SealedLetter>;

export const SOCIAL_BODIES = { handles: { entries } };
export const SOCIAL_BODY_TAGS = { handles: 0x70 };

export const SOCIAL_PAGES = {
  lists: { muted: b.list(b.u32), subscriptions: b.list(b.u32) },
  box: { friends: b.list(b.u32), letters: b.list(SealedLetter) },
};
export const SOCIAL_PAGE_TAGS = { lists: 0x71, box: 0x72 };
export type SocialPage = b.Of<ReturnType<typeof b.union<typeof SOCIAL_PAGES>>>;
