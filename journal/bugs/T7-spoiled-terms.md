# T7: leaders that spoil their terms make ticks late

**Open.**

**How it showed.** Three spoilers in a row gave a tick of 2,065 ms on 64 real processes. With 21 at random, 19 of 200 simulated changes of leader had a late tick, and 69 at 0.1% loss.

**Cause.** Each spoiled term costs 7 to 10 hops, and a spoiler may be drawn again at every turn. No protocol can rule that out wholly, since 21 cheats can force any agreement to 22 rounds, and only luck shortens that.

**What was tried.** Nothing yet. Final cuts could record whose terms failed, so that those rank last for long.

**Tests.** `leaders_in_a_row_that_spoil_their_terms_make_no_tick_late` in `crates/lab/tests/known_issues.rs` is expected to fail.
