# Streams trail a full link

**Decision.** A stream that the link cannot carry leaves the rounds, and queues for all that it lacks as one sum. Meanwhile it gets each tick seven ticks late, without surroundings.
Only too many streams make a gateway send any away, and heavy ones count as several in that. [gateway.md](../docs/internals/gateway.md#overload) has the rules.
**Reason.** Every client already takes a tick of that age without surroundings, and such an update is short however large the crowd is.
So nobody skips a tick, every action gets its receipt, and being behind no longer makes a stream dearer. An overloaded processor is still handled badly.

## The problem

The trial has 4 witnesses on modelled links of 100 Mbit/s, of which players get half, and 2,600 players with 3,000 actions a second. All walk into one area for 15 s.
Their updates then need about twice the players' half, and each also wants the crowd whole. The checker found skipped ticks. Three things led there:

- A stream that waited for whole scenes got only heartbeats. After 16 ticks the gateway skipped, by the rule that is meant for slow readers.
- A stream that had its scenes then paid for its old ticks one by one, in a fair queue with all the others. So all shared the link evenly, and none caught up.
- The backlog of whole scenes did not count as an overload. Only 214 streams were sent away.

## The options

| | |
| --- | --- |
| Send away whoever is a few ticks behind | They could not act, so they could not leave the crowd either. They would come back for whole scenes, and skip after 40 ticks. Not built. |
| Thin the crowd further | A client takes a thinning only with proof of its cause, and a full link has none. Not built. |
| **Trail** | No new message and no change to a client. The player is told only by its client, which sees that it is behind. |

## Figures

In turn, on 3 cores of a busy machine, three runs each. These figures, and those on the processor below, are from a build that also had speed work which was not kept.

| | d66bea8a | Trailing |
| --- | --- | --- |
| Findings of skipped ticks | 36; 46; 31 | 0; 0; 0 |
| Wait p50 in the crowd, ms | 7,356; 7,584; 7,549 | 4,503; 4,850; 4,265 |
| Wait p99 in the crowd, ms | 16,917; 17,778; 16,625 | 5,613; 5,666; 5,930 |
| Wait p99 from 5 to 13 s after it, ms | 8,305; 8,389; 8,207 | 2,038; 1,497; 1,949 |
| Seconds until a second's p99 is under 1.5 s | 13, in the one run that we read so far | 7; 6; 7 |
| Connections | 21,807; 22,977; 21,508 | 11,676; 11,533; 11,937 |

The goal was 5 s. The link is still full in those seconds, as each player who leaves the crowd wants the scenes of its home.
Under a small `in-and-out` attack, one run each, both builds withstood it, and the attacked witness took 9.2 and 10.3 s of processor time.

The build that was kept also counts named entities in the sum. The same kind of trial, in turn, on 4 cores of a very busy machine:

| | d66bea8a | Trailing |
| --- | --- | --- |
| Findings of skipped ticks | 10; 34; 95 | 0; 0; 0 |
| Refusals as expired | 1,260; 764; 1,038 | 0; 0; 0 |
| Wait p99 before the crowd, ms | 1,648; 1,775; 1,742 | 1,596; 1,939; 1,723 |
| Wait p50 in the crowd, ms | 10,470; 10,284; 10,175 | 4,951; 5,038; 5,018 |
| Wait p99 in the crowd, ms | never; 17,997; 25,486 | 5,666; 5,894; 5,919 |

## What failed

The first form passed that trial, and failed the tests in `gateway/tests/full_link.rs`, whose updates have about 90 kB.

- The sum is an estimate, and has a cap so that it holds up no round for long. What it fell short by waited among all streams' frames, for over 16 ticks. It now goes with the trailing updates, which have as large a share as a round.
- A round noted its pace after every 32 seats, and kept those seats when it ended. So one that was stuck in its first 32 did not count as slow.

## Not solved: the processor

4,000 players with 1,500 actions a second. For 15 s the threads of all four gateways share one core with a busy loop, at the lowest priority. We did not measure how far over their capacity that is.

| | Wait p50, ms | Actions certified in the end | Findings of skipped ticks |
| --- | --- | --- | --- |
| d66bea8a, one run | 5,149 | 92% | 27 |
| Trailing, when a starved round passed for a full link | 6,680 | 88% | 37 |
| Trailing, only if the link was really used; two runs | 6,389 in the first | 91%; 80% | 43; 42 |

The gateways say `Busy` about 2,400 times, no tick is late, and the wait is normal 3 to 4 s afterwards. But those who stay are served late too.
Players open about 1,700 connections a second, and we guess that those cost as much as sending players away has saved. One profile was too thin to show it.
We also infer that the skips are of players who were sent away. The checker excuses a skip only where doors said `busy`, and a player without a stream sends no action that a door could refuse.
