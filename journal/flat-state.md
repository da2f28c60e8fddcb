# Entities in place, and turns in groups

**Decision.** Entities lie in flat shards that change in place, and an older world is an undo log on a newer one, so `World` is still an immutable value.
Turns run in groups that share no entity, and only groups that touched each other run again. Scenes stay persistent. No hash changed.
**Why.** Managing memory and waiting for it took 47% of a tick, and one thread had to go through every turn.
**Result.** With hashing in lanes and the new page store, a tick with its chores takes 0.54 to 0.58 of the old processor time at 18,000 and 45,000 actions, and took 0.50 and 0.78 in two runs at 120,000.
**The aim of 0.4 is missed**, and the worst inputs can still take longer than a tick.

## How it was measured

`hollowmere-lab bench ticks --pace-ms 0`, with the state on tmpfs and no network, on 4 of 32 virtual AMD EPYC cores. Compilers kept the others busy (load average 30 to 90), and one build's time moved by half from run to run.
So old and new ran at the same time on the same cores, unless a row says otherwise. Differences under 10% mean nothing. "Old" is `e726d9cf`, which has the engine of `93ed34e` and the new benchmark.
"New" is `54c5ff50` with the switches below, in a small program around the lab's benchmark code, because the lab takes ten minutes to build here. Processor time includes reading pages, freeing and checkpoints, but not the bots.
On tmpfs a write costs little, so these runs pay for finding pages' patches and gain little from them.

| Actions; entities; threads; ticks | Processor ms a tick, old → new | Wall ms, median | Peak MB |
| --- | --- | --- | --- |
| 18,000; 3M; 2; 50 | 259 → 151; 268 → 155; 246 → 133 | 104 → 61; 114 → 63; 101 → 53 | 1,900 → 1,550 |
| 45,000; 3M; 2; 10 | 540 → 312 | 232 → 132 | 2,800 → 2,160 |
| 120,000; 3M; 2; 10 | 1,288 → 647; an earlier new run took 748, and its old twin was cut off by our time limit | 633 → 380 | 5,100 → 3,820 |
| 120,000; 10M; 4; 8, in turn, while the load rose from 72 to 91 | 1,029 → 804 | **238 → 262** | 7,640 → 6,560 |
| 60,000 chained targets; 3M; 2; 4 (`7d2dd9b3`) | 438 → 222 | 199 → 166 | 1,960 → 1,720 |
| 60,000 trades of one good; 3M; 2; 4 (`7d2dd9b3`) | 504 → 331 | 279 → 247; the slowest **303 → 318** | 2,010 → 1,780 |

The peak of memory during a start fell from 1,220 to 865 MB at 3 million entities (0.71), and from 4,380 to 2,850 MB at 10 million (0.65).
On 8 threads, 120,000 actions on 10 million entities took 97 ms, in one run before `7d2dd9b3` and with no old run beside it.

## What each step gained

18,000 actions on 3 million entities and 2 threads, one run each.

| Step | Processor ms with chores | Compared with |
| --- | --- | --- |
| Flat shards and groups, built together, with the old hashing and pages (`a3f04d4b`) | 181 | 266 for the old, in turn |
| The same with patched pages, hashing in lanes and receipts in parts (`5f9c442d`) | 165 | 248 for the old |
| One lock for each shard and batch, and scenes freed level by level (`58a64475`) | 162: no gain shown | 146 before it, on other cores |
| The same with page lists prefetched and turns planned on all threads (`7d2dd9b3`), in a quieter minute | 100 | 200 for the old |
| All, but without the state's prefetch instructions | 168 | 142 with them |
| All, but hashing each changed leaf of a scene whole | 140 | 142 with its unchanged chunks' values kept |

## Options

| For old worlds | Why, or why not |
| --- | --- |
| One mutable world, with undo, pins and checkpoints as separate mechanisms (the prototype) | every holder of a world would change, and re-executing an old tick would need a fourth mechanism |
| New worlds as overlays on the oldest | the newest world, which every tick reads, would be the slowest |
| **Each shard keeps one version flat and the others as patches** | built. Executing from another version turns the patches around. A shard is copied instead once the patches between two versions have more records than it has slots |

The price is that `World::record` returns a copy, and that reading or dropping a world takes locks. So old worlds are no longer freed at idle priority, where a starved thread could hold up a tick.
A shard has 4,096 ids and not the prototype's 16,384, so that 40,000 neighbouring citizens still make ten tasks. We did not time other sizes.

The prototype joined groups that strayed into each other and ran them again, for up to five rounds, so a player could make a large group run six times.
Here such groups go to one serial pass, which takes in further groups as it meets them. That pass and the settlement repeat at most once, if they touch a turn that was running beside them.

## What failed

- **Keeping the BLAKE3 value of each KiB of a scene** (`5f9c442d`, removed in `08e9efe5`). It saves about 5 compressions an action, or 40 ns in AVX-512 lanes, and we could not measure that.
- **A per-thread stack of freed blocks in front of mimalloc**, since 9% of a tick is spent in `malloc`: 153 ms against 157. The misses are probably those of long-lived blocks. It was a throwaway in the benchmark's program and is not committed.
- **Wrong guess:** that persistent scenes would cost little more than scenes in place. They take about a fifth of all the time, freeing included, and the prototype's took a tenth.
  We kept them because gateways read nine scenes for each player without a lock.
- **Short runs mislead.** In the first 60 ticks, the kernel's clearing of fresh memory took up to 29% of the executing threads' time.

## The roofline

Hashing needs about 37 compressions an action, or 0.3 µs. With memory traffic and the rules as written, the floor was estimated at 1.8 µs. Our quietest run took 4.6 µs, and 5.6 µs with chores, so about three times the floor.

| Share of the executing threads at `5f9c442d` | % |
| --- | --- |
| Admission and the rules, with decoding and encoding | 26 |
| Entities: comparing, hashing, undo logs | 21 |
| Scenes and their tree | 16 |
| Pages: reading ahead, hashing, finding patches | 12 |
| Fetching records, keeping writes, planning, settling | 10 |
| Receipts | 6 |

Freeing adds about 17 ms to the peak's tick, of which scenes are about a third, and checkpoints about 12 ms. Next we would change scenes in place, and find pages' patches off the tick's path.
On 8 threads and 120,000 actions, planning took 7 ms and the settlement 21 ms of 97, the settlement hidden behind other turns.

**Serial ticks remained**, until [windows](windows.md). At the cap for 4 cores, on 2 threads, 160,000 chained attacks took 550 ms (slowest 639) and 80,000 trades of one good 416 ms (476). The cap for 8 cores is twice that.
A chain could run in parallel along its lots' dependencies, but actions that all write one entity cannot, and neither can one book's settlement. Only a bound in a new version of the rules would end it.
Turns that only read one shared target are now serial too, where the old guesses kept them parallel. We did not time that case.

## On a quiet machine

The old engine (e726d9cf) and 50bbb9e3 ran in turn, three times with new seeds, on cores without AVX-512. The three sizes ran side by side on cores of their own, for 55 ticks each. Ratios are of the medians.

| Actions; entities; threads | Processor ms, old | New | Ratio | Wall ms, old | New | Ratio | MB written a tick |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 18,000; 3 million; 2 | 168, 167, 217 | 111, 116, 111 | 0.66 | 68, 69, 91 | 42, 45, 42 | 0.62 | 3.9 to 0.7 |
| 45,000; 10 million; 8 | 463, 476, 565 | 328, 317, 302 | 0.67 | 88, 88, 104 | 57, 54, 52 | 0.61 | 7.8 to 4.0 |
| 120,000; 10 million; 8 | 1,108, 1,060, 1,186 | 764, 821, 759 | 0.69 | 178, 169, 191 | 99, 104, 100 | 0.56 | 19.6 to 10.3 |

We wanted 0.4. Memory after the start was 0.65 to 0.72 of the old, and at its peak 0.81 to 0.88. The busy machine had shown 0.55 for the processor: it has AVX-512, and its load may have hurt the old engine more.
An action costs 6.2 to 7 µs here. The prototype's 3.4 µs left out page reads and checkpoints.
