# The record night again

**Finding. The target is missed, and the whole night collapsed at its relays.** Up to the peak, one run served about 95% of the actions within 2 s, where [the first night](record-night.md) served 74%. The next run lost nearly all players for good.
No tick was late in either, and the second's history replayed to the same hash. **But 10.5 million of its actions had no proved fate at the end.**
Two things that made the collapse likelier are fixed. [Its loop is not](bugs/relays-do-not-recover-from-a-storm.md), and the night has not run since.

## The questions for many machines

One machine cannot show whether the mended doors and brake let 190,000 actions a second through on unequal hosts, whether players leave a witness that trails, or what relays add with 250,000 players and 120,000 spectators.
[`night-peak`](../bench/workloads/night-peak.toml) is the night up to its peak, on as many machines. It runs first, with each leader's, lane's and relay's figures logged, to find what still stands in the way. `full-night` then runs once on the final program, and is replayed.

That run collapsed at the relays, and one machine did not repeat it. Two things differed from the first night: a filter on a relay's readings of its uplink, and more load let through.
[`night-eighth`](../bench/workloads/night-eighth.toml) is the smallest cluster whose real links have overflowed like that. It runs on the night's program, and then without the filter.

## Up to the peak

[One run at 2720df30](../bench/results/night-peak/2027-01-10-2720df30-excerpt.json), on 64 witnesses of 8 cores, 64 relays of 4 and 106 machines for bots. It cost 148 core-hours. The clocks were not set.
**The records of 12 of the bots' machines were lost,** because we gave the cluster back before all were fetched. The report has the other 94, so its own percentages are too low by their share. Those here are of what the 94 sent.

| | Before the logins | Logins | Peak |
| --- | ---: | ---: | ---: |
| Within 2 s | 99.1% | 95.9% | **94.6%** |
| The same in the first night | | 79% | 74% |
| Connections a second, from the 94 | 11,600 | 22,100 | 1,700 |

| An action at the peak, ms | Typical | Slowest 1% |
| --- | ---: | ---: |
| Until its tick's boundary | 670 | 3,040 |
| From there until it is verified | 550 | 1,120 |
| **The wait** | 1,246 | never |

The times are ms after the boundary, for the middle tick and in brackets for the worst. [The first table](where-the-time-goes.md) explains the columns and counts the limit.

| Step | Half | 90% | Last | Computing | Sending | Disk | Waiting | Cores | Link out |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| The 600 ms before the boundary |  |  |  | 62% | 5% | 1% | 31% | 4.7 | 19% |
| The proposal arrives, with its batches | 67 (86) | 133 (169) | 454 (1,298) | 22% | 7% | 1% | 69% | 2.5 | 13% |
| Execution, beside the votes | 219 (243) | 331 (375) | 918 (1,730) | 93% | 1% | 0% | 7% | 6.8 | 13% |
| Two rounds of votes | 272 (286) | 348 (376) | 918 (1,731) | 77% | 7% | 0% | 16% | 5.8 | 21% |
| Previews match, and it signs | 333 (375) | 356 (388) | 472 (860) | 55% | 10% | 1% | 35% | 4.2 | 29% |
| The certificate | 428 (454) | 469 (491) | 524 (876) | 59% | 5% | 3% | 34% | 4.4 | 20% |
| The record is synced | 434 (463) | 492 (526) | 1,101 (1,956) | 92% | 1% | 1% | 6% | 6.4 | 23% |
| The round to relays | 438 (466) | 495 (529) | 1,004 (1,657) | 91% | 2% | 1% | 5% | 6.2 | 35% |

**The mean witness used 3.86 cores,** where the aim is 3. The one that used least had 2.97. Of the six that were most often last, three are the farthest region's, and three executed in 222 to 358 ms where the middle one took 142. Their hosts took up to 2.3 cores.

**Where the 5% went.** Lanes that nothing held back had 99.4 to 99.7% in time. The rest was lost in the largest lanes, for two reasons, and both were changed after the run:

- The ticks' work was 87% of the cap of 208,000, while the cores were 60% busy. The advised cap now grows by 40,000 for each core beyond four, and is 264,000 for eight.
- A leader left out what exceeded 276 kB of a lane, although nearly all voters held it. [That limit](relays.md) is for a batch that only a bare quorum claims, so a batch now counts for less with each further holder. The load on a holder is the same. One voter may have to fetch 10.8 MB in place of 5.8, and no test models its downlink.

Neither change's gain is measured, since the next run collapsed. The test of a busy lane was not seen failing, but its row of 43 claimers is the old rule.
During the logins a tenth to a quarter of the relays fell up to 1.7 s behind, and recovered.

## The whole night

[One run](../bench/results/full-night/2027-01-10-4836e3c0-excerpt.json) with the code of 4836e3c0, on the same number of machines, for 243 core-hours. Five witnesses lost 2 to 4 cores to their hosts.

| | Before the logins | Logins | Peak | Failure | Return |
| --- | ---: | ---: | ---: | ---: | ---: |
| Within 2 s | 97.2% | **16.3%** | **0.3%** | **0.1%** | **0.8%** |
| Certified a second | 115,000 | 91,800 | 41,300 | 18,300 | 27,600 |
| Connections a second | 14,000 | 118,000 | 144,000 | 147,000 | 147,000 |

The witnesses certified all 444 ticks in time, and kept the cap of 264,000. `replay` on one of them took 57 s, and gave the last tick's hash. Three of the 16 that lost power, and one cheat, returned late.
Three promises to players were broken: 10,515,246 actions had no proved fate at the end, 26,388 cases of late fates, and 389 of skipped ticks.
We made no table of the witnesses' time from it, since they had a fifth of the load.

## What stands in the way

On the rented machines, `perf` gave these µs for an action at the peak:

| | Measured | Floor |
| --- | ---: | ---: |
| Execution | 6.0 | 2.2 |
| Signatures | 5.9 | 3.8 |
| Logs, history, ordering and the rest of the runtime | 3.8 | 1.0 |
| Links, the door and the relay's feed | 2.3 | 0.75 |
| **All** | **18** | **8** |

Three cores allow 15.8. The machines' tunnel took another 2.4, which is not the witness's.

- **Signatures** are a third, and the library is at its best. Sharing the checks among witnesses would weaken a promise. [Other build settings](release-profile.md#the-signature-library-alone) gain 3 to 6% of this part.
- **Execution** is mostly [the module's own code](turns.md) and [waiting for memory](after-the-turns.md).
- **The rest** is mostly the kernel's: [writes to sockets](gateway-wakings.md#what-stands-in-the-way) and [to the page cache](bytes-once.md).

Each of those entries has what its changes gained alone, and what failed.

## In turn with 0.2.0

**The aim of 0.7 of its processor time is missed: it is 0.96 in `box-record`, and 0.89 in `box-city`.** Each ran three times, by turns, on a rented AMD EPYC of 32 cores without IFMA, where signatures cost far more. The baseline is 50e60266 with [the phantoms' leader mended](doors-at-the-record.md#the-phantoms-leader).

| Run | `box-record`: µs an action | The wait's p50; p99 | `box-city`: µs an action | Within 2 s | `vcpu_wait_s` |
| --- | ---: | --- | ---: | ---: | ---: |
| 50e60266 | 30.84 | 1,145; 1,476 | 46.82 | 97.3% | 9.5 |
| 4836e3c0 | 30.23 | 1,141; 1,462 | 43.92 | 98.2% | 44.7 |
| 50e60266 | 30.50 | 1,140; 1,461 | 49.35 | 91.0% | 27.8 |
| 4836e3c0 | 29.18 | 1,128; 1,431 | 43.87 | 98.2% | 18.8 |
| 50e60266 | 30.66 | 1,126; 1,447 | 54.40 | 78.0% | 40.8 |
| 4836e3c0 | 29.41 | 1,140; 1,471 | 45.49 | 92.9% | 32.4 |

A `box-record` lasted 72 s, and the seeds were not kept. No tick was late, and every promise was kept. The baseline's last two runs of `box-city` lost more time to the host, so the first pair's 0.94 is the safer figure. No run of it met its limit on the wait.
The new program replayed the first `box-record` of each build, with 11.4 million actions, to the certified hashes.
