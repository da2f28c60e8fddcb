# 190,000 actions a second on one witness

**Decision.** Signature checks give way to a large tick's execution and otherwise begin at once. History no longer verifies the ticks that it has just written, and all threads sort the inputs. No hash and no format changed.
**Result.** On 8 cores without IFMA the witness holds 190,000 a second at a p99 of 1.42 to 1.49 s, with real packets too, where it took 1.98 s at best. One disturbed run took 1.86 s. It executes 114,000 actions in 110 to 121 ms, and uses 5.3 cores, of which signatures take 3.2.
**Missed.** Processor time fell by only 3%. Three cores with IFMA are an estimate (3.0), since no quiet machine had it. Execution still takes 2.7 times its floor. `box-deep` takes 0.97 of 6df7ebea's processor time, where the aim was 0.7. The order of a vote's checks has shown no gain.

## The problem

[The trial of one witness](one-witness.md) was late at this load, although a quarter of its cores' time was free. Execution's threads waited for a core for 489 ms of 1,280, and the vote left at 170 ms in place of 110.

Checks had a rule for busy worlds: with a full pool for every thread, wait until 200 ms before the boundary, by when execution would be over. With IFMA a tick's checks take 65 ms on 8 cores, and fit there. Without it they take 240.
So the cores idled after execution, and the checks then ran past the proposal. The rule guessed at execution from the length of a queue. Now the replica says when it executes.

## Runs

`box-record` with 24 measured seconds, on a rented machine with 32 virtual EPYC cores without IFMA, in this order. Times are p50/p99 in ms, or medians from the boundary. All runs kept every promise, and none had a late tick.
"Stolen" is how long the virtual cores waited for the host's. "Four changes" are all below but the order of a vote's checks.

| Build | Wait | In time | Proposal held | Execution | Saved | Cores | Stolen, s | |
| --- | --- | ---: | ---: | --- | ---: | ---: | ---: | --- |
| 6c431b9d | 2,400/13,115 | 35% | 329 | 416/594 | 989 | 6.71 | 111 | too much was stolen to compare |
| Four changes | 1,143/1,476 | 100% | 190 | 121/220 | 546 | 5.40 | 1 | profiled |
| With jemalloc | 1,245/1,999 | 99.0% | 204 | 141/428 | 602 | 6.02 | 22 | profiled |
| 6c431b9d | 1,197/1,975 | 99.2% | 202 | 123/282 | 570 | 5.44 | 1 | applied only 188,400 a second |
| Four changes | **1,119/1,428** | 100% | 175 | **110/153** | 531 | 5.28 | 3 | |
| With jemalloc | 1,139/1,475 | 100% | 190 | 115/203 | 550 | 5.57 | 1 | |

So the old build has one fair run, and was better in it than in any of [its earlier ones](one-witness.md#every-run-at-full-size). The gain is in the slowest ticks, and hardly in the median.

## What each change gained

They went into the trial together, so each row has the figure of its own stage. "Before" is [the earlier profile](one-witness.md#processor-time), from another machine of the same kind, unless it says otherwise.

| Change | Before | After | |
| --- | --- | --- | --- |
| Checks give way to execution | Signatures ran for 275 ms in each execution, whose threads waited for 489 | 99 and 272 | In turn with 6c431b9d, a closing batch's check took 126 and 131 ms in place of 161. |
| History does not verify a tick that the log already has | 2.2 µs an action | 0.53 | A scan verified each file's newest tick, once to archive it and once to remove it. At this load every tick has a file of its own. With IFMA that was 0.94 of 1.52 µs. |
| All threads deal the inputs into shares | 16 ms, of which 11 on one or two threads | 9, and 4 | Alone, on 2 threads and in turn: 148, 140 and 130 ns an action, against 120, 116 and 118. While compilers had those cores it lost all three runs, by 9 to 49%. |
| Signatures are checked where the batch has their bytes | 0.12 µs in allocating a copy of each, with IFMA | no copy | Too little to show in a trial. |
| A vote's batches come before the next tick's | The proposal was held at 177 ms | 173 | Not shown: see below. |

**The vote still left at 175 ms.** Slow checks make the leader advise a long lead. We infer that the next tick's first batches then arrive before the proposal, and that the leader's own closing batch waits behind their 38,000 signatures, which take 80 ms.
So while a vote waits, only the batches that its cut names are checked, unless the others are too few for a pool of their own, or are due. A review found the need for the last: a cheating leader could otherwise put its accomplices' bursts before all honest lanes.

Three runs of 20 measured seconds on a second such machine did not bear that out. All kept every promise.

| 023f1bd1 | Wait | Proposal held | Inputs final | Execution | Cores | Stolen, s |
| --- | --- | ---: | ---: | --- | ---: | ---: |
| As it is | 1,230/1,862 | 173 | 413 | 165/377 | 5.81 | up to 29 |
| With all checks in a hurry, as before | 1,113/1,415 | 177 | 402 | 113/140 | 5.45 | up to 4 |
| As it is, with real packets | 1,141/1,490 | 117 | 408 | 114/190 | 5.17 | up to 5 |

The first was disturbed, and the third has no counterpart. Even there the inputs were final no sooner, perhaps because they wait for the model's votes. So the change was reverted, and 023f1bd1 has it.

## `box-deep`

Cut to 14 and 24 s, in turn on that second machine. It misses its limits of 0.7 and 1,220 ms, and the median tick is 4 to 11 ms slower. 023f1bd1 has all other changes since 6df7ebea too.

| | 6df7ebea | 023f1bd1 |
| --- | --- | --- |
| Busiest witness, cores | 1.58; 1.60; 1.58 | 1.52; 1.54; 1.60 |
| Wait p99, ms | 1,263; 1,263; 1,271 | 1,243; 1,233; 1,234 |
| Tick p50, ms | 452; 449; 456 | 459; 460; 460 |
| Tick p99, ms | 476; 482; 480 | 499; 477; 480 |

Not run: a busy neighbour, the peak on 2 cores, and `box-city`.

## The roofline

Microseconds for an action. The first column is the profiled run above. The second is 6c431b9d on a machine with IFMA and twice as many runnable threads as cores, less the two savings that its profile names.
That run was far too late, so its players reconnected, and its gateway's share is left out.

| Stage | Without IFMA | With, estimated | Floor | What the floor is, and what lies above it |
| --- | ---: | ---: | ---: | --- |
| Signatures, with the door's | 16.9 | 4.6 | 13.7; 3.8 | Without IFMA: a square root (5.7), 48 additions of points (7.2) and SHA-512 (0.8). With it: the library's best, in a pool of 16,384. |
| Execution | 5.9 | 4.9 | 2.2 | [A tick's budget](tick-budget.md). No function has over 0.2, apart from hashing (0.6). The allocator has 0.9 in all. |
| Reading pages ahead | 0.6 | 0.6 | 0.4 | a ninth of a page |
| History | 0.5 | 0.6 | 0.2 | To encode and pack once. Each pack is also unpacked twice, before it is written and before its log file goes. |
| Checkpoints, dropping old ticks | 0.7 | 1.2 | | |
| Ordering, unpacking, votes | 0.7 | 0.8 | | |
| The logs, and the runtime | 0.7 | 0.8 | 0.3 | The kernel copies 285 bytes into fresh pages. |
| Gateway and links | 2.1 | 2.1 | 0.75 | half of it the kernel's |
| **All** | **28.1** | **15.6** | | At 190,000 a second, 5.3 and 3.0 cores. |

Copying, packing and logging are the four rows from history on: 2.6 µs, where [the same profile](one-witness.md#processor-time) had 4.4 on another machine of this kind. The aim was 1.
A trial of a minute sees neither the scrub, which begins after ten, nor the sharing of a chapter.

## What was not taken

- **jemalloc** with huge pages, and with freed memory kept for 30 s, used 5% more processor time in its one fair run, and as much memory. [mimalloc stays](allocator.md#jemalloc).
- **Checks on threads of a lower priority.** A vote may come to need a pool that is running, and a thread cannot take its niceness back. Not built.
- **Checks on execution's own threads.** A thread that waits at a barrier would take up a pool, and hold the tick up for 50 ms. Not built.
- **Larger pools.** With IFMA a signature costs 4.41 µs among 2,048, 4.25 among 4,096 and 4.16 among 16,384, and the pools have 3,072.

## What is next

1. A record's checksum begins with its certificate, so 17 MB are hashed between the certificate and the round, which are 10 to 13 ms apart. All but the first chunk could be hashed ahead, and [now is](barriers.md#runs).
2. The leader never gives way, so its own execution meets its checks.
3. Execution needs the rewrites that [its budget](tick-budget.md) names, for 5 to 8% each.
