# N75: soon after a halt, players whom a leaver sends away can wait for seconds

**Fixed.** A lost connection has [a backoff of its own](../client-policy.md), which doubt about a halt does not use up.

**How it showed.** In the seed 8100958 two witnesses of eight are dead, and a seat changes hands 14 s after the second of two halts. One player waited 5 s for a receipt, where 2.6 s are allowed, although no tick was late.
With 100 players and seven witnesses, waits of 8.7 s were seen. In the seed 8200460 nobody is dead, and a player waited 3.2 s since its first try went to the leaver again.

**Cause.** The halts had used up the client's budget of connections, and their end refills only a part. The leaver sends its players away three ticks before its last, and without a budget a client tries one witness every 1.5 to 2 s, even if the last refused at once.
This one tried a dead witness, the leaver again and the other dead one before it found a living one. A spent budget is also part of what remains of [T4](T4-expiry-after-a-pause.md).

**Cost.** Beside dead witnesses a halt now costs more attempts, most of them refused at once.

**Tests.** `players_whom_a_leaver_sends_away_soon_after_a_halt_do_not_wait_long` in `crates/lab/tests/known_issues.rs`, and `after_halts_and_beside_the_dead_losing_a_witness_costs_two_ticks_at_most` in `crates/gateway/tests/failover.rs`.
