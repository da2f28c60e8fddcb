# Where the time goes

**Finding.** At full size the world served 27% of 200,000 actions a second in time, on machines that were half idle. Most actions waited at a door, since the witnesses had lowered their own cap to two fifths of the load.
**Decisions.** [The uplink's gauge](uplink.md#a-busy-host) no longer takes a busy host for a slow link, and [the cap](one-controller.md) no longer adds up times that overlap.

## The question for many machines

One machine carries one witness's share of the record, but its 63 peers are phantoms that all vote at the same moment. It cannot show which of 64 unequal machines a quorum waits for, or what 250,000 players do to their links.
`share-steps` on 16 witnesses asks whether the world still gives way between 160,000 and 190,000 actions a second. `full-record` on 64 asks where each tick's time goes at full size.
Each is asked again after a large change, on 16 machines first.

All machines were rented, virtual EPYCs with IFMA. Their traffic passes a tunnel that runs on their own cores, and takes 0.7 to 1.4 of them. **Their hosts took away up to 5 of a witness's 8 cores,** and 0.8 at the median.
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

## On 16 machines

70,000 bots on 20 machines, and 0.3% of the witnesses' packets lost. The figures are the share of actions that were verified within 2 s. Each row is one run, and only the last two had the same machines.

| Build | 75,000 a second | 120,000 or 130,000 | 160,000 | 190,000 | 75,000 again |
| --- | ---: | ---: | ---: | ---: | ---: |
| 6df7ebea, earlier | 99.8% | 99.9% | 93.5% | 3.9% | 98.1% |
| [85c30fe4](../bench/results/share-steps/2027-01-10-85c30fe4.json) | 99.7% | 89.0% | 54.7% | 25.4% | 62.6% |
| With the gauge and the cap mended | 99.4% | 95.2% | | 46.5% | 95.1% |
| The same with no cap by time at all | 99.4% | 85.1% | | 34.6% | 88.1% |

The last two rows had shorter steps, and no pause before the last. So **the rules against overload had made the world worse at scale,** and no trial on one machine had shown it. On the hosts of the second row, seven of 16 witnesses lost 2 to 4 cores.

With those mended, the machines are busy: at 190,000 they compute for 52 to 81% of each step. The mean witness has 3.5 cores and its machine 4.9, beside 1.3 that its host takes.
Execution takes 194 ms on the middle machine and about 280 on the one that completes a quorum, where 240 hide behind the votes. So each must have less to do.

## What was not built

**Asking a late witness's players to move.** A witness is either within 50 ms of the others or over 450 ms behind, and it knows which: it has the certificate before it has compared any previews.
But its players already leave within about 10 s, and advice with any patience would save half of that. One witness of 64 that lags for 5 s in a phase of 40 is a fifth of the slowest 1%.
