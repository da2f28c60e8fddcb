# A third dead, at full size

**The limit is met in one run of four, and missed on hosts that take over half of a survivor's cores.** In one run a survivor was downloading the state when the others died, and the world stood still for 65 s.

## The questions

1. The engine no longer waits for its disk. On 64 rented machines, what still makes ticks late, refuses actions or opens connections when 21 die, and when they return? Only real hosts steal cores, and one machine cannot carry 30,000 actions a second for 64 witnesses.
2. With the fixes that follow from that, does `full-third-dead` meet its limits twice, and do the dead return without a late tick?
3. Do relays on machines of their own now recover after all have stalled? [One machine could not show that.](a-late-relay.md) [They do not.](bugs/relays-do-not-recover-from-a-storm.md#after-the-fix)

## Every run

Each had 64 witnesses and 12 bots' machines of 4 cores, round trips of 200 ms, 0.3% of packets lost, and 40,000 players who send 30,000 actions a second. 21 witnesses die at 32 s, the leader among them. No history was replayed.
The limits are no late tick, 99% in time and no refusal from 5 s after the deaths, and 20,000 connections in a second. Release 0.2.0 had 23 late ticks, and 8% in time.

| | [119c0249](../bench/results/full-third-returns/2027-01-10-119c0249-excerpt.json) | [01ed991a](../bench/results/full-third-dead/2027-01-10-01ed991a-excerpt.json) | [337477a5](../bench/results/full-third-dead/2027-01-10-337477a5-excerpt.json) | [337477a5](../bench/results/full-third-returns/2027-01-10-337477a5-excerpt.json) |
| --- | ---: | ---: | ---: | ---: |
| The dead return | yes | no | no | yes |
| Late ticks | 0 | 0 | **110** | **1** |
| Slowest tick, ms | 1,433 | 1,232 | **65,064** | **2,044** |
| In time: calm | 100% | 100% | 99.7% | 100% |
| As they die | 94.2% | 98.5% | 32.4% | 46.4% |
| From 5 s later | **96.5%** | 99.8% | **0%** | **74.7%** |
| As they return | 100% | | | 82.8% |
| Refusals from 5 s later | **some** | none | **some** | **some** |
| Most connections in a second, after the deaths | 11,322 | 16,491 | **33,876** | **28,477** |
| Returned after over 15 s | 3 of 21 | | | 5 of 21 |
| Cores that hosts took from survivors: median, most | 0.06, 1.96 | 0.06, 1.30 | 0.22, 2.75 | 0.15, 2.49 |
| Syncs, ms: median, slowest | 1, 56 | 2, 154 | not known | 2, 216 |

The four runs took 93 core-hours. The last two shared their machines, except that we replaced the one that had caused the halt.

## Why the last were last

- **First run.** The slowest survivor needed 500 to 660 ms to execute a tick, where others needed 50. That tripped the brake everywhere, [and three rules multiplied](bugs/idle-doors-refused-beside-a-dead-third.md). Its votes were only 25 ms late at the median.
- **Third run.** A host took 2.75 of one witness's 4 cores. It fell 20 ticks behind in the logins, and began a download 20 s before the deaths. So only 42 could sign until [that ended, after 80 s](bugs/a-download-halted-a-bare-quorum.md).
- **Fourth run.** Hosts took 1.8 to 2.5 cores from five survivors, and those cast the last vote in nearly every step. Their votes were 30 to 70 ms late at the median. A tick took 1,050 ms at the median, against 430 in calm.

**Not told apart:** the last two runs had worse hosts, and also a later program, with [a new brake](one-queue.md) that has since been undone. That let more work in, which [made ticks slower beside stolen cores](bugs/stolen-cores-in-a-bare-quorum.md) on one machine. So a regression is possible. Both programs on the same machines would show it. The present brake is that of the second run.

## What stands in the way

A bare quorum waits for its slowest member in every step, and among 43 rented machines some have lost half of their cores. A tick that is over 1.95 s late then [brings a connection from most players](bugs/late-ticks-bring-connections.md#what-remains), which costs those same machines more.
