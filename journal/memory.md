# Memory under full ticks

**Decision.** Whatever a witness keeps of old ticks is bounded by their weight, not by their count. Worlds hold no more work than seven full ticks, and spare batches no more than four.
Written pages go to disk once 192 MiB wait, whichever world names them. The allocator is built without its large pages.
**Reason.** Legal load grew every witness by up to 1.6 GB, where the attacks allow 1 GB. About half of that was live, and held by counts that were chosen for the peak. The allocator kept the other half.
The bounds are above what the peak needs, so it keeps its 16 worlds and its batches.

## Where the bytes were

A throwaway allocator noted a stack for each 500 kB, and forgot it when the block was freed. These are one witness's MB at its fullest, one run each, on a shared machine with a load of 50 to 110.
At that load the brake lets fewer actions in, so compare only runs with like counts.

| | `crowd` | `burst` | `junk` |
| --- | --- | --- | --- |
| Actions admitted, thousands | 657 | 333 | 675 |
| Scenes' leaves, in up to 16 worlds | 359 | 111 | 7 |
| Pages | 246 | 250 | |
| Records and tree nodes | 198 | 105 | 185 |
| Receipts | 12 | 29 | 75 |
| Batches, as they came and decoded | 27 | 68 | 338 |
| **All that was live** | **1,114** | **717** | **698** |
| **Resident** | **1,805** | **1,304** | **1,382** |

History's queues and caches, the write-ahead log and the sealing of segments showed no holder of over 10 MB. We had suspected pages most, and scenes not at all: a busy tick rewrites nearly every leaf of a crowd.

## The bounds

| Holder | Bound | At the peak | Under full ticks |
| --- | --- | --- | --- |
| Recent worlds | 672,000 units of work, and a million visible citizens, summed over the worlds; at least 7 worlds, which young ticks need, unless they keep over 7,000 bytes of records for each unit of a full tick | 16 | 7 |
| Batches beyond need | 450,000 units; a peer that is further behind asks history | 16 ticks | 4 |
| Pages | 192 MiB; none after a tick that wrote over 8,192 | about 40 ticks | those being written |

[The first answer to pages](work.md#the-brake) was an early checkpoint that hurried. But a checkpoint takes only the newest version of a page, and an old world or a pinned snapshot kept the others in memory.
Now each tick lists its pages weakly, and the keeper *spills* those that are still alive into free slots. No checkpoint names such a slot, so a loss of power forgets it. The early checkpoint and its hurry are gone.
Spilling at 192 MiB alone gained little in `burst`, which still grew by 1.07 GB: the pages then only fill what they are allowed. Hence the rule for ticks with more pages than a full one of the usual mix.

## The allocator

| Tried on `junk` | Resident less live, MB, roughly |
| --- | --- |
| As it was: freed memory is kept for 30 s | 700 to 800 |
| Kept for 1 s, the default | 450 to 550, with fewer actions |
| Given back at once | 300 to 350, with fewer actions; every tick then faults its memory in again |
| A forced collection in every tick | 700 to 800 |
| No transparent huge pages | 500 to 600, with fewer actions |
| **No large pages** | **400 to 500**, with the most actions of any run |

We had blamed the 30 s. But a forced collection gained nothing, so the memory was not free. mimalloc serves blocks of 84 to 512 KiB from pages of 4 MiB, one for each thread and size class, and batches are such blocks.
Only a flag for its C compiler turns that off. `.cargo/config.toml` sets it, and a test fails if a `CFLAGS` of your own has replaced it.

## Results

The largest growth of four witnesses, with `--only-attacked`, one run each, at a load of 40 to 70. "Before" is from [hostile players](hostile-players.md), at a lower load.

| | `crowd` | `chatter` | `never-read` | `in-and-out` | `burst` | `junk` |
| --- | --- | --- | --- | --- | --- | --- |
| Before, MB | 1,471 | 913 | 864 | 794 | 1,223 | 1,620 |
| After, MB | 804 | 450 | 525 | 503 | 637 | 754; 708 with 40% of the actions |
| Wait p99 after, s | 0.9 | 0.7 | 0.7 | 0.7 | 1.7 | 1.1; 2.1 |

We aimed at 700 MB, and missed that in `crowd` and `junk`. With the profiler built in, at a load of 70, `crowd` grew by 903 MB and `junk` by 884, and `crowd`, `burst` and `chatter` missed the wait, as `junk` had before the change.
At the peak's rate (`flood --every-door --per-second 30000`, two runs each) a witness took 16.1 and 15.6 s of processor before and 15.2 and 13.1 after, and grew by 0.45 GB where it had grown by 0.74.

## Huge pages

Freed memory is now kept for six hours. mimalloc does not age each piece: once its delay is over, it gives back all that is free at that moment, in pieces of 64 KiB. Each breaks up the huge page around it, and the kernel joins only 16 MB of those in 10 s.
So a witness lost its huge pages within minutes, which no short benchmark showed. These are 30 ticks of 114,000 actions on one thread of a busy virtual Xeon, both settings at once. A delay of 4 s gave about five rounds.

| | Never given back | Every 4 s |
| --- | --- | --- |
| In huge pages | 100% | 53%; 59%; 59% |
| Page faults | 2,060 | 64,000; 55,000; 106,000 |
| µs an action, with chores | 6.69; 6.97; 7.07 | 6.96; 7.16; 7.60 |
| MB at the peak | 3,430 | 3,350 to 3,370 |

`minimal_purge_size` of 2 MiB is meant for this, and left 59% too: if such a piece is partly in use again, mimalloc gives back its free parts. The price of the long delay is that the page cache gets a burst's memory back only hours later. The attacks above were not run again.

## The disk

`junk` seemed to write 3.3 TB a day, where the guide promises at most 2.3 TB of history. That figure was the whole folder's growth in 21 s. In a run that admitted 1.56 million actions, the logs grew to about 220 MB within 8 s and stayed there,
and the state grew by 27 MB. Only the archive went on growing, by 286 MB in a little over 12 s, which is at most 25 MB a second, or 2.2 TB a day. The price of bytes and the guide stand.

## What remains

- The bounds are for the default cap. Seven worlds are kept unless their records are very large, so a larger cap, or a crowd of over 215,000, takes more. Each visible citizen costs about 1 kB.
- A pinned snapshot and the last checkpoint each keep the records that were replaced since. That is bounded only by the size of the state.
- Twice the peak keeps 12 worlds, and three times the peak 8, where they kept 16 and 11. A player who is further behind skips ticks.
- In a large world the peak now spills some pages a few ticks before a checkpoint would have written them. We did not time that, nor the peak at all on a quiet machine.
