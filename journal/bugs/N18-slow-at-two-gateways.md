# N18: players who ended a halt at two gateways stayed behind for over 10 s

**Partly fixed.** They can now leave. If nearly all 40,000 are at two gateways, waits can still be long for up to 10 s after the ticks are back. No answer is wrong.

**How it showed.** The fix of [A5](A5-stale-nodes.md) changed the simulator's schedule, and the regression `two-gateways-replay-a-halt` failed. It had passed by the luck of its seed: 6 of 12 seeds failed, with waits that were long for up to 13.7 s after the ticks.

**Cause.** A witness that restarts in a halt serves nobody, so players spend their budget of connections, and gather at those that stayed up. One gateway had 21,000, and a full link. No player could pay for a connection to an idle one.
Besides, a stream read its player's messages before a tick that history had ready, so the busiest players fell further behind.

**Fix.** In all three clients, the first tick after 6 s without one pays for one connection. A stream sends a tick from history as soon as it has it, and reads messages while it waits for the next. The simulated gateway does the same.
Then 1 of the 12 seeds failed, and the longest took 7.6 s.

**What was tried.** Nothing for the rest. A client that gains on the world does not look for another witness, since after a usual halt that would double every gateway's backlog.

**Cost.** One more connection for a player who is behind after a halt. A line that stalls for 6 s again and again can so open three in 12 s, where it could open one.

**Attack.** Read only: no hello and no refusal passes by its round of answers in the new order, and the simulated gateway has the same order of history and messages.

**Tests.** `the_end_of_a_halt_lets_players_leave_the_witness_at_which_it_gathered_them` in `crates/gateway/tests/failover.rs`, and `web/test/budget.test.ts`. The Python client's rule and the order in a stream have no test of their own.
`players_who_end_a_halt_at_two_gateways_are_back_within_ten_seconds` in `crates/lab/tests/known_issues.rs` is expected to fail.
