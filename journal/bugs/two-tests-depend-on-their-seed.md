# The tests of a rush and of a slow leader failed with some seeds

**Fixed.** Both tests are unchanged, and their limits hold widely with every seed that was tried. Players still [wait long after the rush](#what-remains).

**Who found it.** The whole suite, at 42e54d55. Every change to a witness changes each seed's course, so any change could make either test fail, or pass again. All figures are simulated.

## The rush

`machines_that_cannot_bear_the_least_cap_are_on_time_again_after_a_rush`, in `crates/lab/tests/overload.rs`, met a tick of 2,000 ms.
It failed with none of 10 seeds at d66bea8a, with one of 10 at 42e54d55, and with none of 12 at 2076f081. So few seeds show no regression, and rule none out.

**Cause,** inferred from the code and the trials. Checks and execution together bear about 185 actions a tick, and the least cap is 240. Doors held back only while the cap was exactly at its least and a certificate was late, which is seconds after the queue began.
They aimed at all that execution alone bears, and opened again as soon as holding back had worked.
The rush also outlasts its end: players still send its actions again in the seconds that the test judges, and most are over 10 ticks behind.

**Fix.** After a late certificate, a door aims at three fifths of what its machine bears. If that is under the least cap, it does not wait for the cap to fall. It holds back for as long as it stays full.

| | Seeds | Slowest judged tick, ms | Slowest tick, ms | Late ticks in all runs | Actions certified in a run |
| --- | --- | --- | --- | --- | --- |
| Before | 1 to 10 | 1,614 | 2,630 | 25 | 5,923 |
| A draft of the fix, chosen on the first five | 1 to 10 | 1,007 | 1,714 | 0 | 5,285 |
| The fix | 11 to 25 | 989 | 1,547 | 0 | 5,254 |
| Beside two cheats that stuff their lanes, before | 1 to 5 | 1,199 | 2,474 | 10 | 5,440 |
| The same with the fix | 1 to 5 | 961 | 1,525 | 0 | 4,944 |

**Cost.** Such machines certify 11% fewer actions in an overload. Cheats can take what their doors give up, within the cap.

**Tests.** `on_such_machines_ticks_are_on_time_while_the_rush_lasts`, and `only_a_weak_machines_door_holds_back_before_the_cap_has_fallen` in `lanes/shares.rs`.

**What else was tried,** with the seeds 1 to 12, on 2076f081:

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
That limit was missed with 2 of 48 seeds at d66bea8a, 5 of 48 at 42e54d55, and 4 of 36 at 2076f081.

**Cause.** It is no late resignation. At 42e54d55 nobody resigns in any of the 48 runs, and at d66bea8a in three, so the test seldom shows what its name says. With seed 1 the slow witness misses its first proposal and is replaced before any player acts.
In the five failing runs no tick takes over 428 ms and the median wait is as usual, but some players get ticks after 1.8 to 2.9 s. In three traced runs those were the slow witness's own, who left it only after some seconds.
A witness counted as ready while it was up to 2 s behind, which leaves too little of the 2.6 s that a player may wait.

**Fix.** Every witness whose checks are slow now compares them with its peers', as only the leader did. For 16 rounds after most were much quicker, it is not ready for players once it is 600 ms behind. In a general overload most are not quicker, so the 2 s stay.
With the seeds 1 to 70, the longest wait from 3 s on is 1,780 ms, and the next 1,250. Before, 3 of the first 20 missed the limit.

**Cost.** Such a witness sends its players away sooner, and one with slow checks sends a ping in each round.

**Test.** `the_players_of_such_a_leader_are_served_elsewhere_with_any_seed`.

**What else was tried.**

| Change, on 2076f081 | Seeds of 36 with a wait over 2.6 s from 3 s on |
| --- | --- |
| None | 4 |
| History's drafts are made side by side, and none ahead for a tick that has its certificate | 3 |
| Drafts of up to 256 actions are made without a thread | 2, but at least 8 then miss the later limit of 1.3 s |
| A witness is not ready once it is 1 s behind | 2. Only 3 pass 1.5 s, where at least 12 did |

The last would also send players away in a general overload.

## What remains

The rush also overloads the simulated gateways, which stand for 130,000 players. In one traced run players fell up to 40 ticks behind while every tick was on time. They skip ticks, and their median wait after the rush was 5 to 57 s in six runs.
In about 2 runs of 25, and in most beside cheats, the run ends before some have learned their actions' fates. That was so in at least 3 of 10 before.
The simulator does not run a gateway's rounds, so there no stream trails and nobody is sent away. [On real processes](rush-on-few-cores.md) every action got its fate.

Since [one scheduler](../one-scheduler.md), the simulator runs the rounds, and `on_such_machines_players_have_caught_up_ten_seconds_after_the_rush` in `crates/lab/tests/overload.rs` passes.
In three seeds the wait was normal 6 s, 8 s and over 10 s after the rush. During it, only 1 to 4% of the actions were in time.
