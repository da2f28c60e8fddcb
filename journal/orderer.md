# The orderer without I/O

**Decision.** `Orderer` takes messages and the time through `handle_*`, and puts all that it wants done into one ordered queue of effects, which a driver carries out.
It only passes facts between parts that own their fields: `Sealer`, `Lanes`, `Chain`, `Voter`, `Finality`, `Quorums`, `Wants`, `Serving` and `Pacemaker`. Rejoining is no part of it.
**Reason.** Before, 35 fields were shared by the methods of eight files, and one of them was the engine, so a test of one vote needed a runtime, a log and real signatures.
Nothing said what a vote rests on, and an invalid final cut was logged and passed over. The price is about 480 more lines (1a054ba).

## Choices

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| How do effects leave? | One queue. Its order is the safety argument: an append comes before the answer that vouches for it, and the engine syncs that log before its vote leaves. The driver empties the queue in the same turn, so a vote has no new hop or sync. | A `poll_*` for each kind, as Quinn has. The driver would have to know in which order to call them. |
| Pruning needs each entry's segment, which only the log knows. | The driver says which segment is being written. That is a lower bound, and can only keep a segment a little longer. | Numbering the entries, and mapping numbers to segments in the driver: a second index, for nothing. |
| The pacemaker reads the peers' votes. | The driver passes a copy to each poll. | Each vote as an input would wake the orderer 64 times a view. Lending the table would make the engine wait for a poll. |
| The engine asks through a channel. | The orderer sees a plain `Question`, and the driver keeps the channel. | |
| Where does rejoining go? | Beside the engine, whose journal it reads. The orderer is told a `Role`, and reports each final cut. | As a part, it would have brought the engine back in. |

The door and the table of peers are shared memory behind a lock, with no clock and no waiting, so the orderer holds them itself.

## Assertions

| At | What must hold | Why no peer can break it |
| --- | --- | --- |
| a vote | The witness is admitted. The cut and its parent are those that the engine named, at most 128 ticks beyond certification. Each lane's batches lead from the parent's head to the cut's, and are in the log. | `cuts::judge` has just refused or put off everything else. |
| a batch's signature | It follows all that are in flight, and fits the limits on bytes, work and joins. | Only this process's own lane is involved. |
| an append | A batch is not held already. A cut has the digest under which it is kept. | A batch that is held or being checked is not admitted again. |
| a final cut | Its view is newer, it closes a new tick, no lane goes back, and it is valid. The agenda's ticks rise. | Validity follows from the digests alone, so an invalid cut needs a whole quorum of cheats. The rest needs a fork, and a witness should then stop. |

## What we measured, and got wrong

At 1a054ba, the 113 seeds below 120 with at most 16 witnesses passed, as they did at 654f982, and so did the 22 stories of cheats. Runs are not the same to the bit, since the roll call has its own timer now.
Latency was not timed on real processes.

We expected the code to shrink, and it grew from 5,069 lines to 5,544. A method that can reach every field needs no arguments, imports or constructor. The parts say what they use, and that takes lines.
