# The tick's seed

**Decision.** A tick's dice and its order of citizens follow from a hash of its **seed**: its leader's BLS signature of the tick's number. The cut carries it, voters check it, and it stays in the tick's inputs.
**Reason.** Execution starts at the proposal, so the seed must come with the proposal if no hop is to be added. A BLS signature is the one thing that only the leader knows and yet cannot choose.
**The price** is a signature for the leader and a pairing for each voter, [0.2 and about 1 ms](signatures.md#certificates-one-bls-aggregate), and 50 bytes a tick. A cut that closes two ticks or more costs twice that.
**What it does not solve:** [a cheating leader foresees its own term](../docs/internals/threat-model.md#no-player-can-foresee-a-roll-or-the-order-in-a-tick).

## The problem

The order of citizens was a hash of the world, the tick and the citizen, and the games' seed was the previous state hash, which players hold about 200 ms before the next tick closes.
A reviewer's script predicted every die, and aimed its blows at the one tick in 18 in which they were best. It also knew in which ticks it would come first.

## Options

None but the chosen one was built. The waits are the review's arithmetic.

| Seed from | Added wait | Why not |
| --- | --- | --- |
| the inputs' root, or a certificate's bytes | 0 | The leader picks the outcome by trying other inputs or signers, and in a quiet world any player does. |
| a threshold signature of the last tick | 0 | Players hold it before the lanes close. It needs a key ceremony at every hand-over. |
| threshold shares sent with the votes, or after finality | 70 to 170 ms | The only cure for a cheating leader's foresight. But execution could no longer run during the votes, and a ceremony is one more way to halt. |
| a hash chain that each leader reveals link by link | 0 | No pairing, but a commitment in each card, and state that a lost disk must not reuse. |
| **the leader's BLS signature** | 1 ms | |

## What each rule is there for

| Rule | Without it |
| --- | --- |
| The signature covers the committee and the tick, and nothing else. | With the view or the parent in it, the leader could try several. |
| The chance is a hash of the seed alone, and not of the previous state hash too. | The leader knows its next seed, and could vary this tick's inputs until it liked the next tick's dice. |
| Each tick has its own seed. | The leader could choose among seeds by where it lets a cut begin. |
| The signer must be the leader whom the vote names. | A league would choose among 21 seeds in every tick. |
| Two seeds are checked one by one. | A sum would pass if the leader added any point to one seed and took it from the other. |
| Only a cut's first two ticks have seeds, since only they have actions. | The 144,000 ticks of a day's halt would take each witness over two minutes of pairings, and every replay too. They now take about 3,000 pairings in all, and none in a replay. |

**A field, and not an action.** The review proposed to carry the seed as an action under the leader's voter id, so that no format changes. Then every lane's checker must refuse that verb, the cap on work and every count of
actions need an exception, and a replay finds an action that no player signed. As a field of `Inputs` no lane can carry it at all. The header is unchanged, so a client that only plays needs nothing new but the hash of tick 0's empty inputs.

**A cut has its seeds even if its ticks are empty.** The number then follows from the ticks alone, and an idle world pays a millisecond a tick for that. The inputs drop the seed of an empty tick, so that a replay has one rule: a seed exactly where there are actions.

## How we know

`a_player_who_knows_all_that_is_public_calls_a_roll_or_a_race_no_better_than_chance` gives a player the state, the executor, the coming actions, all earlier seeds and another witness's key, for 400 ticks.
Its calls of a coin and of a race must be right in 40 to 60% of them, and the leader's in all. Ten kinds of false, missing and doubled seed get no vote, and the lab's `grind` cheat is replaced.
Every simulated run and every trial checks all its seeds in the replay.
