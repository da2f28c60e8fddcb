# Executing a tick

This engine has been replaced: see [entities in place, and turns in groups](flat-state.md).

**Problem.** Execution hides behind the second round of votes for 100 ms. Beyond that, every millisecond is added to every player's wait. The first version ran
the actions one by one and only hashed in parallel. On the first run on real machines (4 cores, 20 GB, 30,000 actions a second) it took 130 to 200 ms, rising to 450, and was the bottleneck.

I had budgeted for hashing and for the rules. The profile showed neither on top. It showed single instructions that load a pointer: the next node of the tree, the first byte of a record,
a reference count. The state is far larger than any cache, and a tick touches 18,000 scattered entities, one dependent load after another.

## Steps

18,000 uneven actions on 3 million entities and 2.2 GB, 80 ticks, three seeds. The builds ran side by side on a machine with a load average of 90 to 140, so only
processor time means anything. It includes reading the pages beforehand (about 8 ms).

| Commit | What | Threads | Processor a tick, median of each run |
| --- | --- | --- | --- |
| `e134eff` | actions one by one, hashing in parallel | 4 | 259, 234, 250 ms |
| `784af3b` | look entities up 64 at a time | 4 | 196, 180, 200 ms |
| | | 1 | 174, 169, 156 ms |
| `a75a0d2` | guess turns in parallel | 4 | 185, 173, 200 ms |
| `2d349bf` | cut sights from records without decoding them; hash small values off the heap | 4 | 164, 164, 164 ms |
| | | 1 | 166, 145, 172 ms |

The reports are in `bench/results/state-steps`; the last two rows were run at `7da90cf`. I never had four quiet cores for serial against parallel.
The nearest, with timers in the code: running the actions took 43 ms serially and 23 ms with guesses, and the whole tick 94 ms against 63 (one run against the
better of two; the other gave 108). On quiet machines at full size the last version takes 59 to 66 ms at the median, and 83 to 108 at p99: see [bench/state.md](../bench/state.md).

On the same real machines, a whole witness with `a75a0d2` went from a proposal to its state hash in about 115 ms at the median, where it had taken about 205, and about 73 ms in a later run of 32 witnesses at `c7e56be`. That includes gathering and sorting the
inputs, with signatures being checked on the same four cores.

**Batches.** A short loop that only reads from 64 places waits for many of them at once. So lookups go level by level for a batch, and the work that follows finds its memory in the
cache. It needs no `unsafe` and no prefetch instruction. The same idea serves the disk: all pages of a batch are announced to the kernel before the first is read, which gives a
deep queue without a pool of threads.

**Serial against parallel.** The result is defined as one citizen after another. Options for running that in parallel:

| Option | Why not, or why |
| --- | --- |
| Split by area | trades and payouts cross areas, and a crowd of 7,000 is one area |
| Split by the rules' hints of what an action reads | a trade pays citizens that no hint names; a wrong hint would be a wrong state |
| Block-STM, with versions and repeated validation | much machinery, for conflicts that sit on twelve order books and are serial anyway |
| **Guess once, in parallel; then in order, take or redo** | built |

Every turn is first run against the parent alone, with only its citizen and its one target in view. One thread goes through the turns in order. It takes a guess if nobody
has written what the turn looked at, and otherwise runs it again. Trades are not guessed at all. Hints decide only what is worth guessing, never the result.
The wasted guesses cost nothing measurable while guessing went by rising id. So one thread does the same, and there is one code path.
The tests and the soak compare it, tick by tick, with a ledger that runs the actions strictly one by one.

## What did not help

- **Another allocator.** A tenth of the time is in `malloc`, on cold free lists, and I expected jemalloc's per-thread cache to remove it. Two runs each: mimalloc 173 and 169 ms,
  jemalloc 180 and 170. The C library's took 263 and 305 in a busier hour, when mimalloc took 210 and 201.
- **The first profiles misled me.** Their two hottest spots were the benchmark's own bots, reading cold records. Only a profile of the pool's threads alone was of use.

## A second look

In the [surge](full-size.md#the-surge) 54,000 actions took 300 to 600 ms, and on two cores 18,000 took 90 to 190. The profile was flat: a quarter hashing, a sixth waiting for memory in the batches,
an eighth allocating, 7% copying. Timers showed more. With 54,000 actions and 8 threads, one thread worked alone for 46 of 125 ms: 28 going through the turns, and **18 sorting the inputs, which the benchmark had never timed**.

The machine's load average was 30 to 410, and it has no counters for cycles or instructions. Runs one after another differed by more than any change, and made the first step look like a loss. So a throwaway driver had the builds take turns, tick by tick,
on the same cores and inputs, and compared every state hash. A ratio is the median of the ticks' ratios, and still moves by 0.05 to 0.1. The *path* is sorting and executing. *All processor time* adds reading pages, making the record, and dropping an old tick.

| Commit | Step, each on top of the last | Path: 18,000 on 4 cores; 54,000 on 8 | All processor time |
| --- | --- | --- | --- |
| `f8d6db1` | update a tree level by level, and hash sixteen nodes at once | 0.91; 0.91 | 0.90; 0.94 |
| `9e7c60a` | sort pointers; copy the verbs into one buffer; match outcomes without hashing each action again | 0.91; 0.98 | 0.89; 1.04 |
| `62fb59f` | go through the turns while later ones are being guessed | 0.84; 0.87 | 0.91; 1.00 |
| `986bc54` | hash the chunks of sixteen scenes together | 0.79; 0.87 | 0.86; 0.98 |
| `0f74d29` | size small buffers beforehand, and pool the outcomes: **taken out again** | 0.81; 0.81 | 0.86; 0.93 |

The second step is lost in that noise, but its own timers are clear: sorting went from 17 to 9 ms and the record from 13 to 3. In three runs on one thread, the third step **cost** 4, 6 and 12% of execution's processor time, since guessing by lot
no longer walks the tree in order. I kept it for the shorter path. The fourth saved 3, 7 and 10% there. The fifth cost 2 and 10% and saved 1%, and so it went, though it looks good in the table's surge.

Then old against new, on seeds that were not used before, with 3 million entities and 2.2 GB ([all runs](../bench/results/state-steps/2027-01-01-986bc54-in-turn.json)):

| Actions | Cores | Path, median ms of each run | Its ratio | All processor time |
| --- | --- | --- | --- | --- |
| 18,000 | 2 | 102 → 87; 78 → 66; 76 → 64 | 0.87, 0.83, 0.84 | 0.89, 0.90, 0.89 |
| 18,000 | 4 | 79 → 66; 50 → 41; 67 → 54 | 0.95, 0.85, 0.80 | 0.90, 0.93, 0.90 |
| 18,000 | 8 | 48 → 39; 57 → 50 | 0.79, 0.81 | 0.90, 0.93 |
| 54,000 | 2 | 203 → 176; 193 → 166 | 0.88, 0.86 | 0.95, 0.91 |
| 54,000 | 4 | 217 → 192; 138 → 112; 154 → 120 | 0.89, 0.78, 0.82 | 0.94, 0.92, 1.01 |
| 54,000 | 8 | 129 → 106; 156 → 136 | 0.79, 0.90 | 0.93, 1.01 |

So the path is about a sixth shorter. Processor time is a tenth less at the peak, and from 9% less to 1% more in the surge. The slowest tick of a run was worse in 5 of the 15. Eight cores were no quicker than four, but four of them were running another test,
so that says nothing about scaling. **This alone will not carry the surge on 4 cores**: a tick there still costs 0.4 to 0.5 s of processor time, before any signature.

**The price** is a part of the BLAKE3 library that its authors hide and may change. Its version is pinned, and tests compare both functions with the plain hash, one of them at every length below 10,000.

| Also tried | Gave |
| --- | --- |
| Thin link-time optimisation | 0.98, 0.99 and 1.06 of the processor time |
| Fetching a node's four counts together before dropping it | 2 of 24 ms of dropping, which is 1% of the whole |
| Prefetching the allocator's next free block | nothing, and it could not: mimalloc clears the link before it hands a block out |

**Wrong guess.** I expected the 8% spent hashing nodes to vanish. On one thread 3% did, and copying nodes into fresh memory grew instead. The hashing had probably been hiding those waits.

## What is left

A persistent tree writes every tick into memory that is cold. Allocating, first writes and dropping are about a third of all processor time. Changing nodes in place would remove much of that,
and would end "undo is a drop, a pin is a clone". A changed scene is copied and hashed whole, 5,800 of them in a tick; that is fixed by the protocol, and is what makes a player's check simple.
