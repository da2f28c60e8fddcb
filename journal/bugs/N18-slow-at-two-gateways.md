# N18: players who ended a halt at two gateways stayed behind for over 10 s

**Fixed.** Beside dead witnesses a few players can still be late: see [N79](N79-behind-after-a-halt-beside-the-dead.md).

**How it showed.** The fix of [A5](A5-stale-nodes.md) changed the simulator's schedule, and the regression `two-gateways-replay-a-halt` failed. It had passed by the luck of its seed: 6 of 12 seeds failed, with waits that were long for up to 13.7 s after the ticks.

**Cause.** A witness that restarts in a halt serves nobody, so players spend their budget of connections, and gather at those that stayed up, whose links they fill. No player could pay for a connection to an idle one.
Nor did it want one while it gained on the world, however slowly. If it did open one, the next tick from history on its own link closed that again, often before it had answered.
Besides, a stream read its player's messages before a tick that history had ready, so the busiest players fell further behind.

**Fix.** In all three clients, the first tick after 6 s without one pays for one connection, and a client that has not caught up 1.3 s later opens it.
A tick from history ends the trial only of a rival that has sent a tick too. A link that then sends surroundings for a tick which the client got without them is closed, since its next changes would look like a lie.
A stream sends a tick from history as soon as it has it, and reads messages while it waits for the next. The simulated gateway does the same.
With all players at two of seven gateways, four seeds in five had failed. Now 8 of 8 pass, and the players are spread over all seven about 3 s after the first tick.

**Cost.** One more connection for a player who is behind after a halt. Where every gateway is slow to clear its backlog, that is a second stream for about a second, which helps nobody. This was measured only in the simulator.

**Attack.** A second reader found that a cheat could use the closing of such a link to [shake off every rival](N53-a-cheat-shakes-off-rivals.md), which is fixed. By reading, no order of ticks with and without surroundings makes an honest link look like a liar.

**Tests.** `players_who_end_a_halt_at_two_gateways_are_back_within_ten_seconds` in `crates/lab/tests/known_issues.rs`.
`the_end_of_a_halt_lets_players_leave…` and `a_rival_that_has_surroundings…` in `crates/gateway/tests/failover.rs`, with their likes in `web/test/budget.test.ts`, `web/test/client.test.ts` and `python/tests/test_links.py`.
`crates/gateway/tests/order.rs` pins the order in a real stream.
