# Executing a tick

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
The wasted guesses cost nothing measurable, so one thread does the same, and there is one code path.
The tests and the soak compare it, tick by tick, with a ledger that runs the actions strictly one by one.

## What did not help

- **Another allocator.** A tenth of the time is in `malloc`, on cold free lists, and I expected jemalloc's per-thread cache to remove it. Two runs each: mimalloc 173 and 169 ms,
  jemalloc 180 and 170. The C library's took 263 and 305 in a busier hour, when mimalloc took 210 and 201.
- **The first profiles misled me.** Their two hottest spots were the benchmark's own bots, reading cold records. Only a profile of the pool's threads alone was of use.

On the same real machines, a whole witness with `a75a0d2` went from a proposal to its state hash in about 115 ms at the median, where it had taken about 205, and about 73 ms in a later run of 32 witnesses at `c7e56be`. That includes gathering and sorting the
inputs, with signatures being checked on the same four cores.
