# Stacks in front of the allocator

**Decision.** The global allocator stays plain mimalloc. ceaecdf8 has one of our own in front of it (`hollowmere/src/memory/allocator.rs`), with a stack of addresses for each thread and each size up to 5 KiB. That is left out, since it is `unsafe` code under every signed result.
**Why.** mimalloc links free blocks through the blocks themselves. Ours are freed 16 ticks after their last use, by another thread, so taking one was a cache miss, even for a value that lives a microsecond.
Allocating and freeing took 13% of a tick with its chores, and about 0.16 of the 1.8 cores of a witness at 75,000 actions a second.
**Result.** A tick takes 9% less processor time, and 2% less again with a prefetch. The price is an `unsafe` allocator of our own, and memory: 25 MB more after a start, and 100 MB more at the peak's load.

## Options

18,000 actions on 3 million entities. Each pair ran once, [at the same time on one core](tick-budget.md#how-it-was-measured).

| | Processor ms a tick, without and with |
| --- | --- |
| A stack for each thread alone, [tried earlier](flat-state.md#what-failed) | 157, 153 |
| **Stacks and depots** | 85.4, 77.6 |
| **Also prefetching the first 256 bytes of each block that comes from a depot** | 82.6, 81.0 |

We think that the depot is what the first try lacked: without it, all that the freeing thread gives back still goes through mimalloc's lists. Our first runs of the new design, on separate cores, showed gains of 2% and 9% and a loss of 7%.

- **Fewer allocations** was the other way. An action's outcome, record and keys are vectors in public interfaces, and a scene's leaves must outlive their tick. [Taking four from each list of pages](tick-budget.md#what-each-step-gained) gained nothing that we could measure.
- **jemalloc** keeps such arrays itself, and would be a library in place of our code. It was tried later: see below.

## jemalloc

The lab's benchmark of ticks, with `tikv_jemallocator::Jemalloc` as its global allocator, which is a change of one line that was not committed. Three runs in turn on 2 threads, at a load average of 80 to 120.

| | Processor ms a tick, with chores | Peak memory, MB |
| --- | --- | --- |
| mimalloc | 125.2, 111.6, 104.4 | 1,422 to 1,430 |
| jemalloc | 133.4, 117.4, 131.5 | 1,315 to 1,326 |
| jemalloc with huge pages | 105.6, 102.7, 108.1 | 1,361 to 1,370 |

Plain jemalloc was slower in all three. With huge pages it won twice and lost once, on a machine too noisy to decide. mimalloc stays, since the [bounds on memory](memory.md) were all measured with its way of giving memory back.
The third row then lost [in a whole witness](record-load.md#runs) on a quiet machine, with 5.57 cores against 5.28.

## mimalloc's options

None is worth setting. The lab's benchmark of ticks, with 18,000 actions on 2 threads, ran with all five settings at once on each of three cores.

| Processor ms a tick, with chores | |
| --- | --- |
| As shipped | 72.8, 72.7, 69.3 |
| `page_reclaim_on_free` 1; -1 | 72.3, 72.9, 69.9; 71.4, 72.6, 68.5 |
| `page_full_retain` 32 | 71.8, 71.6, 69.3. With -1, one other run took 40% longer and twice the memory |
| `page_max_candidates` 0 | 72.4, 72.4, 66.9 |

## Bounds and safety

A thread keeps at most 2 MB, and frees that when it ends. The depots hold at most 92 MB in all, and never give it back. A block that lies there also keeps mimalloc's page around it from being returned.
A depot is only ever tried, so no thread waits for another, whatever their priorities.

Each class has one layout, and each small block is got from mimalloc with that. A test lets threads come and go, resize blocks of random sizes and alignments, free each other's, and check every byte.
