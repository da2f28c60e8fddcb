# Replaying what was missed

**Decision.** A witness that is behind still executes and hashes every tick, and compares each with its certificate. Of a fetched record it checks only the
certificate and the inputs, since executing checks the outcomes. It reads each tick's pages while earlier ticks execute, and [fetches](fetcher.md) 32 ticks ahead.
**Reason.** Executing alone runs at seven times the world's pace on 4 cores. What held a whole witness to two or three was work around it, done twice or in turn.
Hashing less often would save more, but costs the rule that each tick is compared, and a second way to execute.

**Problem.** At full size a witness caught up after a long pause at two to three times the world's pace. The aim is five: 120 ms for a tick of 18,000 actions.
[`bench/state.md`](../bench/state.md) already had 7.1 times for the state alone, on such machines with 20 GB.

## Where the time went

Five real witnesses with 2 GB and 30,000 actions a second, on one shared machine of 32 cores. One was paused for 50 s, held to 4 cores that others could also use, and profiled for its first 10 s awake.
At `f1e431d` it used 19.5 s of processor for 56 ticks.

| For each replayed tick | ms |
| --- | --- |
| executing | 160 |
| freeing old states | 37 |
| first touches of fresh memory, outside execution | 30 |
| the signatures of the live lanes | 30 |
| all else: decrypting, decoding and checking the record, writing history, the archive | about 90 |

Reading the code showed the rest:

- The receipts' tree was built twice, once to check the record and once by executing. The certificate was verified twice, and the inputs were copied.
- Nobody read a replayed tick's pages ahead. Meanwhile the pages of the *live* batches were read, a minute early and from the wrong world. With 2 GB in the cache that
  costs little. With 20 GB, the reading of a tick's pages takes 27 to 31 ms.
- In the model of new TCP connections the fetch itself stopped at 5.8 times the pace.

Two suspects were innocent. Players' signatures were never checked again, since the certificate covers them, and history already shared one sync among the ticks that wait.

## Options

| Option | Figure | Verdict |
| --- | --- | --- |
| **Check only the inputs, read pages ahead, copy nothing** (`3746866`) | 18.9 s of processor for 85 ticks: 222 ms a tick in place of 348. Part of that is the live load being spread over more ticks. | built |
| Download the difference of the states from 50 ticks behind, in place of 400 | One run, at a load average of 59: the download took 9 s, and the witness signed after 17.6 s. It also left a hole of 82 ticks in history, for which it can prove no fates until that is filled. | not taken. The download runs on one thread; on more it might win. |
| Do not check the live lanes while far behind | They take 4% of 4 cores at the peak. | not built. Ordering would have to stop asking for the batches that it drops, and to start again in time. |
| Hash once for several ticks | By estimate, 40% of execution. | not built. Guesses would have to see uncommitted ticks, and a divergence would have to be searched for. |

## Results

| Commit | Load average | Signing again after | Pace |
| --- | --- | --- | --- |
| `f1e431d` | 28 | 16 s | about 4, from its log |
| `3746866` | 42 | 11.6 s | 5.3 |
| the new fetcher, just before `538d6cd` | 100 | 8.6 s | 6.8, but the starved world had stalled, so some of its ticks were light |
| the same, with the new scenes | 71 | 22.5 s | 3.2. It got 1.2 of its 4 cores, and a fifth of that went to players who kept connecting. |
| `4274af5` | 110 | 15.5 s | 4.2, on 1.4 of its 4 cores |

**These wall times show only that the machine was busy**, which in the last three runs also made ticks late. A run with ticks offered four times the peak's load starved in the same way: the witness had replayed its 64 ticks after 14 s, but the ticks were not shown to be full.
The figures that count are those of [`mid-catch-up`](../bench/workloads/mid-catch-up.toml) and [`mid-catch-up-full`](../bench/workloads/mid-catch-up-full.toml) on machines of their own.
There the pace was **6.8** at the peak (2dc4b68) and **3.7** on full ticks (de30169), in one run each. The witness signed again after 10.3 and 22.6 s.

A witness has 10 s to sign again after a wake, however long it slept. After a minute that needs seven times the pace, so five does not meet it.
