# The simulated gateway wrote to a shared link all at once

**Fixed,** in the lab. The product is unchanged.

**Who found it.** The whole suite. `players_wait_for_each_other_s_updates_only_under_the_cap_that_counts_them`, in `crates/lab/tests/full_house.rs`, met a tick of 2,418 ms once other changes had shifted its course.

**Cause.** The gateway that ships writes at most 90% of `link_mbit_s`, so that votes meet no queue. The simulated one wrote at once, so 160 logins on links of 3 Mbit/s held up the votes, and several terms failed.
With six seeds, the slowest tick took 0.7 to 1.8 s at d66bea8a too.

**Fix.** The simulated gateway keeps the same pace. With those seeds, the slowest tick now takes 0.55 to 0.61 s. The test's workload, seed and limits are unchanged.

**Cost.** That test no longer meets a gateway that ignores its link. No other simulated test sets `link_mbit_s`.
