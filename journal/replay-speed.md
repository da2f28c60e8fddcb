# The speed of a replay

**Decision.** A replay reads, checks signatures, executes, frees and saves on separate threads. It checks up to 64 ticks or 300,000 actions together, in pools of 4,096 sorted by citizen.
**Why.** The library adds up all signatures of one key in a pool before its dearest step. A player rarely acts twice in a tick, but often in 64: a pool of 4,096 by 512 signers costs 2.6 µs a signature,
where the old pools of 512 cost 4.6. If a run fails, its ticks are checked singly, so the error still names the first bad one.

## Figures

The history is a trial of 93ed34e with 8,000 players: 181 ticks, 603,691 actions and 750,000 entities, read from a folder. The machine was a busy virtual AMD EPYC with IFMA. The programs ran in turn.

| Seconds, on 7 cores | The ticks | The whole command, with the first state |
| --- | --- | --- |
| 93ed34e | 4.6, 4.7, 4.2 | 8.1, 8.2, 6.7 |
| Runs of ticks, [lanes](hashing-in-lanes.md) and the flat state | 2.9, 3.1, 2.6 | 3.7, 4.2, 3.4 |
| Also freeing on a thread of its own | 2.5, 2.3, 2.2 | 3.5, 3.1, 3.0 |

The last two rows had the state engine of 85bdb415, and the signature library [built as one unit](release-profile.md). With the old engine, runs and lanes took the ticks from 4.7, 5.2 and 5.1 s to 4.1 s each time, on 4 cores.
The two were not timed apart. On 3 cores the freeing thread gains little: 3.0, 3.2 and 3.2 s against 3.4, 3.2 and 3.3.

So ticks replay 1.8 to 2.0 times as fast, which missed the aim of 2.5 for this small history. Execution is now 55% of the processor time, reading and checking 38%, and freeing 7%. These ticks have only 3,300 actions each.

## At the peak, from a packed archive

The first table is of ceaecdf8, which also had [an allocator of its own](allocator.md). The benchmark's bots made 150 ticks of 18,000 actions on 93ed34e's engine, with true signatures and certificates. Each program replayed them on 8 cores of a busy machine with IFMA, from a first state on tmpfs, and saved its state at the end.

| Seconds, in turn | At a load average of about 130 | At about 60 |
| --- | --- | --- |
| 93ed34e, from plain segments | 14.8, 14.2, 14.9 | 12.1, 11.8, 13.2 |
| d66bea8a, from packed ones | 6.5 | |
| With the [cheaper tick](tick-budget.md) | 6.1, 5.9, 5.7; from plain ones 6.1 | 4.9, 4.9, 5.0 |
| Also records decoded in place, and signatures checked at a lower priority | | 4.8, 4.4, 4.6 |

So a history at the peak replays **2.5 to 2.9 times as fast**, which just meets the aim. The small history above was not timed again. Unpacking is about 1% of the processor time, execution 48% and signatures about 30%.
The last two steps were not timed apart. An earlier form of the lower priority gained 5 and 7% alone. It also read on those threads, where a slow peer could have held up a check.

### On 3 cores

The last two steps again, without that allocator: 98 such ticks from a packed archive, in turn, on 3 cores of a machine with a load average of 100 to 900. Every replay ended in the certified hash.

| | Seconds | Processor seconds |
| --- | --- | --- |
| 6df7ebea | 11.6, 11.2, 12.1 | 24.2, 24.6, 25.3 |
| With the cheaper tick | 11.7, 13.0, 12.1; later 12.3, 10.5, 10.4, 9.2, 10.1 | 23.6, 23.6, 26.5; 23.8, 24.1, 23.4, 22.2, 23.3 |
| Also the last two steps | 13.4, 11.5, 11.8; later 11.1, 10.0, 9.6, 10.4, 10.5 | 23.8, 23.7, 25.0; 23.9, 23.9, 21.6, 23.2, 23.1 |

**No gain shows here.** They are kept for the 6% on 8 cores above, which was not measured again.
