# A late tick brings a storm of connections

**Open.** While a tick is overdue, each player tries another witness every second. The storm follows the delay, and was not seen to cause it. Found by a tester (model).

**How to show it.** Halt a world for 6 s. Its 4,000 players opened 3,100 to 4,700 connections a second.

**Cause.** Only a client's first rival is paid from its budget (`crates/client/src/policy/links/dialling.rs`). The next three follow a second apart, and a dead one is replaced at once.

**What was tried.** Holding a rival for 4 s if it has no newer tick either saved a third of the connections, and made no tick quicker. It would slow the escape from two stale cheats in a row, so it was not kept.

**Test,** expected to fail: `a_tick_that_is_six_seconds_late_costs_a_player_two_connections_at_most` in `crates/gateway/tests/known_issues.rs`.
