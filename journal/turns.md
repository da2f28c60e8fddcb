# What a turn costs

**Decision.** A module checks its fuel and marks its cards only where its flow needs that. An action allocates nothing unless it writes a page.
A book's editions are one allocation, and pages are read ahead only while reads wait for the disk. No hash, fuel count or format changed.
**Why.** Turns and reading ahead took 3.6 µs of a witness's 14.3 for each action of `box-record`, and the aim was half of that.
**Result.** They take 2.6 and 2.7 µs, in two runs on a busy machine. **The aim of 1.7 is missed.** The largest part of the rest is the module's own code.

## How it was measured

A small program played 45,000 actions a tick on 400,000 citizens and 400 MB of pages, with the module, on 2 threads. Two builds ran at once under `perf`, and all ended on one state hash.
The machine's load was 50 to 120, and one build's total moved by 4% between pairs. So the table gives the nanoseconds an action of the functions that a change touched,
and in brackets those of entities, scenes and hashing, which no change touched. These times are about twice those of a quiet machine.

| Change | Functions | Before | After |
| --- | --- | --- | --- |
| Fewer checks of fuel, and fewer marks | the module | 1,004 (770) | 857 (790) |
| A cache line for each thread's instance | the sandbox | 346 (830) | 288 (859) |
| Lone turns in the order of their verbs | the module and turns | 1,350 (754) | 1,273 (729) |
| Outcomes, read pages and overlays reuse memory | the allocator | 475 (904), 470 (896), 519 (894) | 456 (919), 443 (919), 414 (880) |
| One set of marks, on cards of 512 bytes | restoring and marking | 132 | 86, in another pair |
| Editions in one allocation | the allocator | 327 (751), 357 (778) | 291 (764), 298 (774) |
| No reading ahead from the cache, and no queueing of replaced pages | the whole tick, with reading ahead | 4,631 (909), 5,230 (1,003) | 4,885 (993), 5,103 (1,026) |
| A short bulk write is marked without a call | the module | 806 (813), 878 (843) | 781 (854), 753 (754) |

The order of verbs gained about 2%, which is within the noise. In one of three pairs, reusing memory made the whole tick 4% slower, and in another 2%.
The shared cache line matters more with 8 threads: it was 0.18 µs in `box-record`. The editions had been [tried before](tick-budget.md#what-each-step-gained), when a gain of 1% could not be seen.

In `box-record` each build ran once, and not in turn. The µs an action:

| Build | Turns and reading ahead | Entities and scenes | Signatures |
| --- | --- | --- | --- |
| 3ed6f90e | 3.55 | 1.10 | 4.03 |
| All but the last change | 2.72 | 1.12 | 4.29 |
| All changes | 2.62 | 0.99 | 3.60 |

Against the two unchanged columns, that is from 0.72 to 0.83 of the earlier time.

## Why the fuel is still exact

Every run still pays at its start, into a global. The check follows only if the run has a call, begins a loop, or may bring the unchecked fuel over 512, and there is one before each return.
Between checks a module can only trap, or write to memory that is restored. After a trap the engine reads the global, and if that is negative the call was out of fuel.
A mark is left out if the same local or constant, with the same cards of offset, was marked on every way to the store.

The tests caught each of four planted faults: marks that survived a merge, a loop, or a `local.tee` among the operands, and a trap that counted without fuel. A fifth, which forgot the way past an `if`, made the tests loop for ever.

## What it costs

- While the page file is cached, a tick reads its own pages, which adds about 0.2 µs an action to its execution. If the cache is then lost, one tick waits for the disk before reading ahead begins again. That delay was not measured.
- A call that is out of fuel may run for 512 fuel more, which is 1% of a unit.

## What failed

None of these is a design, so none has a commit.

| | Before, after |
| --- | --- |
| Cards of 1 KiB | copying and filling took 454 and 527 ns, and restoring and marking 86 and 66 |
| Copying only the part of a restored range that has data | copying and filling took 336 and 346 ns |
| Inlining admission and the call into `Play::apply` | the time moved to other functions |

## What stands in the way

With no count of fuel at all, the module took 816 ns for 987, so metering has little more to give. Its code is large, and its samples are spread evenly: only a module that decodes less would be much quicker.
The floor is about 1.3 µs in `box-record`: an estimated 0.5 for the module, 0.25 for reading and hashing a ninth of a page, 0.2 for fetching records from memory, and 0.35 for one pass over each record and over the instance's written cards.
Above it lie decoding and encoding the account (0.15), looking a record up through the overlay and the draft (0.1), and the four allocations of a written page (0.1). No single function has over 4% of a tick.
