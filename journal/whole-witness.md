# What the parts gained together

**Finding.** `box-deep` takes [0.58 of 93ed34e's processor time](#after-direct-updates-and-held-acknowledgements), where we want 0.5, and its wait is no shorter. `box-city` and `box-peak` no longer collapse, but miss their waits.
[Later runs](the-target.md) have a shorter wait. The first sections are of an earlier build, which took 0.71.

All runs had one machine of 32 cores without IFMA, modelled links, and 3 GB of state where the workload has 6. Phases were cut to 15 to 25 s, except in `box-full-house`. `bench/brief` prints these figures. The reports were not kept.

## `box-deep`, in turn, with new seeds

| | 93ed34e | d1299a30 |
| --- | --- | --- |
| Cores of all four witnesses | 9.11, 9.40, 9.20 | 6.49, 7.04, 6.33 |
| Wait p99, ms | 1,304, 1,851, 1,311 | 1,284, 1,316, 1,274 |
| Wait p50, ms | 986, 1,150, 989 | 1,007, 1,020, 1,004 |
| Tick p99, ms | 499, 1,183, 570 | 498, 517, 486 |
| The busiest sends, Mbit/s | 619, 590, 585 | 454, 442, 440 |

The median wait is about 20 ms longer, although ticks are saved 15 ms sooner. We did not find out why.

Single runs on the way: QUIC alone took 9.32 cores. The engine, pages, hashing, door and client policy brought that to 7.34, and packed updates with rounds to 6.98. Each had another host, so differences under 5% mean nothing.
At 6.98 the gateway's threads had 51% of a witness (30 in the kernel), the runtime's 27%, execution 11% and the door 9%. Waking threads alone took over 12%.
We guessed that fewer threads would wake less. With three in place of eight it took 7.28 cores.

## `box-city`

At 45eb8ef7, with IFMA, the witnesses certified every tick within 600 ms while observers saw them 48 s late. So the limit was never execution or ordering. By reading, it was the gateway's budgets for old ticks, memory and bytes, which the logins used up.
Those now follow from the link and the cap. What is left is a loop. A stream that is one tick behind leaves the shared path and costs more, and one that is 16 behind needs ticks rebuilt from history.

| Build | Certified a second | Wait p99 | Late ticks | Connections of 60,000 players |
| --- | --- | --- | --- | --- |
| Engine, door and policy | 74,625 | 13 s | 4 | 323,000 |
| And packed updates, on a noisy host | 65,048 | never | 95 | 749,000 |
| 6c366ed3, which keeps certificates for observers | 74,937 | 25 s | 26 | 389,000 |

The witnesses took 13 to 16 cores and the bots the rest. Bots could save a quarter by sharing the scenes that they rebuild, but each must check its own, so they do not.

## `box-peak` and `box-full-house`

`box-peak` fills the machine with either build, so processor time cannot be compared. 93ed34e certified 5,783 and 5,485 of 7,500 a second, with 7 and 15 late ticks.
A build before packed batches certified all, with a p99 of 1.9 s. 6c366ed3 certified 3,324, with 47 late ticks, on a host that kept its cores waiting three times as long. With IFMA it certified all, with a p99 of 3.1 s.
To tell a regression from the host, we gave 24 witnesses four cores, once for each build. All collapsed: 93ed34e had 57 late ticks, a build with the old engine and batches 72, and the merged one 42.

In one run of `box-full-house` at 6c366ed3, every action was certified and no tick was late. The wait's p99 was 1,157 ms before the rush, 2,075 in it, counting newcomers too, and 1,115 after it. The machine was 95% busy in the rush.
Players opened 796,000 connections, at most 14 each, since those in line ask again and again.

## Counting players' bytes

`link_mbit_s` is one queue each way, in memory that a trial's processes share. A relay would have tripled a gateway's open files, and a hook in the gateway would have put the lab into what ships.
Its first version mixed a witness's monotonic clock with the bots' wall clock, and halted every trial that used it. No large run has used it yet, so the pacing of updates is unmeasured.

## Real packets

One run each at e61b0481, on 16 cores without IFMA, with CUBIC and new seeds. `wire-peak` waited 1,187 and 1,180 ms at the p99, and `wire-harsh` 1,196, 1,553 and 1,210. No tick was late.
About half of the players moved in each, which is more than spreading should need. We did not trace that.

## After direct updates and held acknowledgements

83a8c634 in turn with 93ed34e, on 32 cores without IFMA, with modelled links, 3 GB of state, measured phases of 18 s and new seeds. The first run of 93ed34e had a noisy host. The archive is now packed, which costs processor time.

| | 93ed34e | 83a8c634 |
| --- | --- | --- |
| `box-deep`: cores of all witnesses | 10.55, 9.46, 9.29 | 5.65, 5.50, 5.41 |
| Wait p99, ms | 1,416, 1,313, 1,260 | 1,286, 1,303, 1,283 |
| Wait p50, ms | 1,017, 984, 974 | 1,029, 1,020, 1,015 |
| Tick p99, ms | 612, 503, 510 | 484, 482, 467 |
| `box-peak`, one run: wait p99; late ticks; cores | never; 24; 24.6 | 1,569; 0; 25.5 |
| `box-city`: wait p99, with no late tick | not run | 1,705, 1,588 |

So `box-deep` takes 0.58 of the processor time, but **its median wait is now 40 ms worse, and its p99 no better.** The report's `legs` say where to look.

| p50; p99, ms | Until the tick's boundary | From there to the receipt |
| --- | --- | --- |
| The floor, for actions at random times | 400; 694 | 400 |
| `box-deep` | 540 to 550; 780 to 820 | 480 to 490; 560 to 570 |
| `box-city` | 540 to 570; 1,020 to 1,080 | 580 to 610; 740 to 790 |

More is lost before the boundary than we had assumed: in `box-city` over 300 ms at the p99. We have not split that among the bots' own delay, the door's naps and the lane's lead.
Bots still leave frames unread for 230 to 260 ms there. Checking full pools of middle batches at once probably moved the proposal from 185 and 207 ms to 150 and 161, but was not measured alone.

Those runs had held acknowledgements, which [were taken out afterwards](cost-of-a-peer.md). `box-peak` probably owed part of its gain to them.

One run each with real packets, at 104119f6, which had them too: `wire-peak` waited 1,237 and 1,188 ms, and `wire-harsh` 1,232, 1,207 and 1,199. 85da0921 had 1,214 and 1,188, and 1,256, 1,545 and 1,190.
