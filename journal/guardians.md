# Recovery by guardians

**Decision.** A citizen's guardians and their approvals are stored in its account, as keys that can never act. Delays run on a clock that only witnesses' signed beats advance.
Only a citizen who cannot lapse may be a guardian. The new key claims the citizen itself. All of it is upgrade 3.
**Reason.** The owner's stream already brings the record, no game can touch an account, and older clients still parse it. Nothing else in a tick tells a halt from a quiet night.

## The problem

A player who lost every key lost the citizen. Passkeys cover those whose browser has them. Guardians need a delay in which the owner can object, but ticks fall due during a halt and run in seconds afterwards: an amendment's notice is used up that way.
6df7ebea's clients refuse a record with a byte too many, and its page stops for good at an outcome that it does not know. Ordinary actions were to cost no more.

The options that lost were reasoned about, and none was built.

## Where it is stored

| Option | Verdict |
| --- | --- |
| **Revoked entries in `keys`** | Kept. Nobody acts in tick 0, and the zero key can never be added. The payload begins at the window's second byte, since a set bit 0 would look like a used number and send older clients searching skipped ticks for its receipt. |
| A new field of the account | Older clients would refuse the record. |
| Pages of reserved ids | An owner would have to name a page to see a warning, whose proof has up to 128 KB of hashes. The reserved ids do not hold a page entry for every slot. |
| An entity for each ward | Takes the game's ids, and every write of the game would need a check. |

The verbs are malformed forms of `add_key`, because any other first byte may be some game's verb already. No outcome is new, so a receipt says little. The command line runs the engine's own function on proved records first, and prints its reason.

## The clock

| Option | Verdict |
| --- | --- |
| Count ticks | A halt uses the delay up. |
| Count ticks that have actions | A quiet world never finishes a recovery. |
| Also count gaps of up to a minute between them | The first design. A faulty leader could put one action into every hundredth overdue tick. And a world in which friends play two hours a day would need 36 days for three. |
| Keep the leader's seed in an empty tick that was on time | Changes the inputs' format, voters and history, and trusts one leader. |
| **Beats of more seats than can be faulty** | Kept. It also shows that an honest witness was taking actions. A world with no delay running has no beat and no write. |

With a delay running, 64 seats send 1.6 beats a tick of 125 bytes each, which is about 29 MB a day before packing. Four seats send 1.8 MB. Any player can keep that going.

Two things were missing from the first formula. Ticks from before an approval could still be counted after it, which shortened a delay by up to a gap, so a delay now begins with a slack.
And a faulty seat could walk the clock across a halt in small steps once one honest seat had beaten again, so a beat must be young.

## A guardian's slot

A record does not say when its holder joined, so a ward cannot tell its friend from the next holder of that slot.
A mark in the guardian's account would let anybody lengthen a stranger's record, and older clients take a second entry after a join for a stolen slot. Tying the guardianship to a key would end it silently when the friend replaces that key.
So a guardian must have earned something. Its slot then never changes hands. A game that never says that anybody has earned has no guardians.

## What an attempt to steal a citizen found

A second author ran 14 recoveries, 8 of them across halts, with thieves claiming in every tick, and stole nothing. Reading the code found two ways in which an owner who did react still lost. 7f63d39f closes both, each with a test that failed before:

- A cancellation also ended a waiting change. An owner who removed false guardians and then cancelled, to be sure, put them back. Now a change is called off only by naming the guardians in force.
- A key that was approved, added by the owner and later revoked could still claim. Now a revocation ends its approvals.

## Costs

`cargo run --release -p hollowmere-state --example guardians`, with 20,000 citizens on one thread of a busy machine, at 2e4dcf7d. Microseconds for a unit of price, in three runs:

| | |
| --- | --- |
| the cheapest verb | 3.07, 2.45, 2.19 |
| the same, for a citizen with seven guardians | 2.39, 2.21, 2.36 |
| the same, with eight keys and seven approvals | 4.51, 4.54, 4.96 |
| naming seven guardians | 1.46, 1.48, 1.47 |
| the same, where all have eight keys | 4.03, 3.89, 4.00 |
| approving, with eight keys and seven approvals, and all turns in one chain | 4.14, 3.83, 4.00 |
| attacks in one chain, the worst that there was before | 5.75, 5.74, 5.75 |

So the price of 3 is enough. Guardians lengthen their ward's record by 114 bytes, as one more key does.

For everybody else, `hollowmere-lab bench ticks` with 18,000 actions on one thread took a median of 78.6, 83.5, 80.4 and 65.8 ms of processor a tick at 7b5f6938, and in turn 77.4, 81.1, 70.9 and 71.0 ms at 7f63d39f. The noise is larger than any difference.

## What is left

- Nothing tells an owner who is away. A webhook or a push message would need a server that the player trusts.
- Guardians do not help against a stolen owner's key. That would need keys whose changes wait for the delay too.
- The simulator's citizens are founding ones, who cannot be guardians, so no seed has a running delay.
