# T6: leaders that starved voters made ticks late

**Fixed.**

**How it showed.** A cheating leader with a third as accomplices made ticks of 2.2 to 2.7 s among 18 witnesses. The seed 770001705, whose cheats dawdle and flood, had one of 2,843 ms.

**Cause.** Cheats make a cut final that only a third of the witnesses hold, and leave the certificate to those who lack it. The holders served 5 MB a second, and a cut could hold 16 MB: see [starving](../starving.md#what-remains).

**Fix.** Peers serve four times as much, 58 MB/s in all. Voters refuse a cut whose heaviest third of the lanes exceeds an even part of the cap each, or 5 MB if that is more: 5.6 MB with 64 witnesses. Leaders keep within that.
Only votes follow the new rule, so a final cut from before it stays valid. The world of 18 now has no tick over 1.1 s.
The seed 770001705 still has one late tick. Its two cheats lead in a row at a round trip of 266 ms, and both terms fail, which is [T7](T7-spoiled-terms.md).

**Cost.** 21 greedy peers can draw 155 Mbit/s from a witness, in place of 39. A third of the lanes can no longer put more than a third of the cap's bytes into a cut, even if the others are idle or the cut closes two ticks.
The bound grows with the cap, while serving does not, so a cap far above the default brings the attack back.

**Attack.** A second reader played the same cheats among 4, 13 and 18 witnesses at the default cap, and among 13 at three times that: no tick was late. By reading, a leader's level is never below what voters demand, so the bound frames nobody and stops no lane, and [H12](H12-slow-readers.md)'s bound does not depend on the rate of serving.

**Tests.** `leaders_that_starve_their_voters_make_no_tick_late` in `crates/lab/tests/known_issues.rs`, and `the_heaviest_third_of_the_lanes_gets_no_more_into_a_cut_than_starved_voters_can_fetch` in `crates/ordering/src/cuts/tests.rs`.
