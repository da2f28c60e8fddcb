# Votes wait for the disk, and the engine does not

**Decision.** The engine's syncs end at once. Everything that it says passes one queue, `engine/adapters/outlet.rs`, where a vote or a finalization waits for a real sync, and all else for what came before it.
So one sync covers whatever the engine has written meanwhile, and no queue can build up in it. The log also starts fewer early writes the slower its disk is.

## The problem

With 21 of 64 dead at the usual peak, 8% of the actions were in time, and one machine's disk was the cause. A tester (a model) showed it with seven witnesses: one disk with syncs of 100 ms, and two deaths, left 4%.

- The engine stood still in four syncs a view: two votes and two quorums.
- Under load each of those first waited for an early write of 96 KiB of batches.
- So from 75 ms a sync, a view took longer than a tick. The engine worked through its queue in order, 27 s behind after half a minute at 300 ms. Nobody saw that until deaths made the quorum need it.

## Options

The first three rows are the tester's, on real processes with 6,000 actions a second: the share in time after the deaths.

| | 100 ms | 150 ms |
| --- | ---: | ---: |
| As it was | 4.3% | 1.2% |
| The engine waits only for syncs that hold its own vote | 100% | 47% |
| That, and no early writes while a sync takes over 25 ms | | 99.4% |
| **The engine never waits, and early writes scale with the sync** | | 99.7% |

On a quiet machine, in turn, at 150 ms on 8 cores (50e60266 against 596d918f, three runs each):

| | In time | Median tick, ms | Ticks over 2 s, of 50 | Connections a second | Its cores waited for the host, s |
| --- | --- | --- | --- | --- | --- |
| Before | 6.0, 2.4, 5.5% | 3,653, 3,806, 3,798 | 47 each | about 1,490 | 6, 56, 104 |
| After | 99.8, 99.7, 99.7% | 906, 912, 908 | 0 | about 50 | 29, 37, 23 |

The waits cover a run of `box-peak` too. One earlier run on four cores, beside builds, gave 95.2%. The two changes were not measured apart here.

Waiting only for votes still leaves two syncs a view in the engine, so its queue returns at 300 ms. It also needs a flag from the signer to the journal. Starting a lagging engine afresh would end the queue, but a start is the most delicate thing that a witness does.

Two writes in flight would need no estimate of the disk. We did not build that: a journaling file system commits one after the other anyway, and only the lab's slow disk, which just sleeps, would have shown the gain.
A threshold of 25 ms is a cliff. The rule is now 96 KiB for each 4 ms that the last write took. On a disk that writes over 24 MB/s, a large write therefore cannot make the next one larger still.

## Why it is safe

- A vote reaches the gate only from the callback of a sync that was asked for after the engine had journaled it. The log is written in order, so that sync covers the batches too.
- **A wrong first thought:** that only votes need wait. The engine counts its own first seat at once, and with five witnesses that seat and the ghost complete a quorum. So quorums, answers and reports queue behind earlier votes.
- A finalization is reported only once it is synced, as before. A notarization or nullification need not be: a crash that forgets one forgets no vote.
- A power cut leaves a prefix of the journal's entries, which is a state that the engine had passed through.
- Beside a disk that hangs, the engine stops after 256 entries, and the queue holds no vote twice and at most 1,024 messages.

## Cost

None in format or protocol. A vote passes one thread fewer, since the log's writer sends it. On a disk that has just had one slow write, the next vote's write can hold a whole tick's batches.

The bug's entry is [a slow disk in a bare quorum](bugs/slow-disk-in-a-bare-quorum.md).
