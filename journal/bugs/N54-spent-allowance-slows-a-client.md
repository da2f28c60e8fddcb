# N54: a spent allowance slowed a client for seconds after a halt

**Fixed.**

**How it showed.** Once several fixes ran together, `players_who_end_a_halt_at_two_gateways_are_back_within_ten_seconds` failed with its seed 4.
Every player had caught up, and no door refused anything. Yet a few busy players' new actions waited up to 6 s, 8 s after the ticks were on the clock again.

**Cause.** As such a player caught up, it sent its backlog, and part of that was refused as `over_allowance`. The client took that for a full door, and halved its rate two or three times within one tick.
The rate needs up to eight ticks to grow back, and meanwhile new actions took all the credit from those that were held. But the allowance is the citizen's own, and comes back by four in each tick, which is the client's highest rate.

**Fix.** In all three clients `over_allowance` still drops the credit, and holds everything until the next tick. Only `busy` lowers the rate.

**Cost.** A client whose allowance another key uses up goes on sending four copies in each tick, which are refused.

**Attack.** A second reader only read it, and found nothing. A third saw Rust's unit test fail without the fix.

**Tests.** The test above, unchanged, in `crates/lab/tests/known_issues.rs`.
`a_spent_allowance_holds_actions_until_the_next_tick_and_does_not_lower_the_rate` in `crates/client/src/pending.rs`, with its likes in `web/test/pending.test.ts` and `python/tests/test_pending.py`.
