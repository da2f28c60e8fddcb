# A tick's budget

**Decision.** We keep six small steps that take 7 to 10% off a tick's processor time, and **miss the aim** of 0.4 of 93ed34e's. No hash and no file changed.
**Why.** The profile is now flat: no function has over 4% of it, apart from hashing. Two ways to hide the remaining waits for memory gained nothing.
What could still give 0.4 is scenes and lists of pages changed in place, with a shorter way from the engine to the rules. Each is a rewrite for 5 to 8% (estimated).
Ten steps were tried, and ceaecdf8 has them all. Two gained nothing, and two are [an allocator of our own](allocator.md): those four are left out.

## The six steps together

The command below on 2 threads of a busy machine (load average 90 to 100), in turn, with seeds 1 to 3. The machine has no counter of instructions.

| | 6df7ebea | With the steps |
| --- | --- | --- |
| Processor ms a tick, with chores | 128.7, 129.2, 127.8 | 119.2, 120.7, 115.4 |
| Median wall ms | 69.3, 62.7, 62.4 | 59.9, 60.0, 60.4 |
| MB after a start | 865, 862, 854 | 798, 807, 809 |
| MB at the peak, with the bots | 1,560, 1,552, 1,548 | 1,466, 1,470, 1,461 |

The rest of this entry is of ceaecdf8, with all ten steps.

## How it was measured

`hollowmere-lab bench ticks --pace-ms 0 --ticks 55`, in a small program around the lab's code: 18,000 actions on 3 million entities, on tmpfs. The comparisons with 93ed34e put the same code around that commit's crates.
The virtual AMD EPYC had AVX-512 and a load average of 30 to 250. One build's time moved from 85 to 127 ms with the core and the minute.
So the builds of each row below ran **at the same time on one core**, once. Differences under 2% mean nothing. Every run's last roots were compared.

## The budget

Nanoseconds for each action, from `perf` with call stacks, on 2 threads. The prototype's are from another processor, on one thread, at 180,000 actions, and its rows were drawn a little differently.

| | Prototype | Now | The difference |
| --- | --- | --- | --- |
| Admission and the rules | 430 | 310 | |
| Decoding and encoding records | 580 | 590 | |
| Hashing | 460 | 590 | a scene's leaf is hashed whole |
| Allocating and freeing, in the tick | 280 | 260 | |
| The kernel, in the tick | 140 | 160 | |
| Entities: fetching, comparing, undo logs | 540 | 700 | |
| Drafts, turns, the ledger | 660 | 980 | budgets, and undoing a call that panics |
| Scenes, without hashing | 240 | 630 | copied, where the prototype changed them in place |
| Receipts and inputs, without hashing | 60 | 210 | |
| Pages in the tick, without hashing | in the row above | 370 | versions and patches |
| Reading pages ahead | left out | 410 | about 1,100 from a cold disk |
| Freeing old ticks | 10 | 380 | scenes, and merging undo logs for a pin and a checkpoint |
| Checkpoints | left out | 300 | |
| **Sum** | **3,400** | **5,900** | |

The prototype took 0.38 of 93ed34e's time when neither read pages nor wrote checkpoints. So 0.4 with those asks for all of the prototype's gains, and as much again from the chores.

**The roofline** was estimated at 1.8 µs, and reading a ninth of a page adds 0.4 µs. The large ticks now take 4.7 to 5.5 µs an action on this busy machine, and the quietest single run took 3.7. So we are at about twice the floor, where we were at three times.

## What each step gained

| Step | Processor ms a tick, before and after | |
| --- | --- | --- |
| A checkpoint compares only the places in the undo logs | 116.3, 113.6 | 2% |
| A list of pages keeps its editions in one allocation, not five (left out) | 113.6, 114.1 | none |
| Changed sights are sorted by counting (left out) | 119.1, 120.4 | none |
| Records that grow move to a tail, and the shard is not copied | 120.4, 115.3 | 4% |
| Walking and speaking leave the goods undecoded | 104.3, 100.5 | 4% |
| An account is decoded without moving its keys | 100.5, 99.0 | 1% |
| Patches are found with wider comparisons | 129.0, 127.0 | 2% |
| Stacks in front of the allocator (left out) | 85.4, 77.6 | 9% |
| Their prefetch (left out) | 82.6, 81.0 | 2% |
| A shard's hashes lie in one array, and tasks are half as large | 67.5, 67.0 | none, but 828 MB for 883 |
| **All together** | **110.4, 87.0** | **21%** |

The tail's gain is largest in a world's first minutes, when every citizen who speaks outgrows its record.

## What failed

| | Before, after | |
| --- | --- | --- |
| Each turn prefetches the records and pages of a later one | 82.0, 81.1 | the wait moved to the prefetch instruction |
| Families prefetched level by level, and undo logs merged in strides of 32 | 72.6, 73.7 | the build before it still had the row above |
| One codegen unit for each crate, again | 108.7, 107.1 | |

**Wrong guess:** that a prefetch is free. Here a lone one holds up the processor about as long as the load would, and only a burst overlaps its waits.
We infer that they wait for the walk of nested page tables, although the guest's memory is in huge pages. We did not show that with hardware counters. If so, the cost follows the pages that a tick touches and not its bytes, and a machine that is not virtual may gain more from these steps.

**Wrong guess:** that long chains of pointers made lists of pages dear. The earlier prefetches had already hidden them.
