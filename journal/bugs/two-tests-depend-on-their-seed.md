# The tests of a rush and of a slow leader fail with some seeds

**Open.** No answer is wrong and nothing is lost. No change below was kept, and both tests are as they were.

**Who found it.** The whole suite, at 42e54d55. Every change to a witness changes each seed's course, so any change can make either test fail, or pass again. All figures are simulated.

## The rush

`machines_that_cannot_bear_the_least_cap_are_on_time_again_after_a_rush`, in `crates/lab/tests/overload.rs`, met a tick of 2,000 ms.
It fails with none of 10 seeds at d66bea8a, with one of 10 at 42e54d55, and with none of 12 at 2076f081. So few seeds show no regression, and rule none out.

**Cause,** inferred from the code and the trials. Checks and execution together bear about 185 actions a tick, and the least cap is 240. Doors hold back only while the cap is exactly at its least and a certificate was late, which is seconds after the queue began.
The rush also outlasts its end: players still send its actions again in the seconds that the test judges, and most are over 10 ticks behind.

Seeds 1 to 12, on 2076f081:

| Change | Slowest judged tick: median; worst, ms | Late ticks in all runs | Actions certified in a run |
| --- | --- | --- | --- |
| None | 1,185; 1,614 | 26 | 5,963 |
| A: late doors aim at two thirds of what is borne, and count their lane's backlog | 1,269; 1,973 | 40 | 5,840 |
| The same at nine tenths, and at their floor while a certificate is late | 1,173; 1,847 | 37 | 5,841 |
| B: the brake goes by the slowest of the last four ticks too | 1,402; 2,144 | 26 | 5,881 |
| A, and B with eight ticks | 1,210; 2,177 | 32 | 5,331 |
| C: late doors hold back at any cap | 1,112; 1,572 | 17 | 5,939 |
| A, B and C | 1,336; 1,783 | 0 | 5,452 |
| A at a half, B with eight ticks, C, and a door's floor halved | 1,191; **1,399** | 0 | 4,541 |

Only the last gives a wide margin: no tick of any run took over 1,491 ms, and the median wait after the rush fell from 38 s to 18 s. But it certifies a quarter fewer actions, and was chosen on these same seeds.
Above the least cap, cheats can also take the share that honest doors give up. It was not run beside cheats, or with any other workload.

## The slow leader

`a_leader_whose_checks_are_slow_resigns_and_the_wait_is_as_usual_again`, in `crates/lab/tests/work.rs`, met a wait of 2,660 ms at 3 s.
That limit is missed with 2 of 48 seeds at d66bea8a, 5 of 48 at 42e54d55, and 4 of 36 at 2076f081.

**Cause.** It is no late resignation. At 42e54d55 nobody resigns in any of the 48 runs, and at d66bea8a in three, so the test seldom shows what its name says. With seed 1 the slow witness misses its first proposal and is replaced before any player acts.
In the five failing runs no tick takes over 428 ms and the median wait is as usual, but some players get ticks after 1.8 to 2.9 s. We infer that those are the slow witness's own, who leave it only after some seconds.
A witness counts as ready while it is up to 2 s behind, which leaves too little of the 2.6 s that a player may wait.

| Change, on 2076f081 | Seeds of 36 with a wait over 2.6 s from 3 s on |
| --- | --- |
| None | 4 |
| History's drafts are made side by side, and none ahead for a tick that has its certificate | 3 |
| Drafts of up to 256 actions are made without a thread | 2, but at least 8 then miss the later limit of 1.3 s |
| A witness is not ready once it is 1 s behind | 2. Only 3 pass 1.5 s, where at least 12 did |

The last is the best lead. It would also send players away in a general overload, where it was not run.
