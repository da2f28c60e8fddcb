# A tick without its turns

**Decision.** The designs of entities, scenes and receipts stay. Memory is asked for in short loops, the store keeps no old hashes, and the step of scenes runs a stalled thread's task again. No hash and no format changed.
**Why.** Sorting, entities, scenes, receipts and freeing took about 2.7 µs of the 14.3 that an action cost a witness in `box-record`, and checkpoints came on top. Most of it is waiting for memory.
**Result.** They take 0.83 to 0.89 of their time in a benchmark of their own, and a checkpoint 0.86 to 0.92 in three runs of four.
**Missed.** The aim was 0.6. Beside stalled cores a whole tick gains 4%, which is within its noise.

## How it was measured

A small program, which is not committed, replayed 30 recorded ticks of 114,000 actions by 250,000 players on 11 million entities, with the native rules. It sorted each from 192 batches, compared its header with 3ed6f90e's,
dropped it eight ticks later on another thread, and at the end made one checkpoint whose writes went nowhere. The last 18 ticks count. Both builds ran at once on one core of a virtual EPYC with AVX-512, at load averages of 35 to 125.
The turns, which did not change, differed by up to 10% within a pair. So a step's gain under 0.03 µs is not certain.

| µs an action | 3ed6f90e | 4c163829 |
| --- | --- | --- |
| Sorting | 0.200; 0.164; 0.158; 0.167 | 0.112; 0.114; 0.094; 0.099 |
| Entities | 0.613; 0.567; 0.472; 0.524 | 0.544; 0.522; 0.434; 0.472 |
| Scenes, without their tree | 0.472; 0.485; 0.390; 0.414 | 0.445; 0.427; 0.354; 0.388 |
| Receipts | 0.232; 0.219; 0.196; 0.201 | 0.219; **0.259**; 0.178; 0.186 |
| Dropping entities | 0.199; 0.200; 0.129; 0.144 | 0.116; 0.121; 0.087; 0.097 |
| Dropping scenes | 0.136; 0.122; 0.082; 0.090 | 0.089; 0.090; 0.069; 0.077 |
| **All but turns and checkpoints** | 2.06; 1.95; 1.57; 1.69 | 1.71; 1.73; 1.37; 1.48 |
| A checkpoint of 30 ticks | 0.244; 0.209; 0.195; 0.206 | 0.221; **0.239**; 0.180; 0.178 |
| Turns | 1.65; 1.47; 1.34; 1.46 | 1.65; 1.61; 1.31; 1.49 |

One short `box-record` ran with these changes, while compilers took most of its cores: a tick's threads worked 400 ms and waited 2,618 ms for a core. Seven ticks were late, so it failed, and its times say nothing.
A second, on a quieter machine, kept every promise. Against one earlier run of 3ed6f90e, execution took 4.55 µs an action and not 5.21, with signatures at 4.06 and 4.03 and the turns unchanged.
It ended no sooner, in 91 ms against 88, and its threads waited 94 ms for cores against 55. Dropping old ticks took 0.23 µs against 0.20. Checkpoints and spills took 0.39 against 0.03, which we put down to a checkpoint in its measured seconds.

## What each change gained

Each pair is 3ed6f90e and the first build that had the change.

| Change | Its step, µs an action |
| --- | --- |
| The sort asks for actions and verbs ahead (b347d351) | 0.175 → 0.110; 0.188 → 0.114; 0.223 → 0.131 |
| Outcomes are asked for ahead, and empty families are found without branches (3e8b5272) | 0.231 → 0.249; 0.336 → 0.240; 0.346 → 0.279. By a profile, 0.02 |
| New leaves of scenes are built in one buffer (cc0447bb) | 0.454 → 0.477; 0.507 → 0.480; 0.681 → 0.649. By a profile, 0.04 |
| A checkpoint finds new pages without reading records (fc4f7104) | 0.253 → 0.201; 0.248 → 0.202; 0.230 → 0.245 |
| The store holds its last checkpoint without hashes (59912851) | 0.150 → 0.104; 0.160 → 0.108 |
| Starts of values are asked for in short loops, and paths are hashed without branches (0eb17625) | Entities 0.588 → 0.533; 0.676 → 0.616. Scenes, with cc0447bb, 0.471 → 0.408; 0.545 → 0.492. Dropping them 0.096 → 0.077; 0.110 → 0.093 |

The store's version without hashes had a bug at first. It could take the place of a shard's newest version that nobody held, and readers then looped for ever.
`contents_tell_what_changed_and_spoil_no_value_in_whatever_order_all_are_dropped` hung on that, and no older test did.

**Wrong guess:** that a prefetch is free if there is work to do meanwhile. In 2 GB of huge pages, one to a random address held up the work around it for about 130 ns, and for 300 ns in small pages.
In a loop of nothing else it cost 6 and 30 ns. Probably it cannot retire before its page is found. Yet asking for whole records in one burst cost 0.1 µs more than asking eight ahead, so only the starts go first.

## What failed

| Try | Result |
| --- | --- |
| Fetching the next shards' memory between the hashing of nodes (3ba821df) | 0.549 → 0.607; 0.609 → 0.681 |
| Finding a log's new keys with a bitmap (3ba821df) | 0.052 → 0.066 |
| Sorting shares by their keys' highest bits (c080079d) | 0.013 → 0.017 for entities, and no gain for the others |
| Fetching paths between the hashing of 16 or 32 leaves, and an undo log's buffer before it is written | Within 3% of the entities' time, with the ways drawn by lot for each batch in one run |
| A record's patch tries the same distance from the end first | A checkpoint 0.171 → 0.181; 0.183 → 0.179 |
| mimalloc keeps full pages (`page_full_retain` of -1) | Dropping 0.28 → 0.20 and 0.25 → 0.20, but all together 1.66 → 1.62 and 1.63 → 1.65. It would also change the [bounds on memory](memory.md) |

## The floor, and what stands in the way

The hashes' formats need about 30 compressions an action, at 9 ns each: 0.27 µs. An action reads or writes about 50 cold lines of memory, at 8 to 12 ns each on a busy machine: 0.5 µs. We are at twice their sum.
Outside hashing no function has over 4% of the rest. Scenes spend about 0.2 µs on allocating, counting and freeing, which only scenes that change in place would end. Gateways would then need locks to read them.

## Stalled threads

Four threads were pinned to four cores. On each core a real-time program spun for 20 to 50 ms at a time, a quarter of all the time, so that the kernel could not move a stalled thread. Times are each run's mean, in ms, in turn.

| | Waiting at the barrier | The leader repeats a late task |
| --- | --- | --- |
| Scenes, quiet cores | 14 | 14 |
| Scenes | 31; 26; 25; 20; 31; 25; 25; 27; 29 | 16; 16; 17; 14; 25; 12; 23; 20; 17 |
| Whole tick, quiet cores | 99 | 95 |
| Whole tick | 161; 167; 146; 142; 179; 163; 169; 156; 175 | 145; 156; 157; 145; 176; 134; 182; 151; 152 |

The quiet run and the first two had a fixed patience. It now grows with a task's size, or one crowded area would always run twice. With a quarter of the time gone, the least is 19 ms for scenes and 130 for the tick.
So the step loses little to its barrier now, but it is the only such step. The others take 77 ms for turns against 52 when quiet, and 37 for entities against 22.

| Step | Why its tasks are not repeated |
| --- | --- |
| Entities | A stalled task holds its shards' locks, so a second could not write them. Copying such a shard takes about 1 MB, which the last checkpoint would then keep twice |
| Turns | Their tasks borrow the inputs and the plan, and write pages under locks |
| Sorting, receipts | They borrow the batches or the inputs, so their caller cannot return before a stalled thread has. Receipts already run beside entities and scenes |

Smaller tasks do not help, since a stall is thirty times as long as a task. Overlapping steps does not either: an area's changes may come from any shard. A stalled leader still holds up its step.
