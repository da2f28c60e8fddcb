# Where the time goes

**Finding. The record is missed.** In four runs at full size, the world served 27%, 7%, 22% and 40% of 200,000 actions a second in time. The last three had 9, 5 and 11 late ticks. No run lost a tick, forked or gave a wrong answer.
The best it did was 105,000 to 119,000 a second in time, for 8 s. Most actions waited at a door, while a third of the witnesses ran on starved hosts and the middle one was half idle.
**Decisions.** [The uplink's gauge](uplink.md#a-busy-host) no longer takes a busy host for a slow link. [The cap](busy-cores.md) no longer adds up times that overlap, and falls while heavy ticks are late.
The runs had different machines, so none shows what a change gained. [What stands in the way](#what-stands-in-the-way) is at the end.

## The question for many machines

One machine carries one witness's share of the record, but its 63 peers are phantoms that all vote at the same moment. It cannot show which of 64 unequal machines a quorum waits for, or what 250,000 players do to their links.
`share-steps` on 16 witnesses asks whether the world still gives way between 160,000 and 190,000 actions a second. `full-record` on 64 asks where each tick's time goes at full size.
Each is asked again after a large change, on 16 machines first.

All machines were rented, virtual EPYCs with IFMA. Their traffic passes a tunnel that runs on their own cores, and takes 0.7 to 1.4 of them. **Their hosts took away up to 5 of a witness's 8 cores,** and 0.3 to 1.2 at the median.
Witnesses were 200 ms apart with 10 ms of jitter, on links that were capped at 1 Gbit/s. TCP had CUBIC and large packets. The clocks were set before each run. No history was replayed. [The method](../bench/README.md#where-the-time-goes) is in bench/.

## The limit

| For 200,000 actions a second | Least | How it is counted | There is |
| --- | --- | --- | --- |
| The wait of the slowest 1% | 1,090 ms | 594 ms until a lane closes, and five hops of 100 ms: batch, proposal, two votes, attestations | |
| The typical wait | 800 ms | the same with 300 ms | |
| A witness's processor | 1.6 cores | 8 µs an action, [stage by stage](record-load.md#the-roofline) | 8, less the tunnel and the host |
| Its link, outwards | 360 Mbit/s | 170 for its lane to 63 peers, and 190 for 3,900 updates of 3.6 kB a tick | 1,000 |
| Its round | 120 ms | those 14 MB at 1 Gbit/s | 600 |
| Its disk | 57 MB/s | 285 bytes an action, into the two logs | |

## The first table: 5a2e0714

[`full-record`](../bench/results/full-record/2027-01-10-5a2e0714.json): 64 witnesses of 8 cores, 250,000 bots on 72 machines of 4, and 12 GB of state. This is its measured phase without a fault, of 40 s.
**It certified 77,900 actions a second, and 53,200 of them in time.** No tick was late, and no promise was broken. "Never" means refused until the action expired.

| An action, ms | Typical | Slowest 1% |
| --- | ---: | ---: |
| Until its tick's boundary | 960 | 8,880 |
| From there until it is verified | 620 | 1,410 |
| **The wait** | never | never |

The times below are in ms after the boundary: when half of the witnesses had finished the step, 90%, and the last. Each is the median tick's, with the worst tick's in brackets.
The shares are of the time that the quickest 90% spent in the step. A moment counts as computing if half of the machine's cores were busy, else as sending or disk if half of that was in use, and else as waiting.

| Step | Floor | Half | 90% | Last | Computing | Sending | Disk | Waiting | Cores | Link out |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| The 600 ms before the boundary |  |  |  |  | 46% | 9% | 3% | 43% | 3.8 | 25% |
| The proposal arrives, with its batches | 100 | 126 (362) | 264 (589) | 1,067 (6,204) | 31% | 18% | 2% | 49% | 3.1 | 37% |
| Execution, beside the votes | 200 | 265 (500) | 520 (850) | 3,392 (15,564) | 79% | 2% | 1% | 18% | 5.4 | 24% |
| Two rounds of votes | 300 | 400 (638) | 529 (850) | 2,022 (6,575) | 56% | 5% | 2% | 37% | 4.3 | 22% |
| Previews match, and it signs | 300 | 430 (677) | 490 (682) | 609 (946) | 42% | 5% | 3% | 50% | 3.6 | 15% |
| The certificate | 400 | 552 (839) | 568 (860) | 638 (1,025) | 37% | 3% | 3% | 56% | 3.4 | 9% |
| The record is synced | 400 | 559 (848) | 610 (918) | 3,468 (15,565) | 46% | 11% | 5% | 38% | 3.8 | 26% |
| The round to players | 520 | 818 (1,154) | 1,122 (1,493) | 1,759 (3,633) | 51% | 17% | 1% | 30% | 4.0 | 45% |

They wait for other witnesses in every row but two. In execution they wait for their own threads, and in the round for the uplink's pace.

**Why the last were last.** These witnesses were most often among the last tenth. Their work was the same as everybody's, but their hosts took 1 to 4 cores. Witness 31 needed 376 ms for a tick that took the middle one 147.
Witness 59 fell behind, and fetched ticks for part of the phase. Four more, whose hosts took 2.7 to 4.8 cores, had dropped out before it or did so in it.

| Witness | Last to hold | to execute | to deliver | Execution, ms | Streams | Its cores | The machine's | Stolen | Mbit/s out |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 59 | 0% | 42% | 0% | 109 |  | 2.07 | 3.18 | 1.23 | 52 |
| 3 | 33% | 32% | 33% | 130 | 4,278 | 2.39 | 3.65 | 1.05 | 257 |
| 0 | 2% | 14% | 80% | 184 | 4,350 | 2.59 | 3.49 | 2.48 | 239 |
| 37 | 11% | 15% | 86% | 202 | 4,374 | 2.76 | 3.80 | 2.29 | 249 |
| 39 | 44% | 58% | 59% | 200 | 3,087 | 2.88 | 3.69 | 2.26 | 190 |
| 31 | 79% | 100% | 61% | 376 | 2,626 | 2.89 | 3.19 | 3.74 | 116 |
| The middle one | 14% | 14% | 0% | 147 | 4,322 | 2.43 | 3.43 | 2.04 | 247 |

The mean witness used 2.49 cores. Of the four that were killed later, three signed again after 14 to 23 s. The fourth had dropped out before, and never did.

**What it says.** The machines mostly waited, so the fault was in how they coordinate:

- The cap stood at 80,000 units, where the load needs about 190,000. It added a round's time to execution's, although a round that waits for its pace needs no core.
- The median pace was 440 Mbit/s, so a third of the rounds took over 300 ms.
- Refused players moved 1.5 million times in 135 s, and opened 10,000 connections a second.

## The second table: 2b0eb7c5

[This build](../bench/results/full-record/2027-01-10-2b0eb7c5.json) has the mended gauge and cap, [flat steps in execution](barriers.md), lean updates, and the rules as a module. **It certified 105,200 a second, and only 14,000 in time. Nine ticks of the run were late.**

| An action, ms | Typical | Slowest 1% |
| --- | ---: | ---: |
| Until its tick's boundary | 1,900 | 10,720 |
| From there until it is verified | 1,050 | 2,580 |
| **The wait** | 8,402 | never |

| Step | Floor | Half | 90% | Last | Computing | Sending | Disk | Waiting | Cores | Link out |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| The 600 ms before the boundary |  |  |  |  | 61% | 13% | 1% | 25% | 4.6 | 41% |
| The proposal arrives, with its batches | 100 | 174 (777) | 557 (2,129) | 1,651 (6,430) | 50% | 15% | 1% | 34% | 4.0 | 38% |
| Execution, beside the votes | 200 | 349 (998) | 1,245 (2,315) | 14,162 (23,226) | 94% | 2% | 0% | 4% | 6.6 | 38% |
| Two rounds of votes | 300 | 638 (2,121) | 884 (2,228) | 2,991 (15,981) | 64% | 12% | 1% | 23% | 4.8 | 42% |
| Previews match, and it signs | 300 | 726 (2,123) | 802 (2,203) | 982 (14,798) | 52% | 13% | 1% | 34% | 4.1 | 37% |
| The certificate | 400 | 900 (2,288) | 958 (2,317) | 1,054 (14,798) | 55% | 10% | 1% | 34% | 4.3 | 34% |
| The record is synced | 400 | 906 (2,304) | 1,318 (2,369) | 14,272 (23,233) | 77% | 8% | 2% | 13% | 5.4 | 39% |
| The round to players | 520 | 1,222 (2,596) | 1,454 (3,458) | 2,157 (4,253) | 65% | 22% | 0% | 12% | 4.7 | 60% |

| Witness | Last to hold | to execute | to deliver | Execution, ms | Streams | Its cores | The machine's | Stolen | Mbit/s out |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 2 | 33% | 14% | 32% | 140 | 4,164 | 3.11 | 4.78 | 0.63 | 306 |
| 51 | 73% | 67% | 65% | 194 | 3,790 | 3.15 | 4.30 | 2.18 | 356 |
| 47 | 6% | 91% | 3% | 130 | 145 | 3.38 | 4.20 | 2.34 | 73 |
| 52 | 52% | 67% | 24% | 170 | 3,758 | 3.40 | 5.17 | 0.16 | 239 |
| 28 | 42% | 26% | 33% | 176 | 5,406 | 3.54 | 5.43 | 0.34 | 346 |
| 30 | 8% | 98% | 12% | 204 | 560 | 4.15 | 5.32 | 1.33 | 73 |
| The middle one | 6% | 3% | 8% | 209 | 3,597 | 2.87 | 4.49 | 0.41 | 214 |

The cap now erred the other way. It stood at 180,000 to 208,000 units while ticks took 900 ms, since neither execution, nor the round, nor the cores were at their limit. The votes were late, 26 witnesses fell behind at some time, and 28 leaders were replaced.
The last ones were no longer only those with starved hosts: 52 and 28 lost hardly any time. Their machines were busier than the middle one, and we did not trace why. The median witness had up to 15 MB queued for its peers.
From 32 to 40 s the world served 88,000 to 119,000 a second in time, until the cap had risen from 139,000 to 180,000 units. That gave the cap its fourth limit.

## The third table: 2295996e

[The same with that limit](../bench/results/full-record/2027-01-10-2295996e.json), on busier hosts. **It certified 79,500 a second, and 44,900 in time. Five ticks were late,** the worst by 4.2 s, all from 5 to 8 s after 250,000 players began to act at once. No later one was.

| An action, ms | Typical | Slowest 1% |
| --- | ---: | ---: |
| Until its tick's boundary | 1,150 | 8,400 |
| From there until it is verified | 660 | 1,780 |
| **The wait** | never | never |

| Step | Floor | Half | 90% | Last | Computing | Sending | Disk | Waiting | Cores | Link out |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| The 600 ms before the boundary |  |  |  |  | 49% | 9% | 2% | 39% | 4.0 | 25% |
| The proposal arrives, with its batches | 100 | 120 (211) | 206 (996) | 1,178 (3,397) | 35% | 20% | 1% | 43% | 3.3 | 39% |
| Execution, beside the votes | 200 | 246 (372) | 676 (1,305) | 15,300 (27,927) | 87% | 1% | 1% | 11% | 5.9 | 20% |
| Two rounds of votes | 300 | 405 (575) | 528 (1,154) | 1,920 (7,376) | 61% | 5% | 1% | 33% | 4.6 | 20% |
| Previews match, and it signs | 300 | 423 (809) | 458 (929) | 672 (1,119) | 47% | 4% | 3% | 46% | 3.8 | 15% |
| The certificate | 400 | 554 (977) | 564 (997) | 692 (1,128) | 40% | 3% | 4% | 53% | 3.5 | 11% |
| The record is synced | 400 | 556 (982) | 750 (1,340) | 15,358 (28,004) | 53% | 9% | 9% | 28% | 4.1 | 29% |
| The round to players | 520 | 704 (1,138) | 1,067 (1,516) | 1,792 (3,075) | 51% | 28% | 1% | 20% | 4.1 | 61% |

| Witness | Last to hold | to execute | to deliver | Execution, ms | Streams | Its cores | The machine's | Stolen | Mbit/s out |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 51 | 45% | 38% | 45% | 168 | 4,276 | 2.98 | 4.03 | 1.91 | 254 |
| 11 | 65% | 56% | 80% | 188 | 3,778 | 3.14 | 4.03 | 2.49 | 204 |
| 3 | 65% | 59% | 67% | 238 | 3,018 | 3.44 | 4.46 | 2.11 | 190 |
| 27 | 9% | 8% | 65% | 206 | 4,287 | 3.47 | 4.75 | 1.58 | 236 |
| 15 | 0% | 100% | 0% | 224 |  | 3.49 | 4.05 | 2.88 | 30 |
| The middle one | 3% | 0% | 2% | 138 | 5,402 | 2.69 | 4.00 | 1.15 | 270 |

The typical tick is back at 556 ms, and the last ones are again those whose hosts took 1.6 to 2.9 cores. The mean witness used 2.72. After the first seconds the cap was at its floor of 52,000 units, and needed until 60 s to reach 119,000.
Over the run, 23 witnesses fell behind at some time. Three of the four that were killed signed again after 15 to 22 s, and one never did.
That limit was mended twice afterwards, and not run at full size again. It no longer counts a machine's own long execution, nor ticks that catch up after a pause: a pause of 2 s had cut the cap by over a quarter for 10 s, which one seed of 300 showed.

## The fourth table: 949ca1ff

[This build](../bench/results/full-record/2027-01-10-949ca1ff.json) adds [windows that return](falling-behind.md), [clients that know a full world](full-world.md), and counters. It was compiled incrementally, which may cost a few per cent.
**It certified 94,500 a second, and 80,100 in time. Eleven ticks were late,** all as 250,000 players logged in and began to act at once. The worst took 3.4 s.

| An action, ms | Typical | Slowest 1% |
| --- | ---: | ---: |
| Until its tick's boundary | 890 | 9,440 |
| From there until it is verified | 670 | 1,480 |
| **The wait** | never | never |

| Step | Half | 90% | Last | Computing | Sending | Disk | Waiting | Cores | Link out |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| The 600 ms before the boundary |  |  |  | 51% | 10% | 3% | 37% | 4.1 | 22% |
| The proposal arrives, with its batches | 140 (429) | 205 (781) | 734 (4,646) | 35% | 20% | 2% | 44% | 3.3 | 36% |
| Execution, beside the votes | 298 (610) | 520 (1,051) | 4,772 (9,576) | 89% | 1% | 1% | 9% | 6.0 | 19% |
| Two rounds of votes | 437 (761) | 516 (1,030) | 1,412 (5,393) | 65% | 4% | 2% | 30% | 4.8 | 17% |
| Previews match, and it signs | 457 (823) | 498 (929) | 672 (5,480) | 48% | 2% | 4% | 46% | 3.9 | 9% |
| The certificate | 584 (957) | 590 (991) | 691 (5,481) | 41% | 3% | 4% | 52% | 3.5 | 8% |
| The record is synced | 586 (965) | 647 (1,294) | 4,858 (9,580) | 50% | 9% | 11% | 30% | 4.0 | 24% |
| The round to players | 706 (1,129) | 927 (1,401) | 1,442 (3,978) | 52% | 32% | 1% | 15% | 4.2 | 66% |

| Witness | Last to hold | to execute | to deliver | Execution, ms | Streams | Its cores | The machine's | Stolen | Mbit/s out |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 2 | 35% | 59% | 38% | 187 | 2,123 | 2.81 | 3.55 | 2.28 | 146 |
| 59 | 32% | 44% | 23% | 177 | 510 | 2.90 | 3.46 | 2.83 | 110 |
| 20 | 45% | 30% | 39% | 226 | 2,504 | 3.34 | 4.16 | 2.44 | 188 |
| 32 | 30% | 29% | 74% | 212 | 3,414 | 3.39 | 4.38 | 1.90 | 207 |
| 39 | 14% | 9% | 73% | 192 | 4,647 | 3.44 | 4.77 | 1.07 | 246 |
| 7 | 21% | 14% | 79% | 204 | 4,435 | 3.52 | 4.85 | 1.21 | 241 |
| 48 | 35% | 20% | 9% | 182 | 3,836 | 3.63 | 5.03 | 0.84 | 234 |
| 41 | 39% | 79% | 17% | 335 | 3,385 | 3.75 | 4.28 | 2.62 | 83 |
| Least processor time | 2% | 0% | 0% | 91 | 5,238 | 2.38 | 3.67 | 0.22 | 258 |
| The middle one | 20% | 14% | 9% | 162 | 5,026 | 2.88 | 3.82 | 2.09 | 261 |

The mean witness used 2.95 cores.

Of what was certified, 85% was in time, where it had been 13 to 68%. Players opened 2,200 connections a second, and moved 937,000 times over the run. After the first 28 s, one to five witnesses were over three ticks behind at a time.
Three of the four that were killed signed again after 15 to 25 s. The fourth's host took 4 of its 8 cores, and its download never drew level.

## On 16 machines

70,000 bots on 20 machines, and 0.3% of the witnesses' packets lost. The figures are the share of actions that were verified within 2 s. Each row is one run, and none had a late tick. Rows with the same letter had the same machines.

| Build | Machines | 75,000 a second | 120,000 or 130,000 | 160,000 | 190,000 | 75,000 again |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 6df7ebea, earlier | | 99.8% | 99.9% | 93.5% | 3.9% | 98.1% |
| [85c30fe4](../bench/results/share-steps/2027-01-10-85c30fe4.json) | A | 99.7% | 89.0% | 54.7% | 25.4% | 62.6% |
| The mended gauge, and a first form of the new cap | B | 99.4% | 95.2% | | 46.5% | 95.1% |
| The same with no cap by time at all | B | 99.4% | 85.1% | | 34.6% | 88.1% |
| 0f094403, with native rules | C | 54.4% | 30.0% | | 29.6% | 88.9% |
| 0f094403, with the module | C | 99.9% | 68.2% | | 15.0% | 47.5% |
| 2876445f, which waits longer for late batches | D | 99.9% | 83.0% | | 26.7% | 90.1% |
| The same without that | D | 85.5% | 73.5% | | 37.8% | 96.0% |

From B on the steps were shorter, with no pause before the last. So **the rules against overload had made the world worse at scale,** and no trial on one machine had shown it. In A, seven of 16 hosts took 2 to 4 cores.
In C and D the cap took stolen time for busy time, and foretold too low a limit from the first light load. That was mended in 2b0eb7c5.

In B the machines were busy: at 190,000 they computed for 52 to 81% of each step. The mean witness had 3.5 cores and its machine 4.9, beside 1.3 that its host took.
Execution took 194 ms on the middle machine for 81,000 actions. In C, with flat steps, it took 90 ms for 55,000.

## What failed

- **Waiting longer for late batches** (2876445f). A witness that was about to fall behind received 150 to 195 Mbit/s, where its lanes had 60. We inferred that it asks for batches which are on their way.
  That commit waits half as long again as most lanes' owners have lately needed, which a third of cheats cannot move. In D the slow witnesses still received 160 to 200 Mbit/s, and three fell behind where two did without it. [Later counts](falling-behind.md) found both copies and history, but the cause in closed windows.
- **Shrinking a link's window only after two congested rounds.** On pretend packets, stalls alone leave the windows open. If a stall also overflows a buffer of 400 packets, the slowest tenth of the batches take 4 s with either rule, and two tests of congestion failed with the new one. It was not kept.
- **Asking a late witness's players to move** was not built. A witness is either within 50 ms of the others or over 450 ms behind, and it knows which: it has the certificate before it has compared any previews.
  But its players already leave within about 10 s, and advice with any patience would save half of that.

## What stands in the way

1. **The cap saws between 80,000 and 135,000 units,** where the load needs 190,000. Above that range, execution on the quorum's slowest hosts takes 300 ms and the votes are late. Each time it falls by a third, and needs 20 s to come back.
2. **The processor.** The mean witness has 2.95 cores at 94,500 actions a second, which is what the target allows for twice that.
3. **The start.** 250,000 logins at once queue on every uplink for seconds. Ticks are late, and the world serves little for 28 s.
4. **These machines.** Paces settle near 600 Mbit/s where the hosts are quiet, so we infer that the tunnel carries no more. The load needs about 400. A witness whose host takes over 3 cores cannot keep up at all.
