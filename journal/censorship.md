# Censorship, and what a leader may name

**Decision.** Witnesses tell each other the digest of every batch that they hold, and fetch whatever a third claim. A voter that misses a batch in a cut still votes for the cut, and complains.
A leader names only what it could pass on. [The protocol](../docs/internals/lanes.md) has the rules and the argument.

**The problem.** At 7101467 a witness reported one tip for each lane, and a voter *refused* a cut that left out what a quorum seemed to hold. A lane's owner could make that seem so to the voters and not to the leader, with a long chain
or with a fork. Every honest leader was then refused, for as long as the owner liked. One cheat of seven made a tick take 6.8 s, and two that forked halted the world (7f88697). The review's scripts found it.
Our seeds did not, not even after we gave them a cheat that rewrites messages at random: the attack takes too many steps in the right order.

Two invariants were missing. What a voter may demand, every honest leader must be able to get. And a judgement that rests on timing may cost a leader its place, but must never keep a cut from becoming final.

## Options

| Option | Verdict |
| --- | --- |
| Patch the two scripts | Not built. A tip cannot say which branch it is on, so there would be a third script. |
| No rule, and a new leader every few ticks | Not built. Each change costs a tick some hops, and 21 censors in a row would hold a lane up for 21 terms. |
| Name only what a quorum has acknowledged | [Built earlier](lanes.md#options) (517a370). It is sound, and costs every action 150 ms at p99. It remains as probation, for lanes that have misbehaved. |
| Claims by digest, in slots that are never freed (4b3e75a) | Four forks in a row used up an honest witness's slots, and three honest leaders were replaced in 20 s. |
| **Claims by digest, each report replacing the last; complaints in place of refusals** | Chosen. |

## What the attacker and the model found

None of these halted the world, as no voter refuses. Each replaced honest leaders.

| At | The attack | What was missing |
| --- | --- | --- |
| 4b3e75a | Voters got every second batch of a chain, and needed one round trip for each gap. | A vote takes one fetch, whatever the voter holds already. |
| | Megabytes counted as free once a quorum had claimed them for three hops. | Bytes must not become free faster than they can be fetched: 256 KiB of a lane at a time. |
| 57aa7b3 | False sizes and decoys filled the leader's window for fetches. | No claimer can use up another's window. |
| | Ten full lanes of 31 took longer to fetch than voters allowed. | The allowance grows with the bytes. |
| 679a4a3 | A stray fork was dropped together with its child, which a vote rested on. We found this by reading. | What a vote vouches for is kept, with its ancestors (13b540d). |

**A limit that we loosened.** 21 peers who ask for everything could draw 4.2 MB in 600 ms from a witness, apart from what a leader's proposal named. They may now draw 12.9 MB, and that test's limit was raised to match.
The old limit shared one budget among all who asked for much, so cheats could starve an honest fetcher. And it is too low for the argument: 256 KiB a tick in each of 21 lanes, from 22 honest holders, is 250 kB from each, where it allowed 200 kB.
[The independent check](excuses.md#an-independent-check) rightly calls the new test less strict.

**A wrong guess.** We took probation away from lanes that had sent a false batch, thinking that the leader's prices covered it. In `box-cheats` the flooders' backlog then made two ticks late.

## Results

Ten simulated minutes with 64 witnesses, at [a0fd5f1](../bench/results/leaders/2027-01-02-a0fd5f1.csv). No tick was late. In each run the leader changed once, since the first was a cheat.
`frame` had lanes of 64 actions a tick, because full ones are too slow to simulate for so long.

| The slowest tick, ms | 1 cheat | 11 | 21 |
| --- | --- | --- | --- |
| `frame` | 826 | 828 | 1,106 |
| `frame_fork` | 826 | 828 | 1,106 |

## What peers can serve

[Sweeps](starving.md) have since removed most of the waste that this section measures, and the ignored test passes.

At c5d16ff the old limit of 4.2 MB came back, and the free bytes were halved to match: each peer serves 138 kB a tick, and the argument needs 125 kB. **That arithmetic left out the waste.** A fetcher asks one peer, then 5, then 25, and every copy is charged,
while half of those who claim the batch may be liars. `cuts/backlog.rs` runs the shipped fetching and serving against 21 lanes that each gave 32 batches of 60 kB to a bare quorum.

| Peers serve, MB/s | 14.5 (shipped) | 19 | 29 | 45 | 62.5 |
| --- | --- | --- | --- | --- | --- |
| Fetched of each lane in a tick, kB | 77 | 101 | 154 | 199 | 223 |
| Batches of 672 that come too late for a leader, in two runs | 264, 280 | 94, 127 | 10, 14 | 0, 0 | 0, 0 |

So a peer's share must be three times the free bytes. The free bytes now follow from that where they can: 256 KiB up to 12 witnesses, and 242 kB with 13. Before, one cheating leader of 13 could hold every lane to 128 KiB a tick, which is below
a lane's part of the peak, and no voter complained. With 22 witnesses one batch of 224 is late, and with 64 the rate is far too low. The test for those is ignored, and fails.

The whole simulator agrees, as far as its memory allows. These are single runs of `hollowmere-lab leaders` at b0f50fc, with 21 cheats of 64 and links of 1 Gbit/s. None had a late tick, but each lasted only seconds.

| Honest leaders replaced | 14.5 MB/s | 45 MB/s |
| --- | --- | --- |
| `hoard`, a cap of 96,000, 20 s | 1 | 0 |
| `frame`, a cap of 48,000, 12 s | 3 | not known: it outgrew 9.5 GB |
| `frame`, a cap of 32,000, 11 s | 0 | 0 |

| For 64 witnesses | Verdict |
| --- | --- |
| Ask for each lane's lowest batch first, or ask fewer peers at once | Seven such rules were tried in the model. All fetched less, 58 to 72 kB, since a request to a liar then costs a whole try. |
| Only one batch of 60 kB is free | 5% still come late, and one cheating leader could then hold the world at about the peak, with no accomplice. |
| Serve 45 MB/s | Enough in the model. But 21 greedy peers could then draw 9 MB a tick, and the flood test allows 4.2 MB. |
| **Leave it, and say so** | For now. The attack needs a full third, and costs changes of leader, never a halt. |

## What remains

- A league with full lanes can still have an honest leader replaced now and then: three in 20 s, with 5 cheats of 16 at fd88acf, and no late tick. We suspect that served batches delay pulses and votes, but did not trace it.
- 21 witnesses who claim nothing make the busiest lanes' actions wait a tick longer. That is arithmetic, and was not measured.
- A league can force one fetch, which is two hops, into every tick.
