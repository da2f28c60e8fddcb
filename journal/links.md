# Getting every link at once

[QUIC links](transport.md) have replaced this design. Both ends still dial, and the limits of these tests still hold.

## The problem

[Audit finding 22](audit.md): a witness had moved house, two others were killed, and ticks came 5.9 s late. That run's logs were not kept, so we
acted the story out 24 times on `73123db`, with the p2p library's log on. In 7, the last witness signed before it had all six links, and in 2 it never got
them all. Ticks came up to 3.1 s late. In each of the five slowest stretches the mover lacked one link, and the tick came soon after that link.

The library holds one connection to a peer. It refuses that peer's call while it is dialling the peer itself, and for a cooldown after each try. Those who dial a mover's
old address do so all the time, so the mover gets in only through the gaps. Findings 17 and 18 had this cause too. Both fixes only rearranged the gaps.

## Options

| Option | Why not, or why |
| --- | --- |
| Sign only once linked to all who live | A witness cannot tell a dead peer from a missing link, and it is of use with four of six. |
| A cooldown of 1 ms | Measured below. The refusals during the dial itself remain, and on long links they are nearly all. |
| Longer or random pauses in dialling | Not built. An address that swallows packets holds a dial for 4 s, and nothing in the library can end it. |
| Our own connections, on the library's handshake | Not built. We would have to write its queues, quotas and limits on handshakes again. |
| **Run the library twice: one side only dials, the other only answers** | No call can cross another, so no timing matters. `e0df50d` |

Seconds from a witness's start until it hears all and all hear it, median / worst, in simulated time through the relays of `sockets/tests.rs`.
There were 40 seeds with 7 witnesses, and 3 with 64. "Never" is not within 30 s, and a dash is a run that used up the simulated ports.

| Witnesses, hop | | Dialling in turns | And a cooldown of 1 ms | Two sides |
| --- | --- | --- | --- | --- |
| 7, 2 ms | all start | 0.55 / 1.25 | 0.4 / 1.55 | 0.1 / 0.1 |
| | the last moves | 2.9 / 7.55 | 0.4 / never | 0.15 / 0.15 |
| | and its old address swallows packets | never | never | 0.15 / 0.15 |
| 7, 100 ms | all start | 2.25 / 2.45 | 2.25 / 2.4 | 0.65 / 0.65 |
| | the last moves | never | never | 0.7 / 0.75 |
| 64, 100 ms | all start | 3.0 / 3.0 | 2.95 / 3.0 | 0.95 / 0.95 |
| | one restarts | 2.9 / 3.05 | 2.9 / 2.9 | 0.85 / 0.9 |
| | the first moves | 5.45 / 5.9 | 5.5 / 5.9 | 1.0 / 1.0 |
| | the last moves | never | - | 1.0 / 1.0 |

So it was worse than the audit could see on loopback: at real distances the last witness could not move at all. Two sides also dial a peer every 5 ms, where it was 16 to 62.

Real processes, 24 moves of the last of seven each, four worlds at once on a shared machine:

| | Before | After |
| --- | --- | --- |
| all six links, median / worst | 2.5 s / never | 0.04 / 0.05 s |
| signing, median / worst | 2.3 / 4.2 s | 1.3 / 1.5 s |
| signed with a link missing | 7 | 0 |
| slowest tick | 3.14 s | 0.60 s |

All eight runs failed `in_order`, for onlookers only: when that story is repeated in one run, each new onlooker has the name of the last.

## What it costs

- About 100 MB more for each of 64 witnesses (351 against 246 at light load), and twice the connections. The library allocates its mailboxes in advance.
- The dialling side must listen somewhere, so it does on a loopback port that nobody calls.
- Peers go on dialling a mover's old address about three times a second, until they read the new one.
- A cheat can send its quota on each of two links. The inbox's bound for each peer is unchanged.

Our first version always preferred the link that the earlier witness had dialled. But then a twin that starts at the old address draws peers away from
the one that moved. Now a link that has served for 1.5 s stays in use until it breaks. Both tables above, and the first `box-outage` with the fix, are of that first version.

## Recoveries with 64 witnesses

Seconds until signing again, median / worst. The machine was shared throughout, and **every full `box-outage` failed, with the fix and without**.
The short one has its faults once each, with 300 actions a second. Its two runs followed each other, with as much other work beside each.

| Run | Other work, cores of 32 | Kill | Split | Power cut | Late ticks |
| --- | --- | --- | --- | --- | --- |
| short, before | 5 to 9 | 2.9 / 3.5 | 2.0 / 2.0 | 5.0 / 5.6 | 0 |
| short, after | 4 to 11 | 2.7 / 3.3 | 1.5 / 1.8 | 4.2 / 4.2 | 0 |
| `box-outage`, before | 5 to 13 | 13.5 / 16.5 | 2.9 / 6.9 | 5.3 / 5.5 | 10 |
| `box-outage`, after | 7 to 20 | 14.0 / 16.0 | 2.7 / 12.0 | 17.9 / 28.5 | 110 |
| again | 5 to 19 | 7.0 / 7.7 | 1.7 / 3.9 | 11.0 / 13.1 | 33 |
| again | 11 to 16 | 16.5 / 19.3 | 2.6 / 15.4 | 15.4 / 27.7 | 54 |

At the power cut, other work took about 7 cores in the run before, and 13 or more in those after, where the witnesses need over 20. We put the difference down to that,
but only a run on a quiet machine can show it.

## Wrong guesses

- We blamed the shared machine. It happens in simulated time too.
- After finding 18 we took "median 3 s, worst 10.8 s" for good enough, and wrote a test that allowed 12 s.
- With the fix, live leaders were still replaced now and then, and we suspected the new links of losing a proposal. Each time, the audit's own record had a gap
  of 0.35 s or more at that moment. Its one process carries every link, so when it stands still the network does: see [the audit](audit.md#the-slowest-ticks).
