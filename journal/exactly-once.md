# Exactly once

**Problem.** A player sends one action to several witnesses, sends it again after a timeout, and anyone who has seen it can
replay it. It must apply once or never, and the player must be able to prove which. The state has to stay small: at peak,
100 ticks hold 1.8 million actions.

## Remembering what has applied

The options were weighed by arithmetic. Only the last was built.

| | State at peak | Trouble |
| --- | --- | --- |
| A counter: the next number must be the last plus one | 8 B a key | Lanes race, so copies arrive out of order, and one lost action blocks all later ones until it expires: 60 s |
| A high-water mark: any higher number | 8 B a key | An action that is overtaken is lost. With two lanes and a failover, that is routine |
| The ids of all unexpired actions | 58 MB, with 18,000 more leaves to hash and to delete each tick | Deleting needs a timer, and the rules [have none](lazy-rules.md) |
| **A window of 512 numbers for each key** | 72 B a key, in a record that the action rewrites anyway | A client that jumps 512 ahead shuts out its own older actions |

The width follows from the allowance: 16 at once and 4 a tick, over an action's 101 ticks, is 416. A test holds one action back while
415 later ones apply, and it still does. Another compares the window with a plain set, also at 2^32 and at 2^64.

**A failure uses its number.** Solana halted in June 2022 because a failed transaction kept its nonce. Here every action is
either refused, leaving no trace, or has a receipt. A test checks both after each of 45,000 unruly actions: a refusal writes nothing,
and a failure writes the window and the allowance and nothing else.

**A join** has no record to keep its number in until it succeeds. So a bad name is a refusal and not a failure, and so is
a join beyond the tick's bound, which may then succeed in the next tick.

## Keys that come and go

Revoking a key and adding it again must not reset its window.

| | Why not |
| --- | --- |
| Never take a key twice | needs a list of keys that only grows |
| New keys start above every number that a revoked key used | a stolen key signs number 2^64 - 1, and no key can ever be added again |
| New keys must expire more than 100 ticks after the last revocation | a client that signs with a short expiry is locked out for up to a minute, just after it lost a key |
| **Keep the revoked key's window for 100 ticks** | chosen. By then all that it applied has expired. A record holds 16 keys at most, 2,200 bytes |

Forgetting has one consequence. "Another action took my number" proves a rejection only if that receipt lies in a tick in which
mine could apply. The first wording, "no earlier than my first tick", was wrong: with a key that was forgotten in between, a receipt after my
expiry says nothing of whether mine had applied.

**The allowance is the citizen's**, and a tick runs a citizen's actions in the order of their keys. So a thief whose key sorts first could
use it all up in every tick, and never be revoked. A revocation that will succeed is therefore let through on an empty allowance.
Each needs a live key, and adding one costs allowance, so this gives nobody more than seven extra actions. For the same reason only an
owner may *replace* a key: a guest that could rename itself would always be a step ahead of its revocation.

ZIP-215 accepts any signature for the eight keys of small order. All 14 of their encodings are refused as a citizen's key.

## What it does not do

An owner's key that is stolen can revoke the others. There is no recovery, since there is nobody to appeal to.
