# N50: a client that had spent its connections stayed with a witness that was cut off

**Fixed,** but for several such witnesses in a row after a halt.

**How it showed.** In `audit/users`, two actions of a TypeScript client expired in a healthy world (`nemesis4_seats`, seed 372468), and one client stayed 11 s behind it (`nemesis4`, seed 875705). Those records were not kept. Tests with pretend clocks show both in all three clients.

**Cause.** A witness that is cut off goes on sending heartbeats, so only a second connection shows that the world has moved on, and each cost a token.
Earlier trouble could leave none, and the next that doubt may spend was then 24 to 36 s away. Within a halt each token went to a witness that was down, so that the client was alone with its own when the others came back.
The Rust and Python clients also went by the wall clock alone for when a tick is overdue, so a slow clock kept them there for as long as it was slow.

**Fix.** No earlier trouble decides whether a client without ticks asks around. After 6 s it has the right to three connections since its last tick, whatever its budget and its stay.
Then it tries every 2 s until a second witness answers, which will bring the next tick unasked, and from there on every 12 s. See "Starved" in [client-policy.md](../../docs/reference/client-policy.md).
A tick is also overdue by the time since the last one came.

**Cost.** While only one witness answers, its players try another every 2 s, as those of none already did. A line that stalls for 6 s again and again can open three connections each time.
The bound for a halt in which witnesses answer is unchanged. So after the first three, each further witness that answers and is cut off, too, still costs 12 s.

**Attack.** A second reader tried six halts of 9 s in a row on the Rust client, with none, 5 or 12 of 13 witnesses dead. Players opened a bounded number of connections in each, and none from 3 s after the last: `halts_in_quick_succession…`. The other clients were only read.

**Tests.** `a_spent_budget_keeps_nobody_with_a_witness_that_is_cut_off` and `whoever_waits_out_a_halt_at_a_witness_that_stays_cut_off_is_back_with_the_world` in `crates/gateway/tests/failover.rs`, and their likes in `web/test/client.test.ts` and `python/tests/test_links.py`.
The Rust and Python files each have one with a slow clock.
`whoever_waits_out_a_halt_among_a_third_that_stays_cut_off_is_back_within_ten_seconds` shows the cost of 12 s, and is expected to fail.

**Tried and undone.** In 01c65eb1, the Rust client held a rival without ticks for 2 s at most, in place of 12. That test then passed, but a halt of 30 s cost 40 players 668 connections, where 480 are allowed. A minute of lasting trouble cost one player 31, where 14 are allowed.
Witnesses that are cut off look just like a halt that goes on. To pass four of them within 10 s, a client must ask that often throughout every halt.
