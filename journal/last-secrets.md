# When may a client delete a secret?

**Only if the player has a copy, or it can neither own a citizen, claim one nor open a letter.** In the page, `custody.ts` holds that rule and is the only caller of the keyring's removal.
Whatever the page does not know counts as a need. Four places used to delete keys, each by its own reasoning, and testers (models) lost a citizen or a letter through three of them.

## What the rule knows

| Question | Answer | Instead of |
| --- | --- | --- |
| Is there another owner? | One that is saved or in a passkey that was read back, is live in the record, and is ended by no pending action of any tab | any passkey that the last record showed |
| Is the record new enough? | It is not older than the last change of keys that any tab saw apply. That tick is stored before the action's entry is removed | trusting it: a tab whose stream lags would see neither the pending revocation nor its effect |
| Do other tabs know of a revocation? | The worker sends one only after the page has stored it | storing and sending side by side |
| Has the player a copy of a key that has ended? | Only if it was made after the end | [any copy](bugs/ended-key-counted-as-copied.md) |
| May this key open a letter? | Yes, if it is no second key and the citizen has a handle | not asking |

## Options, all weighed by reading

- **Look the mailbox up, and keep only the keys that open something.** That lets a passkey unlock **Log out and forget key** more often. But the lookup can fail, and a letter that was sealed earlier can land after it. The handle's test needs no lookup, and costs one saved file.
- **Copy all letters before a replacement.** It has the same race, and misses muted writers.
- **Ask, and then delete anyway.** A player cannot know whether a revocation will apply.
- **Put every held key into the key file.** Then one file always unlocks, but replacing a leaked file's key would leave another live one in it. So a file has one live key, and the page offers any other needed key as a file of its own.

## What it costs

A player with a handle and only a passkey must save a file before the browser forgets the citizen. Replaced keys stay, at about 250 bytes each, and each is tried once on each letter. A new passkey takes one more prompt.

## What it does not cover

- A passkey whose secret differs only on another device. The page still advises a key file.
- With a full storage, a revocation is sent though other tabs cannot know of it, since a thief would not wait.
- The page takes a download or a copied code for a copy. It cannot see what becomes of those.

`web/test/custody-at-random.test.ts` plays random sequences of key changes, letters, held actions, reloads and failed lookups on the real page, and forgets the citizen when it may. `SEEDS="5 6"` runs others.
The command line keeps the rule in `citizen_file.rs`, with [one gap](bugs/old-backup-drops-a-key.md) that is closed now. The libraries store no keys.
