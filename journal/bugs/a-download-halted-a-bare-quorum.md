# A slow download halted a bare quorum for a minute

**Open, and not traced.** Nothing was lost. Found by [a run on 64 machines](../a-third-dead.md), at 337477a5.

**How it showed.** A host took 69% of one witness's cores. At tick 18 that witness began to download the state of tick 38. Then 21 others died, and the world needed its signature. It signed again 87 s after the download had begun, and the world stood still for 65 s.

| Seconds | MB fetched | MB left | |
| ---: | ---: | ---: | --- |
| 20 | 79 | 18 | no block is left |
| 25 | 87 | 8 | the world has just halted, at tick 71 |
| 55 | 107 | 0 | |
| 60 | 117 | 416 | a second round begins, for tick 71 |
| 80 | 261 | 0 | done |

The witness used only 0.6 cores meanwhile, and went on voting in the ordering.

**Three questions.** Why did the last 18 MB take 35 s? Why did it fetch a second state, where 33 ticks were left to execute? And was a download right at all, for a gap of 20 ticks?
[The earlier fixes](downloads-stalled-on-full-cores.md) were in this program.

**No test.** The simulator's `stolen_cores`, beside a dead third and a state of some hundred megabytes, is the place to try.
