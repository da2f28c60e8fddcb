# One scheduler writes everything that players get

**Decision.** `gateway/src/delivery/` alone writes to players, in a strict order: the round, what players inside lack, newcomers, history. It has no I/O, reads the world through a `Feed`, and the simulator runs it.
**Reason.** Logins and whole scenes competed with rounds as equals in a weighted queue, each socket had two writers, and no seed tested any of it.
With a hundred times the logins, those who play now keep their wait. Two known issues on full and starved gateways remain, and the code is longer than before.

## The problem

At 6df7ebea a stream lent its session and socket to the rounds, and took them back for every event. Updates were made in three ways and paid for in four, in five classes of one shaper.
The simulator had a loop of its own, without rounds or trailing. On a link of 12 Mbit/s that was declared as 40, 1,200 logins at once took the goodput from 1,381 to 228 actions a second.

## The design

| Part | Job |
| --- | --- |
| `conversation.rs` | Reads one player's messages, and runs errands that may need a disk. It writes nothing. |
| `delivery/scheduler.rs` | Says whose bytes go next. It is generic, and tested with empty tokens. |
| `delivery/stream.rs`, `jobs.rs` | Make what a stream lacks, as far as its turn allows. |
| `delivery/outbox.rs` | The one writer of a connection. Even the WebSocket library's pongs pass through it. |
| `feed/` | Certified ticks and their proofs, as traits. `StateFeed` is the one that has a whole state. |

A real gateway and the simulator each supply a `Connection`, a `Wire` and a `Clock`.

[A relay](relay-feed.md) has since become the second `Feed`.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who writes? | Whoever holds the stream's lock, through its outbox. The thread that brings the only ticket serves it. | Each stream's task: [rounds](rounds.md) had measured that as slower. One writing thread: a wake for every pong. Neither was built. |
| Weights or strict order? | Strict, with a 16th for a class that a whole round has starved. | Weights make every round longer in a rush, also when the link has room afterwards. |
| When is a long frame paid for? | Piece by piece, as it is written. | At once, as before: whole scenes then fill the link's queue in one burst. |
| What do places follow? | For newcomers, each stream's real updates, counted as four usual ones at most. | Real bytes in full: a few hundred who watch a crowd could close a gateway. Not built. |

## What failed

- **A fifth of the link for logins, always** (commit "Send everything to players through one scheduler"). Six of the ten simulated stories in `lab/tests/players.rs` failed. They start 40,000 players at four empty gateways, and only 226 of 400 bots were in after 8 s.
  Each who was told to wait asked three gateways every 2 s: 164 connections a second, where 2 are usual. Logins now get what rounds twice as long would leave, and at least a fifth.
- **Putting logins off by the measured rate.** An idle link's measured rate begins at 10 Mbit/s. So nobody is put off before logins have really queued for 1.5 s. This was reasoned, not measured.
- **Short replies outside the order.** Pongs and refusals passed everything without a bound, so a flood of pings could have taken a small link from the rounds. They now have a 16th, and beyond that their sender is not read until it has had a turn.
- **A write for each refusal of a stale action.** On simulated machines that were far too small, an expired action cost more to refuse than to read, and players never caught up in three runs. Those refusals now go with the next round.
  Together with a timer for the simulated readers, and no cost for encoding a refusal, the share in time 5 to 10 s after the rush rose from 2%, 42% and 58% to 75%, 95% and 100%. The three changes were not measured apart.
- **Missed ticks as history.** After a halt, a player's ticks and recalls from history waited in the last class. The last 128 ticks now count as what a player inside lacks. Its gain was not measured apart.
- **Weighing the readers' lag by actions against handshakes,** so that the end of a halt would not cut the cap. Two of ten seeds still failed, in all four forms. The brake now ignores the rounds after a halt instead.
- **Half of the link for players.** That default dated from when the rate was only declared. It capped `box-overload-crowd` at 31.5 of 60 Mbit/s, while votes and batches took 2.4.

## The simulator's model changed

Handshakes, reads and writes shared one queue in the order of asking. So a round waited behind 2.7 s of handshakes, which the product's separate threads do not do, and the first ticks of `on_such_machines_ticks_are_on_time_while_the_rush_lasts` took 2.06 to 2.27 s.
Readers now take their turns one at a time. Costs, workloads, seeds and limits are the same, except that a reply of under 100 bytes costs nothing beyond its write. A socket that is not read now blocks, and is closed after 10 s; it was closed at once.

## Figures

All are single runs on four cores of a busy machine, with real packets.

**Logins.** 7 witnesses on 12 Mbit/s, declared as 40; 1,500 players; 1,000 actions a second. "Before" has 6df7ebea's gateway, pacing, door and client, so the gain is that of all the work on overload.

| Phase | In time before | In time now | Wait p99 now, ms | Online now |
| --- | --- | --- | --- | --- |
| 2 logins a second | 44% | 100% | 1,277 | 1,502 |
| 200 a second, for 15 s | 7.7% | 100% | 1,328 | 916 |
| 2 a second, for 8 s | 5.5% | 100% | 1,290 | 660 |
| 1,200 more at once | 0.7% | 100% | 1,352 | 1,151 |

Newcomers pay for that. Only about 40 to 65 a second got in, their median login took 10 s in the third phase, and those in line opened 430 to 880 connections a second. The bots give their actions to those who are in.

Two more runs of that workload, in the phase with 200 logins a second:

| | In time | Wait p99, ms | Online | Connections a second |
| --- | --- | --- | --- | --- |
| Half of the bots on 6df7ebea's client | 100% | 1,344 | 871 | 747 |
| Logins may take all that rounds leave (`NEW_DIVISOR` = 1) | 99.8% | 1,618 | 1,357 | 443 |

So the limit of a fifth saves those inside about 300 ms at the p99, and keeps about 450 others out meanwhile. We kept it, since that wait is the figure that matters. A third was not tried.

**A crowd** (`box-overload-crowd`, which asks for 4,700 in time a second). [The brake](one-controller.md) was tuned afterwards, and has the later figures.

| Players' rate | Certified a second | In time a second | Normal after |
| --- | --- | --- | --- |
| Half of the link | 3,382 | 3,092 | 6 s |
| All that is left | 4,291 | 3,757, with bots that were short of cores | 5 s |

**Speed** (`fanout 4000 0 2`). The first two runs of each were in turn, with the verifying players on the same four cores. The third ran side by side on 26 busy cores, under a profiler.

| | Rounds with seats | One scheduler |
| --- | --- | --- |
| Processor time a tick, ms | 204; 216; 265 | 235; 233; 261 |
| Last write, p50, ms | 94; 116; 82 | 145; 133; 96 |

The two profiles are alike, and the scheduler's own code has about 1% of the samples. But the last write was later in all three pairs, and we have not found why. `box-deep` was not run.

## Still open

- [A stream that trails](bugs/heavy-streams-on-a-full-link.md) gets its receipts seven ticks late, since clients take no younger tick without surroundings.
- [A starved gateway](bugs/starved-gateways.md) keeps 256 streams, however few it bears.
- While rounds fill the link, followers' history gets only a 16th of it.
- The simulator runs neither named entities nor the limits on messages and memory, and its floor of 256 streams is not scaled.
