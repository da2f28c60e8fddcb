# T6: leaders that starve voters make ticks late

**Open.**

**How it showed.** A cheating leader with a third as accomplices made ticks of 2.2 to 2.7 s among 18 witnesses. The seed 770001705, whose cheats dawdle and flood, had one of 2,184 ms at 58e2bd5, which was not traced.

**Cause.** Cheats make a cut final that only a third of the witnesses hold, and leave the certificate to those who lack it. The holders' budget for serving is too small for that: see [starving](../starving.md#what-remains).

**What was tried.** Four times the budget kept these ticks under 1.5 s in a trial. The worst attack also needs voters to refuse a cut whose heaviest lanes exceed about 5 MB, which was not built. Neither is adopted yet.

**Tests.** `leaders_that_starve_their_voters_make_no_tick_late` in `crates/lab/tests/known_issues.rs` is expected to fail.
