# At full size

**Where we stand.** On 64 machines of 4 cores the peak's slowest 1% wait 1,232 ms, and 1,254 ms with a crowd, where the limit is 1,250 ms. Two full-size histories replay to the same hashes.
**Three times the peak on 4 cores is missed, and so is the peak on 2 cores, which also had 7 late ticks.** No run gave a wrong answer.
**Reason.** The slowest fifth of the machines has no processor time to spare. We infer that late actions then drive players from witness to witness, which takes still more of it.
[The newest runs](#three-runs-at-046f48e) come last. The sections before them were judged by the limits of their day.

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

We blamed execution for the overload and the client for the collapse. The throttle and the threads' priorities [had their part too](overload.md). [`full-storm`](#the-storm) has since run that load on 4 cores.

## Two cores

[`thirteen-peak`](../bench/results/thirteen-peak) confined each witness to 2 cores of its machine, at the full load and with five times the players each. No tick was late, and the tick's p99 was 529 ms. Executing took 90 to 190 ms,
and the wait's p99 was 1,396, and 1,539 with the crowd. A witness used 1.4 cores and 4.4 GB. The tunnel had the other cores, and the page cache had 16 GiB, so this is kinder than the 2 cores and 8 GiB that we aim at. The aim of 1.2 s is missed.

## Three runs at 046f48e

Each workload was run once. The two runs on 4 cores shared their machines, which were AMD EPYC with IFMA. The clocks were set before each run, and afterwards all but two were within 16 ms of the first bots' machine. Those two were off by 103 and 26 ms.
The bots' machines were at most 64% busy in any phase. **The witnesses' machines differed by three times:** the median tick of the peak took from 35 to 105 ms to execute.

| | Bots' machines | Wait p50; p99, ms | Tick p50; p99, ms | Late ticks | Memory | Disk, with log and archive |
| --- | --- | --- | --- | --- | --- | --- |
| [`full-peak`](../bench/results/full-peak/2027-01-02-046f48e.json), 4 cores | 12 | 960; 1,232 | 451; 456 | 0 | 3.2 GB | 23.1 GB |
| with the crowd | | 980; **1,254** | 452; 457 | 0 | 3.2 GB | 23.6 GB |
| [`full-storm`](../bench/results/full-storm/2027-01-02-046f48e.json), at 90,000/s | 14 | 1,860; **never** | 662; 1,691 | 0 | 4.2 GB | 23.0 GB |
| from 15 s after the heal | | 1,001; 1,274 | 461; 470 | 0 | 3.9 GB | 23.9 GB |
| [`full-peak`](../bench/results/full-peak/2027-01-02-046f48e-2.json), 2 cores | 12 | 1,192; **never** | 502; 2,264 | **7** | 4.0 GB | 23.3 GB |
| with the crowd | | 1,057; 1,367 | 484; 516 | 0 | 4.0 GB | 24.1 GB |

These are the medians, in ms, of what each stage adds to a tick. Checking and executing happen while the votes travel, and show in the signing only where they outlast them.

| | Propose | Two rounds of votes | Sign | Certify | Save | Deliver | Check; execute |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The peak, before [updates were prepared](delivery.md) | 111 | 235 | 2 | 110 | 3 | 54 | 29; 72 |
| The peak | 108 | 227 | 1 | 110 | 1 | 43 | 36; 57 |
| with the crowd | 109 | 227 | 1 | 109 | 2 | 61 | 34; 57 |
| 90,000/s | 122 | 342 | 83 | 158 | 7 | 89 | 128; 210 |
| The peak on 2 cores | 123 | 247 | 17 | 118 | 3 | 48 | 98; 127 |

Delivery is read from a histogram with steps of 10 ms, and the first row is from other machines, so its gain is not certain. It was 32 ms in the storm's last phase, on the same machines and at the same rate.
Delivery is all that the crowd changes. A witness that we [profiled](../bench/results/full-peak/2027-01-02-046f48e-profile.txt) before the crowd was idle for 2.5 of its 4 cores, and we took no profile with the crowd on 4 cores.
The bots may have a part in the 4 ms: the slowest 1% of their updates lay unread for 78 ms with the crowd, against 5 ms without it.

**The first seconds are bad, and are not measured.** When the load began, the wait's p99 was up to 2,040 ms for 9 s, although every tick was on time and nothing was refused. Meanwhile 45% of the players left honest witnesses, for swallowing their actions.
We did not find out why those actions missed a tick. The moves also evened out the players, so no witness had the crowd at its gateway that the workload means it to have.

### The replays

One witness's archive and log were replayed from tick 0, on its own machine, after its state was deleted. Every state hash was the certified one, and the last was the report's.

| History | Ticks | Actions | Replaying | With making the first state | Last state hash |
| --- | --- | --- | --- | --- | --- |
| `full-peak`, 4 cores | 520 | 9,283,775 | 48 s | 97 s | `6cd512890b0c…` |
| `full-storm` | 362 | 9,488,815 | 34 s | 80 s | `714a0d812689…` |

### The storm

The world certified 87,987 of 90,000 actions a second and kept ticking, where the first try on 4 cores had collapsed. But 80,509 actions of the measured phase were never certified. The median wait fell to 1.4 s by the 45th second,
and then rose to 4.7 s by the 73rd. In no second did the slowest 1% wait under 12 s. We do not know what turned it, and our own profiling of five witnesses ran from 43 to 67 s.

**The bottleneck is the processor of the slow machines.** Half of the witnesses executed a tick in 126 to 208 ms at the median. Thirteen took 353 to 587 ms, and fell behind the certificates. From 65 to 70 s a third of all executions took over 460 ms,
so the quorum needed slow machines, and ticks took up to 1.7 s. [The profiles](../bench/results/full-storm/2027-01-02-046f48e-profile.txt) are flat:

| Cores, from 43 to 55 s | Execution | Freeing | Signatures | The runtime's other tasks | Gateway and door | The machines' tunnel | The rest | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The busiest witness | 0.78 | 0.15 | 0.45 | 1.11 | 0.17 | 0.28 | 0.23 | 0.39 |
| The one with the most players | 0.75 | 0.11 | 0.44 | 1.01 | 0.24 | 0.32 | 0.25 | 0.54 |
| A middling one | 0.62 | 0.11 | 0.35 | 0.99 | 0.21 | 0.24 | 0.17 | 1.07 |

The rows add up to less than 4, since the hosts take time that no sample sees. Across these columns, allocating and copying take 0.44 to 0.54 cores, and hashing 0.20 to 0.24. The runtime's other tasks include the links to 63 peers, decoding, history and checkpoints.
With 13 witnesses they and the signatures together [took 0.62 cores](capacity.md#the-problem), on quicker machines. The designs that were built against this limit are in [capacity](capacity.md) and [delivery](delivery.md).

**Players probably make it worse.** In the whole run they opened 1.4 million connections and moved 503,541 times, of which 431,357 were for actions that got no receipt. At the worst, 33,000 moved in one second.

After the halt of 25 s, ticks were on the clock in 1.9 s and the wait was normal in 8 s. The three witnesses that slept for 30 s signed again within 6.3 s.

### The peak on two cores

From 15 to 120 s the wait's p99 was mostly 1.3 to 1.5 s, and the machines were idle for a third of the time. Then came two spells of overload, from 120 to 145 s and from 155 to 200 s, with no fault in force.
They left 93,640 actions uncertified, and the second had **7 late ticks**, of up to 2,602 ms.

| Seconds | Slowest tick, ms | Execution p50, ms | Players' moves | Refusals | Time that the hosts took |
| --- | --- | --- | --- | --- | --- |
| 115 to 120 | 496 | 103 | 0 | 5,996, as the hostile players earn | 2% |
| 120 to 125 | 705 | 107 | 10,297 | 5,945 | 5% |
| 125 to 130 | 1,221 | 237 | 60,273 | 119,218 | 10% |
| 130 to 135 | 1,388 | 311 | 28,540 | 109,210 | 10% |

Both spells began with moves, before execution had slowed much or refusals had risen much. In both, voters then found that the leader's cuts omitted batches that a quorum had long held, and replaced it. The first of those leaders was the fifth slowest witness at executing.
**We infer that a slow leader makes everybody's actions late, that each player blames its own witness, and that the moves then overload all the witnesses.** The hosts may also have begun it, since their share rose at the same time.
Four witnesses were 3 to 6 s behind at the median. [The profiles](../bench/results/full-peak/2027-01-02-046f48e-profile.txt) are from outside the spells, and have the same flat shape as on 4 cores. The busiest had 0.39 cores idle.

### What to try next

- Find out why the leader missed nearly all lanes in the first seconds of a load. [One missed tick no longer moves anybody](patience.md).
- A player cannot tell a late world from a witness that swallows its actions, and moves in both cases. A witness could show it that the action is in a sealed batch.
- A slow machine can keep up as a voter and still be too slow to lead, and it is replaced only after the players have begun to move. It [now resigns](slow-machines.md), and the brake follows a quorum.
- After a change of leader, a few honest witnesses log the engine's warning "blocking equivocator". The engine's only leader is the ghost, which has no link, so nobody is blocked. It will still alarm an operator.
