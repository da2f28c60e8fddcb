# Turns in windows

**Decision.** A tick that would leave over a quarter of its turns to one thread runs in windows: some hundreds or thousands of turns, in the order of their lots, side by side against the earlier windows' writes.
A turn runs again if an earlier one of its own window wrote what it touched. No hash and no rule changed.
**Why.** Players can chain their targets or all name one, which made one group of all turns. They cannot choose their lots, so few neighbours of a chain share a window.
Turns that all *write* one entity, and one book's settlement, are still serial. **The usual tick is no cheaper than before**, so the aim of 0.4 of 93ed34e's processor time is still missed.

## The worst inputs

`hollowmere-lab bench ticks --pace-ms 0 --ticks 5 --online 200000 --only KIND`, in a small program around the lab's code, with freed memory kept for 30 s as in a witness.
3 million entities on tmpfs, no network, and 8 threads of a busy virtual AMD EPYC. `85da0921` and the new engine ran in turn, with a new seed for each pair. The book and the star got only two pairs.

| 160,000 units of | Median ms, before | After | Slowest, before | After |
| --- | --- | --- | --- | --- |
| `chain`: each attacks the next | 326, 378, 327, 361 | 128, 190, 167, 120 | 422 | 205 |
| `star`: all attack one | 311, 256 | 113, 103 | 435 | 150 |
| `book`: trades of one good | 171, 164 | 145, 147 | 260 | 237 |

Windows take up to 23% more processor time than one thread did. The book runs in no windows: its settlement has fewer lookups and pays from a sorted array.
On 2 threads a chain took 367 ms before its last two improvements, and the old engine 349 ms in a quieter minute, so no gain is shown there.

## Options

| | Why not |
| --- | --- |
| Levels of the hints' dependency graph | hints do not tell a read from a write, so one target for all stays serial |
| Guessing the whole tick against its parent, as 93ed34e did | half of a chain's guesses are wrong, since each action changes its citizen's account |
| A bound in a new version of the rules | honest crowds would meet it too |
| Windows for every tick | the order of lots is random in memory, and groups run in the order of ids |

## The usual tick

18,000 actions on 3 million entities, with the state on tmpfs. Both builds ran at once **on one core** of a busy virtual AMD EPYC, one run for each row. On two different cores, the same pair differed by 21% the other way.

| Step | Processor ms a tick with chores, before and after |
| --- | --- |
| Prefetching page lists when they are freed, cooled and checkpointed, and striding through long undo logs | 95.3, 91.8 |
| That, with overlays, budgets and windows, against `85da0921` | 121.0, 119.5 |
| One codegen unit for `game`, `rules`, `protocol` and `state`: not kept | 120.0, 117.7 |
| A page decoded and encoded in one buffer, and the hash's buffer sized at once (`450ab6f6`): taken back | 129.5, 128.7 |

The profile is flat. Of all samples, with chores: pages 28% (reading 7, hashing and patching 7, checkpoints with their records 7), the entity tree 16, the rules with their ledger 16, scenes 14, receipts 5, undo logs 4, admission 2.
Across those, 8% of the executing threads' time is one load in `malloc`, of a block that was freed 16 ticks before, and 8% is `memcpy`. No single step is worth more than a few percent.
Reaching 0.4 needs scenes and page lists changed in place, as entities are, so that a tick no longer allocates what it will free much later.
