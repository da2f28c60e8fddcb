# N15: a lost request kept the only holder of a tick from being asked for 30 s

**Partly fixed.** A request that has been overdue, and is 6 s old, no longer counts against its peer. Beside a dead cheat the holder can still go unasked for 9 s.

**How it showed.** The seed 34098 recovered late, with no wrong answer. A cheat had left one witness of six as the only honest holder of a few certified ticks, and that one was cut off when everybody restarted.
The links healed, and the other four still waited for 25 s until they fetched those ticks. The world stood still meanwhile.

**Cause.** A request goes to the peer that would answer soonest, which is judged by its last delay and by what it still owes. The first request to the holder was lost, and a tick's oldest request is kept for 30 s.
All that time it made the holder look twice as slow as the request was old, and so worse than the peers that kept answering that they lacked the tick. No lot falls on a peer if at most a third claim the tick.

**Fix.** In `network/src/fetcher.rs` such a request is left out of what its peer owes. It has already counted as a failure, and its answer is still welcome.

**What was tried.** Nothing for the seed 5000159, whose witnesses sign 11.7 s after the heal. By reading, one lost request to the holder and one to the dead cheat are waited out in turn.
Its workload passes with the schedule of a135b87. A witness could ask several who claim the tick at once after a silence.

**Cost.** A silent peer is asked again somewhat sooner, if all others have failed as often.

**Attack.** Read only, and nothing found: a lost request still counts in its peer's score.

**Tests.** `crates/lab/tests/regressions/a-lost-ask-keeps-the-only-holder-out.toml` is that seed's workload, which `workloads_that_found_bugs_pass` plays.
`the_only_holder_of_a_tick_is_asked_soon_after_a_heal` in `crates/lab/tests/known_issues.rs` is expected to fail.
