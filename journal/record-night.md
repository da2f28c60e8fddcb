# The record night

**Finding. Every limit on the wait is missed, and no tick was late.** With 250,000 players and 120,000 spectators, the world certified up to 187,000 actions a second, and served 150,000 in time.
It kept ticking through the loss of 16 witnesses beside five cheats. No tick was lost or forked, and no client was shown anything false. **But 61,932 actions had no proved fate when the run ended,** which breaks a promise.

## The run

[`full-night` at 1172d1e4](../bench/results/full-night/2027-01-10-1172d1e4.json), once: 64 witnesses of 8 cores, 64 relays of 4, and 106 machines of 4 for the bots, with links of 1 Gbit/s. The program was built with the tests' features.
It was rehearsed on one machine with 8 witnesses and 400 players, and then on 35 machines, [where relays collapsed](relay-uplink.md) until they were mended.

**What was missing.** The lab added the regions' delay and loss itself. Lines had their round trips, but no loss and no limit of 1 Mbit/s. The report does not tell regions apart. No history was replayed.

| Phase | Offered | Certified | In time | On lines of 30, 80 and 180 ms | Wait p50 | Wait p99: limit | Spectators' p99, limit 2,000 | Slowest tick |
| --- | ---: | ---: | ---: | --- | ---: | --- | ---: | ---: |
| 150,000 online, not measured | 115,000 | 115,000 | 98.4% | 98.5, 98.3, 97.6 | 1,157 | 2,165 | 1,740 | 482 |
| 100,000 log in | 190,000 | 187,100 | 79.0% | 79.9, 77.8, 72.2 | 1,608 | **never**: 2,000 | **2,670** | 634 |
| The peak, with hostile players | 190,000 | 170,300 | 74.1% | 74.7, 73.3, 70.3 | 1,602 | **never**: 1,500 | **5,310** | 634 |
| 16 lose power, 5 cheat | 190,000 | 148,500 | 41.1% | 42.6, 38.9, 31.9 | 2,189 | **never**: 3,000 | **5,072** | 1,187 |
| They return | 190,000 | 159,700 | 59.7% | 60.9, 57.9, 51.6 | 1,832 | **never**: 2,000 | **9,600** | 803 |

Times are in ms. Of the 16, eight signed again within their 40 s, and **eight after 41 to 91 s.** Players moved 893,000 times. The busiest relay used 0.98 cores, 1.1 GB and 589 Mbit/s.

**The missing fates.** The ten that the report names were applied in ticks 203 to 221, just after the loss of power. Their players had not learnt that 130 s later. In the run, bots skipped ticks 8,866 times after an overload.
We infer that these were searching such gaps for their receipts, which a relay asks of its witness's history, tick by tick. That was not traced.

## Where the time went at the peak

[The terms](where-the-time-goes.md#the-first-table-5a2e0714) are those of the earlier tables. Regions are nearer than 200 ms, so the floors are lower.

| An action, ms | Typical | Slowest 1% |
| --- | ---: | ---: |
| Until its tick's boundary | 810 | 6,240 |
| From there until it is verified | 690 | 5,120 |
| **The wait** | 1,602 | never |

| Step | Half | 90% | Last | Computing | Sending | Disk | Waiting | Cores | Link out |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| The 600 ms before the boundary |  |  |  | 54% | 6% | 2% | 38% | 4.2 | 21% |
| The proposal arrives, with its batches | 55 (334) | 130 (402) | 998 (38,183) | 20% | 8% | 2% | 70% | 2.5 | 16% |
| Execution, beside the votes | 200 (438) | 326 (665) | 73,752 (85,622) | 91% | 1% | 0% | 7% | 6.5 | 16% |
| Two rounds of votes | 265 (559) | 341 (618) | 1,563 (65,945) | 68% | 3% | 1% | 29% | 5.2 | 16% |
| Previews match, and it signs | 312 (560) | 337 (598) | 500 (792) | 45% | 8% | 2% | 45% | 3.7 | 23% |
| The certificate | 406 (640) | 452 (680) | 516 (800) | 47% | 6% | 2% | 45% | 3.7 | 22% |
| The record is synced | 418 (646) | 485 (743) | 73,768 (85,639) | 77% | 2% | 3% | 18% | 5.3 | 19% |
| The round to players | 424 (649) | 481 (694) | 1,515 (3,282) | 82% | 2% | 2% | 14% | 5.6 | 24% |

| Witness | Last to hold | to execute | to deliver | Execution, ms | Streams | Its cores | The machine's | Stolen | Mbit/s out |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 32 | 6% | 100% | 0% | 226 |  | 2.77 | 4.23 | 1.67 | 58 |
| 60 | 76% | 45% | 62% | 158 | 1 | 3.64 | 4.46 | 1.10 | 150 |
| 62 | 92% | 64% | 61% | 286 | 1 | 3.83 | 4.44 | 1.72 | 102 |
| 55 | 82% | 91% | 92% | 362 | 1 | 4.08 | 4.65 | 2.52 | 165 |
| 59 | 35% | 64% | 71% | 228 | 1 | 4.35 | 5.24 | 1.29 | 154 |
| Least processor time | 0% | 0% | 0% |  |  | 2.63 | 2.96 | 3.91 | 34 |
| The middle one | 6% | 2% | 0% | 132 | 1 | 3.36 | 4.20 | 0.45 | 182 |

The mean witness used 3.41 cores.

**What it says.** Behind relays, these machines certify nearly twice what they did in `full-record`. The two runs also differ in their distances and their hosts, so that is no measure of the relays alone.
Ticks are quick, and the time is lost around them: the slowest 1% wait 6 s at a door, and 5 s for their update. One witness was over a minute behind throughout the peak.
