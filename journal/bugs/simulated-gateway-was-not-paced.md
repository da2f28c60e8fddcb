# The simulated gateway wrote to a shared link all at once

**Fixed,** in the lab. The product is unchanged.

**Who found it.** The whole suite. `players_wait_for_each_other_s_updates_only_under_the_cap_that_counts_them`, in `crates/lab/tests/full_house.rs`, met a tick of 2,418 ms once other changes had shifted its course.

**Cause.** The gateway that ships writes at most 90% of `link_mbit_s`, so that votes meet only a short queue. The simulated one wrote at once, so 160 logins on links of 3 Mbit/s held up the votes, and several terms failed.
Without the pacing, the seeds 1 to 36 had a late tick three times at 53d05e0e (up to 2.3 s), and twice with [the links' backlogs](batches-full-links.md) (up to 2.4 s). The median of the slowest ticks was 1.4 s in both, so that change is not the cause.

**Fix.** The simulated gateway keeps that rate. With six seeds, the slowest tick now takes 0.55 to 0.61 s. The test's workload, seed and limits are unchanged.

**Cost.** That test no longer meets a gateway that ignores its link. No other simulated test sets `link_mbit_s`.

**The test is weaker,** by a second reader's verdict. A real round writes about 64 KiB before it pays, and the simulated one nothing. The pacing also spreads the updates by itself, so the test no longer shows that they share the card with the votes. A shared simulated card reports no backlog.

That gap is closed: the simulator now runs [the scheduler that ships](../one-scheduler.md), with its bursts.
