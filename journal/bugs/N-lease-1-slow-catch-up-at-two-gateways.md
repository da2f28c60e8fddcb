# N-lease-1: players who end a halt at two gateways stay behind for over 10 s

**Open.** It costs time, and no wrong answer.

**How it showed.** The fix of [A5](A5-stale-nodes.md) sends more probes, which changes the simulator's schedule. The regression `two-gateways-replay-a-halt` then failed by one second: waits were normal 11.2 s after the last fault, where they had been after 10.2 s.
With the seeds 1 to 6 the program took 11.2 to 19.2 s before that fix, and 9.2 to 18.2 s after it. So the regression had passed by the luck of its seed.

**Cause.** Not traced. Four players in five wait out the halt at two gateways, and each then needs its 15 ticks. Some stay 16 to 21 ticks behind for 10 s, which suggests that those gateways' processors are full.

**What was tried.** Nothing yet but that comparison.

**Tests.** `players_who_end_a_halt_at_two_gateways_are_back_within_ten_seconds` in `crates/lab/tests/known_issues.rs` is expected to fail.
