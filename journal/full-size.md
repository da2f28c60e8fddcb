# At full size

**Problem.** Everything before this was measured on 42 machines or fewer, or with 64 witnesses on one. These are the first runs with 64 machines of 4 cores
and 16 GiB, 200 ms apart, with 20 GB of state. They are virtual, on shared hosts that took from 0 to 25% of their time. Their traffic goes through a tunnel that runs on the same cores.

## The peak

| `full-peak` | Bots' machines | Wait p99, ms | With the crowd | Tick p99 | The crowd's worst link, kbit/s |
| --- | --- | --- | --- | --- | --- |
| `6e8c9c9` | 8 | **1,311** | 1,286 | 487 | **2,418** |
| `5eb104f` | 8 | **1,314** | 1,286 | 477 | 1,915 |
| `4d310d7` | 12 | 1,260 | 1,256 | 401 | 1,850 |

The limit of 1,300 was met once in three runs. **Nothing in the code explains the third.** The bots had half as many machines again, and the hosts seem to have been quieter: the two rounds of votes took 226 ms instead of 237.

The machines' clocks drifted apart, by 90 ms in the first run and by some 300 in the last. A wait is timed on one clock, so it stands. A tick's time is not: on the leader's own clock the last run's ticks were saved
after 449 ms at the median and 485 at p95, so its 401 flatters us.

Where the time goes, against the floor of 1,090 ms:

| | Floor | Measured, p50 | |
| --- | --- | --- | --- |
| waiting for the boundary | up to 600 | the same | |
| the last batch reaches the leader, and is checked | 100 | about 115, and a margin | |
| the proposal | 100 | about 110 | |
| two rounds of votes | 200 | 226 to 237 | two syncs; the 70 ms of execution hide behind them |
| attestations, the certificate and its sync | 100 | 115 | |
| to the player, and its checks | 0 | not told apart from the clocks' error | |

No stage is the bottleneck any more. Each has 10 to 35 ms over its floor.

The worst link in the crowd is, we infer, a player who logs in just before a phase ends: one whole scene of some hundreds of kB, divided by two or three ticks. The median there is 475 kbit/s.
Compressing whole scenes would cut it, and would change the protocol for all three clients. We did not build that.

## When to seal

An action in a closing batch that misses its cut waits a tick more, and we reckoned that these were the slowest 1%. So we tried shorter closing batches and other margins,
one after another in one run of 64 machines (`e018ba1`, [`seal-steps`](../bench/results/seal-steps)), 28 s each.

| Earlier seals, ms into the tick | Lead, from the last 16 lags | Wait p50 | Wait p99 | Tick p50 |
| --- | --- | --- | --- | --- |
| **240, 480** (kept) | second worst + 4 | 1,036 | 1,320 | 398 |
| 300, 550 | second worst + 4 | 1,056 | 1,373 | 399 |
| 300, 550 | fifth worst + 2 | 1,052 | 1,477 | 395 |
| 240, 460, 560 | fifth worst + 2 | 1,021 | 1,282 | 400 |
| 240, 480 | worst + 10 | 1,053 | 1,313 | 397 |
| 240, 450, 520, 570 | median + 1 | 1,016 | 1,274 | 406 |
| 240, 460, 560 | second worst + 4 | 998 | 1,263 | 389 |
| **240, 480** again | second worst + 4 | 996 | 1,272 | 388 |

The same setting gave 1,320 and 1,272, and no other is clearly better than that. A large batch just before the closing one is worse, probably because the leader is still checking it. A fourth batch costs every witness 63 more messages,
which `box-peak` cannot spare. Had we run the kept setting only first, we would have claimed a gain of 57 ms.

## The outage

| `full-outage` | Bots' machines | 21 down: wait p99, p99.9 | They sign again after | 20 GB back after | Wait p99 meanwhile |
| --- | --- | --- | --- | --- | --- |
| `5667d09` | 8 | 1,471; 1,860 | 28 to 54 s | 191 s | **19,275**, and 152 actions had no fate |
| `fcacf59` | 12 | 1,455; 1,803 | 25 to 55 s | 193 s | 1,282 |
| `3a4dc7d` | 13 | 1,600; 1,987 | 27 to **64 s** | 193 s | 1,279 |

No tick was late in any. In the first, one bots' machine lost much of its processor to its host, and its links timed out 615,000 times, against about 20 on four of its twins. Only its verdict stands out.
We left that machine out of the second run. The restarts used up to 55 s of their 60, and in the third run **one took 64. That is open.**

Its bottleneck is fetching the missed ticks. Executing its 212 ticks took 20 s, as on the others, but for some 35 s it got them no faster than the world made them, and often waited over a second for two.
The fetch took an answer of over 1 s for a queue and fell back to two requests at a time, while 2 MB on a new connection of 200 ms simply take that long. A model with such connections shows the same stall,
and [the fetch was changed](history.md#new-connections) until it gave five times the world's pace there. We have not had 64 machines since, so the miss stands.

With 13 witnesses ([`thirteen-outage`](../bench/results/thirteen-outage)) we saw the same weakness from nearer. One tick of 1.5 s sent thousands of players to ask a rival, the tunnels of three bots' machines dropped packets, and TCP's backoff left
some with nothing for 14 s. **Many players behind one lossy link make each other worse.**

## The surge

**On 8 cores it is met**, after the [work on overload](overload.md). One run each at `80d04f2`, on Intel machines of 32 GiB; every promise that was checked was kept, and no tick was late.

| | Online | 90,000/s: wait p99 | Tick p99 | Execution | 150,000/s: wait p99 | Tick p99 | Execution | "Busy" |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `full-surge`, with 18 machines of bots | 120,000 | **1,358** | 512 | 110 | 1,562 | 603 | 240 | 0 |
| `sixteen-surge`, with 12 | 60,000 | 1,372 | 458 | 125 | 2,324 | 1,439 | 250 to 370 | 6,849 |

All 150,000 a second were certified, so the full run never reached the throttle, and says nothing about it. The busiest witness used 2.8 cores, 7.0 GB and 24.5 GB of disk at 90,000.
At 150,000 it had 3.9 cores, **9.2 GB and 26.3 GB**, which is over the peak's limits, and sent 930 Mbit/s. Execution no longer hides behind the votes there. The clocks are again not to be trusted for the ticks:
by the witnesses' own, they took about 60 ms longer. 8,000 players changed witness with no fault in force; we did not find out why.

**The first try** had only 4 cores, and 63 witnesses, since one machine was lost at the start. **It collapsed** ([report](../bench/results/full-surge)): the median wait was 1.2 to 1.6 s for half a minute, and then half of the actions were never certified.

- Executing took 300 to 600 ms a tick, so the [throttle](lanes.md#overload) began to refuse. The witnesses kept ticking: the median one mostly saved a tick 0.7 to 1.9 s after its boundary, also with 150,000 actions a second offered.
- The observers saw those ticks 1 to 2 s later still, and 287 were late. We infer a standing queue in their machine's tunnel.
- **Our own client multiplies the load.** It sends a refused action again within a tick or two, and all that are waiting whenever it changes witness. There were 85 million refusals and a million moves. The door also checks a signature before it says "busy".

We blamed execution for the overload and the client for the collapse. The throttle and the threads' priorities [had their part too](overload.md). It has not been run on 4 cores since.

## Two cores

[`thirteen-peak`](../bench/results/thirteen-peak) confined each witness to 2 cores of its machine, at the full load and with five times the players each. No tick was late, and the tick's p99 was 529 ms. Executing took 90 to 190 ms,
and the wait's p99 was 1,396, and 1,539 with the crowd. A witness used 1.4 cores and 4.4 GB. The tunnel had the other cores, and the page cache had 16 GiB, so this is kinder than the 2 cores and 8 GiB that we aim at. The aim of 1.2 s is missed.
