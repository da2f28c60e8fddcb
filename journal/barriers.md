# Who waits for whom in a tick

**Decision.** Each step of a tick is one flat list of tasks, which only the thread that began the step must see through. Threads stay awake through a large tick only while they have lately been slow to wake. No hash and no format changed.
**Why.** On 64 rented machines a tick's 407 ms of processor time took 110 to 180 ms on 8 threads, where 51 would do.
**Result.** With a busy program on each of 8 cores, 114,000 actions take 180 to 202 ms, where they took 338 to 342. On quiet cores they take 71 to 76 ms.
**Missed.** Execution's processor time fell by 0 to 12%, depending on the pair of runs, and is still twice its floor. The signature libraries leave nothing to gain.

## The problem

Rayon splits a step into a tree of joins. A thread whose other half was stolen soon goes to sleep, and only that thread can go on from there. So each of a tick's 18 steps ended with a chain of threads that woke one another.
Beside a busy program each waking costs a time slice. [On a busy host](where-the-time-goes.md) it cost tens of milliseconds.

| Option | |
| --- | --- |
| **A flat list of tasks for each step.** Its leader takes other tasks while it waits, and sleeps only after a millisecond without any | Built, on rayon's scopes and in safe Rust |
| **Idle threads stay awake for as long as a waking lately took,** if that was over 4 ms | Built. On a quiet machine no thread spins |
| **Fewer steps.** Changes and sights are dealt into shares that each task sorts for itself. Whoever ends the last public turn goes on with the serial part. Fading and the top of the entities' tree run beside other steps | Built: ten steps are left on the critical path |
| A leader that spins, and does not offer its core to others | 395 and 438 ms against 372 and 397, on 4 shared cores. Not committed: it is one word in `work_while` |
| Run a slow thread's task again on another | [Built later for scenes](after-the-turns.md#stalled-threads), and not here. The step's data must outlive the slow thread, so the whole tick would have to be written as continuations |
| Run an action's own part when its batch arrives | Not built. It depends on the tick before and on the seed, which comes with the proposal |

## Runs

Sorting and executing 114,000 actions of 250,000 players on 11 million entities, on 8 cores of a quiet virtual EPYC without IFMA, in turn. A small program replayed 20 recorded ticks from 192 batches each, and compared every header with the old build's.
The last ten ticks count. The neighbours were shell loops on the same cores. Times are each run's median, in ms.

| Busy neighbours | 85c30fe4 | Flat steps | The same, never staying awake | Even shares of the cores allow |
| ---: | --- | --- | --- | ---: |
| 0 | 130; 86; 77 | 76; 71; 72 | | 62 |
| 4 | 118; 120; 131 | 127; 124; 119 | 111; 132; 117 | 87 |
| 8 | 342; 339; 338 | **202; 180; 197** | 199; 200; 405 | 110 |

The slowest tick beside 8 neighbours took 213, 193 and 237 ms, against 368 to 385. So the aim of 200 is met at the median in two runs of three, and nothing is gained beside 4.
Staying awake mended one bad run of three. The busy host that it is meant for cannot be imitated on one machine.

| Change | Its own gain |
| --- | --- |
| Flat steps and shares | The table above. No processor time: 5.2 against 5.2 µs an action, with both builds at once on a busy Xeon |
| Buffers for hashing, records and keys are used again | Sorting and executing took 4.68, 4.30 and 4.34 µs an action, against 4.85, 5.01 and 4.99 with flat steps alone. On the Xeon it was 4%. Beside neighbours no gain over 85c30fe4 showed |
| Patches skip the search where nothing has moved, and stride through new bytes. **Taken out again:** 497693c5 has both, and so had the runs above | None: a checkpoint took 0.60 to 0.68 µs an action, against 0.62 to 0.66 |
| Four more steps leave the critical path. This came after the table | 147 against 174 ms, in one pair of runs on 4 busy cores, which is within their noise |
| A large tick goes straight to the executing threads, and back | Two wakings fewer. Not timed alone |
| A long record's checksum is computed [before its certificate comes](record-load.md#what-is-next), all but the first KiB | 17 MB are no longer hashed while players wait. Not timed alone |
| [Freed memory is kept for six hours](memory.md#huge-pages) | 3 to 7% of the state's processor time after five rounds of giving back, and it would have grown |

## Whole witnesses

26af8fee, which has all other changes of its time too, in turn with 6df7ebea on 32 virtual EPYC cores without IFMA. `box-deep` had 2 GB of state, and phases of 14 and 20 s.
"Stolen" is how long the virtual cores waited for the host's in the whole command. Only the second pair is fair, and **it misses both limits:** 1.10 of the processor time against 0.7, and 1,249 ms against 1,220.

| `box-deep` | 6df7ebea | 26af8fee |
| --- | --- | --- |
| Busiest witness, cores | 1.93; 1.46; 1.36 | 1.79; 1.60; 2.19 |
| All four | 6.67; 5.34; 5.24 | 6.13; 5.61; 7.42 |
| Wait p99, ms | 1,367; 1,259; never | 1,272; 1,249; never |
| Tick p99, ms | 527; 475; 1,547 | 484; 484; 1,089 |
| Certified a second | 30,000; 30,000; 19,352 | 30,000; 30,000; 28,806 |
| Stolen, s | 91; 1; 824 | 13; 2; 493 |

Signatures alone take about a third of 6df7ebea's time there. In a smaller world with IFMA the gateway had 34%, signatures 27% and execution 19%.

**The peak on 2 cores,** among phantoms, with 2 GB of state and 24 measured seconds: 30,000 actions a second on 1.06 cores, a wait p99 of 1,076 ms, and 73 ms for a tick's execution. That is one run.
**`box-record`** with 4 GB ran in the command that lost 493 s. It applied 187,600 a second, but over 1% of its own players' actions were not certified, and one tick was late, which fails the trial. It kept the other promises, and was not repeated.
In both, the real witness held each proposal after 2 ms, so it was leading, which a phantom should do. That gives its execution and its own lane 100 ms more. Why it led is not known.

## The roofline, on real machines

Shares of a witness's processor time in `full-record` and `share-steps` with IFMA, before these changes. The floors are [those of one witness](record-load.md#the-roofline).

| | % | What stands in the way |
| --- | ---: | --- |
| Signatures | 24 | They are at the library's best. An eighth of this is decompressing keys that were seen a tick ago, but its batch check ignores a key's known point, and we write no curve arithmetic. Without IFMA the points are kept already |
| Execution | 25 | No function has over 1.5%. Copying has 2.6%, the allocator 2.6% and hashing 2.1%. The rest is the rules' decoding and encoding, and first touches of memory |
| History, the logs, checkpoints, ordering | 28 | The kernel's clearing of pages has 3.6%. History has about 7%, of which 2% is reading a pack back before its log files go |
| Gateway and links | 23 | |

**What was weighed and left.** Remembering the hash of a pack would spare its second unpacking, for under 2%, and add a second way to let a tick leave the log. A tree with 16 children to a node would save a gateway's proofs about 1%.
Pools of 8,192 signatures would save 0.7%. Link-time optimization [gained nothing](release-profile.md), and was not tried again.

**Wrong guess:** that short-lived allocations cause the allocator's misses. An action made 8.4, and about three of them are gone for the gain above. The dear ones are probably the first writes to scenes and pages that outlive their tick.
