# No random seed founded a world with the corrected counting

**Fixed,** in the lab. The product is unchanged. Found by a review of the tests.

**How it showed.** Every new world has [the corrected counting](../../docs/reference/counting.md), but only a few simulated stories had it.

**Cause.** Seeds kept the first counting, and with it their course.

**Fix.** The seed 10^15 + n is now the seed n in a newly founded world.

**What they found.** With up to seven witnesses, 59 of the usual seeds passed, and so did 16 that lose folders. But in 1000001000000101, 1000001000000102 and 1000001000000108 the world never shrank.
A removal now needs the consent of those who stay. A real node runs the task that gives it, and the simulator did not. It now does in a new world that changes its size, and those three pass.

**Cost.** 36 more seeds in the soak.

**What is left.** No seed changes from the first counting to the corrected one.

**Tests.** `seeds_of_every_kind_are_also_drawn_in_a_newly_founded_world` and `seeds_of_newly_founded_worlds_keep_every_promise` in `crates/lab/tests/simulator.rs`.
