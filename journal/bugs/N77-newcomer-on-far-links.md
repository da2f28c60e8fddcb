# N77: on far links, a newcomer does not take its seat while the world moves

**Open.** Nothing is lost, no answer is wrong, and the leaver keeps its seat meanwhile.

**How it showed.** In the seed 8201744, on round trips of 950 ms, a newcomer stayed `catching_up` for 144 s, and accepted its seat only when a fault halted the world. Without faults it had not begun after 160 s. At 400, 600 and 800 ms it began in time.

**Cause.** A newcomer accepts only once it has caught up as a follower. For that it must save, within 2 s, the newest tick that it knew of, which such links probably never allow. That last step was read, and not traced.

**What was tried.** Nothing. The same 2 s keep a node that lags from serving players.

**Tests.** `a_newcomer_on_far_links_takes_its_seat` in `crates/lab/tests/known_issues.rs` is expected to fail.
