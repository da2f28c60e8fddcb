# Gateways that all lack processor time serve late, and actions expire

**Open.** No answer is wrong, and waits are normal 3 to 4 s after the shortage.

**Who found it.** A trial of [trailing](../trailing.md#not-solved-the-processor), which has the figures.

**How it showed.** For 15 s, four gateways with 4,000 players shared one core with a busy loop. Players waited about 6 s at the median, some skipped ticks, and 8 to 20% of the actions were never certified.

**Cause.** The trial was not traced. Two causes were shown on pretend clocks:

- A gateway sends nobody away below 256 streams or a 16th of `players`. One that bore 100 of 1,000 players left some of those whom it kept 25 ticks behind after 15 s.
- A player whom every gateway puts in line has no stream. If that lasts longer than an action's life, the action expires.

**What was tried.** Trailing, in two forms, certified 88% and 80 to 91% of the actions, where 92% were certified without it.
A lower floor was only weighed: it would send players away when something else slows the round. So was a courier for a waiter's actions, which opens more connections at gateways that are starved already.

**Tests.** `a_starved_gateway_serves_those_whom_it_keeps_on_time` in `crates/gateway/tests/places.rs` and `no_action_expires_while_its_player_is_sent_away_by_all_gateways` in `failover.rs` are expected to fail.
