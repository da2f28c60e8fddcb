# Past runs of the benchmarks

[bench/README.md](../bench/README.md) has the current figures. These are the earlier ones, the bad runs included. Commit `85da0921` has all their reports under `bench/results/`.

## The newest run of each limit, at 85da0921

Each row has the newest runs of one limit. Waits are the p99, in ms. No row was run on a later program than its commit.
[Earlier runs](#earlier-runs) has the rest, the bad ones included.

| Workload | Limit | Newest runs | Commit | Verdict |
| --- | --- | --- | --- | --- |
| `smoke` | 2,600 on 2 cores | 1,377 | df7032f | met |
| `smoke-clock` | 2,600 on 2 cores | 1,334 | df7032f | met |
| `wire-peak`, with real packets and 0.3% loss | 1,300; 1,300 | [Three runs](transport.md#sixteen-witnesses-on-one-machine) without IFMA: 1,212 to 1,278; 1,191 to 1,227 | 61623e5 | met |
| `wire-harsh`, the same at 1% | 1,350; 2,600; 1,450 | 1,229 to 1,282; 1,211 to 1,822; 1,190 to 1,202 | 61623e5 | met |
| `full-internet`, on an ordinary network | 1,250; 1,300; 1,600; 1,450 | [One run](../bench/results/full-internet/2027-01-08-d6542d4.json): **1,384**; **1,625**; 1,564; **1,654**. No tick was late | d6542d4 | **missed** |
| `box-peak`, shortened, modelled links | 0.7 times the processor time of 93ed34e; 1,300 | [Both builds fill the machine](whole-witness.md). One run with IFMA: **3,122**. One without, on a noisy host: **never**, and 47 late ticks | 6c366ed | **missed** |
| `box-deep`, shortened, modelled links | half the processor time of 93ed34e; 1,250; tick 500 | [In turn](whole-witness.md), without IFMA: **0.71** times; **1,284, 1,316 and 1,274**; tick 498, **517** and 486 | d1299a3 | **missed** |
| `box-city`, shortened, modelled links | 1,300 with IFMA | One run without IFMA, which filled the machine: **24,599**, and 26 late ticks | 6c366ed | **missed** |
| `box-full-house`, modelled links | 1,400 before, in and after the rush | One run without IFMA: 1,157; **2,075**, newcomers included; 1,115. No tick was late | 6c366ed | **missed** in the rush |
| `box-deep`, for the new game | 10% more processor than 78c42ed | [2.02, 2.30 and 2.03 cores against 2.15, 2.13 and 2.12](../bench/results/box-deep/against-78c42ed-2.json). Before that, at 75b7887 [on a noisy host without IFMA](../bench/results/box-deep/against-78c42ed.json), the median was **10.9%** more, and both programs missed the limit on the wait | df7032f | met on the quiet machine |
| `box-deep`, for the redesign | no slower than 654f982 | [7% less processor, but a median tick 17 ms longer](../bench/results/box-deep/against-654f982.json), without IFMA | 78c42ed | **missed** for the tick |
| `box-deep`, for all the fixes | 1,300; tick 600 | [In turn with 58e2bd5](../bench/results/box-deep/against-58e2bd5.json), without IFMA and on a noisy host: **1,940, 2,405 and 1,556** against 1,500, 1,325 and 1,268. The ticks' p99 was **1,085 to 1,830** against 550 to 1,009, and their median 482 against 479. A witness took 5% more processor. No tick was late | 2d59c6e | **missed** |
| `box-atlas` | 1,300; 2,000 without Europe | 1,208 and 1,395 | 3226ee9 | met |
| `box-outage` | 2,600 | 1,634 and 1,276 in its two phases | df7032f | met |
| `box-rejoin` | 2,600 | 1,152 and 1,150 | 40e2976 | met |
| `box-rejoin`, for the first fixes | none | In turn with 58e2bd5, three runs each on a noisy host: 1,185 to 1,335 against 1,169 to 1,330. A wiped witness signed after 11.5 s against 11.1. The reports were not kept | 270d5e4 | |
| `box-cheats` | 3,000 | **3,654**, and 195 actions expired. No tick was late, and every promise was kept | df7032f | **missed** |
| `box-cheats`, `box-outage`, after the fixes | as above | [8 late ticks; one recovery overdue](bugs/N59-sixty-four-on-one-machine.md). The reports were not kept | ae39f13; b468607 | **missed** |
| `box-outage`, for the fixes | 2,600 | In turn with 58e2bd5: 2,231, **3,196 and 3,391** against 2,160, 1,498 and 1,699, with 13% more processor. Every promise and allowance was kept. The reports were not kept | 9a37ac1 | **missed** twice |
| `mid-heal-3s`, `-90s`, `-power`, `mid-stuff`, `mid-catch-up` and `-full`, on one machine at a sixth of the load; `box-rejoin`, `box-hand-over` | every promise and allowance | One run each, beside other work of lower priority, with no late tick. The reports were not kept | 9a37ac1 | met |
| `box-pause`, `box-succession` | the same | **133 and 69 late ticks.** The first ran beside a trial of 64 witnesses, and the second's began in the second in which another program made disk images | 9a37ac1 | **missed**, on a busy machine |
| `box-pause`, after the fixes | 1,500; one more connection; a tenth move | One run on a quiet machine: **1,755**, **10.5%** moved, and one player opened **5** more. Every promise was kept. The report was not kept | 2d59c6e | **missed** |
| `full-storm`, `full-outage`, on one machine at a twelfth of the load | every promise and allowance | One run each, with no late tick: 1,734 in the storm and 1,347 after the heal; 1,283 with 21 dead. The reports were not kept | 2d59c6e | met |
| `mid-heal`, `mid-step`, on one machine at a sixth of the load | 1,500 | 1,154 and 1,156, with no late tick. The reports were not kept | b468607 | met |
| `box-split-vote` | halts, then resumes | It did | 40e2976 | met |
| `box-succession` | 1,500 | 1,165, beside other work | df7032f | met |
| `box-hand-over` | 2,000 | 1,188, beside other work | df7032f | met |
| `box-pause` | 1,500; one more connection; a tenth move | On 8 machines: 1,393, and 0.4% moved, but three players opened **2** connections | a draft of d472601 | **missed** |
| `box-follower` | 150 more than on a witness | 20 more | 3226ee9 | met |
| `mid-heal`, `-3s`, `-90s` | 1,500 | 1,215, 1,221 and 1,219, in one run each | a draft of d472601 | met |
| `mid-heal-power` | 1,500 | 1,192. The run before it **failed**: a witness on a slow host [signed after 20.9 s](signing-again.md), where 20 are allowed | df7032f | met, with no slow host |
| `mid-step` | 1,500; 80,000 receipts a second | 1,214; 111,299 a second, with no late tick | df7032f | met |
| `mid-stuff` | 2,600; no late tick | At most 1,845 | f90a53f | met |
| `mid-triple` | 2,000 | 1,676 | a draft of 0a410c6 | met |
| `mid-catch-up`, `-full` | signing again in 10 s | [10.3 and 22.6 s](signing-again.md) | 2dc4b68; de30169 | **missed** |
| `attack all --pin --only-attacked` | 2,600; 1 GB; 20 newcomers in 10 s | At most 1,240; 797 MB; 1.3 s | df7032f | met |
| `full-peak` on 4 cores | 1,250; tick 500 | 1,232, and **1,254** with the crowd; tick 457 | 046f48e | **missed** with the crowd |
| `full-peak` on 2 cores | 1,500 | 1.7% of the actions were never certified, and 7 ticks were late. [The brake has changed since](slow-machines.md) | 046f48e | **missed** |
| `full-outage` | 1,600, p99.9 2,600; 20 GB in 300 s at 1,300 | 1,600, p99.9 1,987; 193 s at 1,279. One restart took **64 s** of its 60 | 3a4dc7d | the restart **missed** |
| `full-storm` | 2,000; 1,500 after the heal | 2.2% of the actions were never certified; 1,274 | 046f48e | **missed** |
| `full-surge` | 2,000 | 1,358 | 80d04f2 | met |
| A witness at full size | 8 GB; disk 1.25x | At most 4.2 GB and 1.21x | 046f48e | met |
| A player's link | 100 kbit/s; 2 Mbit/s in the crowd | 35 and at most 1,596 kbit/s | 046f48e | met |
| Fresh seeds and storms, after the fixes | all | About one seed in 500, of up to 13 witnesses, misses a limit on time, and so did one storm of 1,000. [The known issues](../docs/known-issues.md) have those that were traced. None forked, lost a tick or halted | 2d59c6e | **missed** |
| Fresh seeds | all of 10,000 | 2,498 of 2,500, and those two are fixed. At df7032f only the soak's fixed seeds ran | c3479d7 | **not run** |

## Earlier runs

This table ends at 046f48e. Its baseline is **`78a7014`**. Waits are the p99, in ms.

| Workload | Limit | Measured | Commit | Verdict |
| --- | --- | --- | --- | --- |
| `smoke` | 2,600 | 1,279 on 2 cores | 40e2976 | met |
| `box-peak` | 1,300 | 1,282, 1,258 and **2,042**. At 3a4dc7d: **1,327** and **1,965**. Before that it was 1,245 to 1,298, but also **1,316**, **1,679**, **1,833** and **2,179**. The baseline: 1,823 | 40e2976 | met twice, **missed** once: [the one disk and the processor](half-a-core.md#the-margin-is-gone) |
| `box-deep` | 1,300; tick 600 | 1,223; tick 453 | 40e2976 | met |
| `box-outage` | 2,600 | At 783c137, on AMD cores without IFMA: 1,874 and 1,470, with no late tick or overdue recovery. At 40e2976: 1,564 and 1,247, and every recovery within its allowance. At 3a4dc7d: 1,911. At 80d04f2: **3,095** and one late tick. At 337a70f: 1,792, and on a busy machine **3,477**, 3 late ticks and 7 slow restarts | 783c137 | met, but not reliably |
| `box-rejoin` | 2,600 | 1,152 and 1,150, and every recovery within its allowance | 40e2976 | met |
| `box-split-vote` | halts, then resumes | it did | 40e2976 | met |
| `smoke-clock` | 2,600 | 1,151 on 2 cores. At 3707cc1, on 32: 1,175 | 453cc15 | met |
| `box-cheats` | 3,000 | **3,759**, with no late tick or overdue recovery, against a stronger flood; 369 actions expired. At 783c137, on AMD cores without IFMA: **never**, and **53 late ticks**. At a0fd5f1: **3,144**. At 3707cc1: 2,715 with **17 overdue recoveries**, and **3,395** with flooders served in full. At 40e2976: 2,649. At 3a4dc7d: 2,681. At 80d04f2: 3,122 and **one late tick**. Before [floods](floods.md) were bounded: 13,371, and 20 late ticks | de30169 | **missed** |
| `box-pause` | 1,500; one more connection; a tenth move | 1,250. The pause cost one connection a player, and about 60 players a second one and a move. But the rush of logins moved **16%**, and one player opened **4** in all. At 783c137, on AMD cores without IFMA and a busy host: **3,760** and 1,480; **27** and **8** connections | de30169 | **missed** |
| `box-atlas` | 1,300; 2,000 without Europe | On AMD cores without IFMA: 1,208 and 1,395; 1,198 and 1,392. Shortly before, [on a host that stalled](nearest.md#on-real-processes): **1,626** and 1,544. The reports were not kept | 3226ee9 | met twice, **missed** once |
| [`box-follower`](../bench/workloads/box-follower.toml) | 150 more than on a witness | On the same cores: 1,286 against 1,266. [Earlier runs collapsed](followers.md#at-the-peak). The report was not kept | 3226ee9 | met |
| `mid-heal` | 1,500 | 1,229, 1,248 and 1,245 | de30169 | met |
| `mid-heal-3s`, `-90s`, `-power` | 1,500 | 1,213 to 1,233, with no action rejected; 1,237 to 1,245; 1,225 to 1,239. Three runs each | de30169 | met |
| `mid-step` | 1,500; 80,000 receipts a second | 1,215; 97,486 a second. At de30169: 1,238, 1,229 and 1,252; 80,091, 81,490 and 83,067 a second. At 2dc4b68: 1,251, but **66,631** a second | f90a53f | met |
| `mid-stuff` | 2,600; no late tick | 1,845, 1,815 and 1,743 in its three phases, with the cap of 104,000. At 95ff9bf, with 120,000: up to **8,715**, and **6 late ticks**. At de30169, with 96,000: at most 2,485 | f90a53f | met |
| `mid-login` | playing within 10 s | All 40,000 within 119 ms of logging in. The report was not kept | about 8d898d7 | met |
| `mid-triple` | 2,000 at 90,000/s | 1,885, and no late tick. At 95ff9bf, on slower machines: **never**, with 70,015 receipts a second. At de30169: **never**, with 82,212 | f90a53f | met once, with [little slack](capacity.md) |
| `mid-catch-up`, `-full` | five times the world's pace; a gain on full ticks | 6.8 and 3.7 times. After their pause of 60 s the witness signed again in **10.3** and **22.6 s**, where 10 are allowed | 2dc4b68; de30169 | pace met; allowance **missed** |
| `attack all --pin --only-attacked` | 2,600; 1 GB; 20 newcomers in 10 s | At most 1,285; 799 MB; 1.3 s. At 783c137 three attacks took **1.3 to 1.7 GB** | de30169 | met |
| `full-peak` | 1,250; tick 500 | 1,232, and **1,254** with the crowd; tick 457. Its history was replayed. At 4d310d7: **1,260** and **1,256**. Before that, with too few machines for the bots: **1,311** and **1,314** | 046f48e | met, but **missed** by 4 ms with the crowd |
| `full-peak` on 2 cores | 1,500 | **Never**, with **7 late ticks**: [two spells of overload](full-size.md#the-peak-on-two-cores) left 1.7% of the actions uncertified. With the crowd, afterwards: 1,367 | 046f48e | **missed** |
| `full-storm` | 2,000 at 90,000/s; 1,500 after the heal | **Never** [at 90,000/s](full-size.md#the-storm), where 2.2% of the actions were not certified and the median wait was 1,860. After the heal: 1,274. No tick was late, and its history was replayed | 046f48e | **missed** at 90,000/s; met after the heal |
| `full-outage` | 2,600, p99.9 6,000; 20 GB in 300 s at 1,300 | 1,600, p99.9 1,987; 193 s at 1,279. But one of the 21 restarts took **64 s** of its 60. Earlier: 1,455 and all in time; and, when one bots' machine failed, **19,275** and 152 actions without a fate | 3a4dc7d; fcacf59; 5667d09 | these limits met twice and **missed** once; the restart's allowance **missed** |
| `full-surge` | 2,000 on 8 cores; beyond, refuse and keep ticking | 1,358. At 150,000/s: 1,562, with nothing refused. An earlier try on 4 cores collapsed | 80d04f2 | met |
| A witness at full size | 8 GB; disk 1.25x | 3.2 GB and 1.18x in `full-peak`, 4.0 GB and 1.21x on 2 cores, and 4.2 GB and 1.19x in `full-storm`, with the log and the archive. Earlier: 1.24x in `full-outage`; 7.0 GB in the surge, and 9.2 GB and 1.31x at 150,000/s | 046f48e | met |
| A player's link | 100 kbit/s; 2 Mbit/s in the crowd | 35 kbit/s; in the crowd 484 at the median, and at most 1,596, or 1,354 on 2 cores. Earlier, at most 1,850, 1,915 and **2,418** | 046f48e | met |
| Login | 3,000 | At most 280 in the measured phases of `full-peak`. In `full-storm`: **6,614** at 90,000/s, and 1,304 after the heal | 046f48e | met at the peak; **missed** in the storm |
| One tick at full size | 100 | 76, 82 and **105** on three quiet machines. On a busy one: **194**, **105** and 90. Before execution was quickened: 83 and **108**. See [state.md](../bench/state.md) | 3a4dc7d; 327efc7; c7e56be | met on two machines of three |
| Age | 144,000 ticks, flat | [Memory and disk were flat](history.md#a-day-under-load), in a small world. A run before it, on 4 busy, shared cores, **failed**: its clients did not get every fate | 3650234 | met |
| 3,000 seeds, since [leaders](leaders.md#seeds) were redesigned | all pass | 2,997. Two had a late tick and one slow players; none a wrong answer or a halt. At 453cc15: 2,998 | de30169 | **missed** |
| 2,500 seeds | all pass | 2,498. One had a late tick, and one a late tick and an overdue recovery; none a wrong answer or a halt | c3479d7 | **missed** |
| 10,000 seeds | all pass | [10,200 of 10,200](simulator.md#ten-thousand-seeds), and then 1,000, 1,800 and 1,000 new ones | 337a70f; 80d04f2; 3a4dc7d; 40e2976 | met |

The `mid-` runs had 13 witnesses on AMD machines with IFMA, and their history was not replayed. Those at 95ff9bf and f90a53f had 7 and 8 machines for the bots. The reports at 783c137 were not kept.
Rows from before 2027-01-02 are of the old choice of leaders. Reports that say `dirty` were built beside uncommitted journal entries, and the one with 3,395 ms with that one change.
With the new choice, `box-outage` passed once on a draft of 3707cc1 (1,969 and 1,323). At 27474cc, on AMD cores without IFMA, it **failed** (4,728, with 8 late ticks), and `box-peak` had
7,315, 1,449 and 1,875 in turn with 29,194, 1,576 and 1,860 at 7101467. Its median tick took 816, 496 and 507 ms against 1,146, 509 and 494. Those runs' reports were not kept.

[The journal](full-size.md) has the `full-` runs, their bottlenecks and what was tried. Only two of their histories were replayed, afterwards, so those reports too say `null`.
The `smoke` and `box-` runs at 40e2976 were made once each (`box-peak` three times), kept every promise and had no late tick, on 32 Intel cores with AVX-512 IFMA. Since fe903d0 the bots have three times as many threads, so earlier waits are not strictly comparable.
**`box-peak` depends on the machine.** On 32 AMD cores without IFMA it is [missed](half-a-core.md#a-processor-without-ifma): 2,806, 2,656 and 2,216 at 08faba1, which is the same program as 40e2976, with one late tick.
The baseline, [in turn with those runs](../bench/results/box-peak/against-baseline-4.json), had 40,307, 27,260 and 18,402, with over 120 late ticks in each.
[An earlier version](../bench/results/box-peak/against-baseline-3.json) had 1,505, 3,954 and 10,857 there.
`box-deep` was timed there [in turn with the baseline](../bench/results/box-deep/against-baseline.json): 1,307, 1,346 and 1,274 at 3650234, against never, 1,618 and 1,334. The ranges overlap, so that shows no gain, and two of our three miss the limit.

Before we had 64 machines we ran [these](../bench/workloads), each witness on its own machine of 4 cores, 200 ms apart:

| Workload | Witnesses | Measured |
| --- | --- | --- |
| `peak-42` | 42 | The full load and 20 GB: wait 1,240, and 1,261 with the crowd; tick 481 and 504. A witness used 1.2 cores, 4.05 GB of memory and 23.6 GB of disk. A player got 35 kbit/s at the median; in the crowd 475, but **2,450 at most**, over the limit of 2,000 |
| `half-peak` | 32 | wait 1,263, and 1,265 with the crowd |
| `half-outage` | 32 | **Missed** with a bare quorum: wait 2,916 and 2 late ticks. A wiped witness had its 20 GB back in 208 s, at a wait of 1,277 |
| `half-surge` | 32 | **Collapsed** with 120,000 online at 90,000/s. Admission was [limited afterwards](lanes.md#overload) |
| `load-steps` | 32 | wait 1,184 at 2,000/s, 1,244 at 30,000, 1,314 at 45,000 and 1,383 at 60,000 |
| `power-cut` | 16 | All lost power for real, under load, for 10 s. Every promise that was checked was kept (all but the replay), and all signed again within 4.7 s of their restart (2ab52e6). Two earlier tries gave no verdict, since the checker's own records were lost |

Later, [`cold-links`](history.md#new-connections) restarted 10 of 31 witnesses on 2-core machines. They signed again after 8.2 to 12.2 s, so one **missed** its 10.5 (83407f8). At 3a4dc7d three did.

[The journal](cometbft.md) has CometBFT beside Hollowmere on one machine.

An earlier measurement of what the fixes since d66bea8a cost, on the whole `box-deep`:

| Commit | Wait | Tick | Processor time, s |
| --- | --- | --- | --- |
| d66bea8a | 1,262, 1,272, 1,282 | 490, 480, 488 | 2,029, 1,848, 1,889 |
| dcf0ed33 | 1,268, 1,308, 1,309 | 482, 502, 498 | 1,810, 1,921, 1,961 |

## 772ccc7c against d66bea8a

**What the fixes since d66bea8a cost.** The whole `box-deep` ran three times for each commit, in turn, on one machine of 32 cores. No tick was late. By the medians, the wait grew by 5% and the processor time by 9%. The two slower runs of 772ccc7c waited 197 and 819 s for their host's cores, and the others at most 37 s, so part of that may be noise.

| Commit | Wait | Tick | Processor time, s |
| --- | --- | --- | --- |
| d66bea8a | 1,284, 1,272, 1,266 | 491, 482, 481 | 2,169, 1,835, 1,831 |
| 772ccc7c | 1,336, 1,287, **1,864** | 508, 488, **868** | 1,995, 1,943, 1,996 |

At 83a8c63, `box-deep` waited 1,286, 1,303 and 1,283 ms, with 0.58 of 93ed34e's processor time.

## 93ed34e, the first version, and builds before d6542d4

At 93ed34e, `box-deep` waited 1,416, 1,313 and 1,260, with ticks of 503 to 612. `box-peak`, `wire-peak` and `wire-harsh` left over 1% of their actions uncertified. So did `full-internet`, after a first phase of 1,382.
78a7014, the first version, waited 1,823 in `box-peak` on a machine with IFMA.

Builds before d6542d4, on a network without loss, failed at 90,000 actions a second, and at 30,000 on machines of 2 cores. The plot is of such a build and network. Its CometBFT validators shared one machine.

![The slowest 1%'s wait for a verified receipt, against the load](../bench/latency.svg)
