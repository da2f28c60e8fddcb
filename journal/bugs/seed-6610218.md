# Seed 6610218: a killed witness signs again after over 10 s

**Fixed in the lab.** 10 s are allowed. It was the one failure among 377 fresh seeds of up to ten witnesses, at `273f7551`.

**Cause.** The world needed no reopening: its ordering had resumed when the lab's operators stopped. They counted a dead witness twice, as gone and as lost, and so took the halt for hopeless. `hollowmere status` counts only those that are connected.

**A wrong guess.** We first took the reopening for needed, and made it quicker by asking for notices four times a second. That gave 10.06 s.

**Fix.** The lab's operators count as `status` does. The seed, its faults and its limits are as they were.

**Test.** `a_dead_witness_that_had_lost_its_log_brings_no_needless_reopening` in `crates/lab/tests/known_issues.rs`.
