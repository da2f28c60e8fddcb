# N20: the TypeScript client said `live` after 10 s without a tick

**Fixed.**

**How it showed.** In the plot `nemesis` of `audit/users`, with the seed 412447, most witnesses were killed or paused. One client went on saying `live` for 12 s.
After a first fix, `nemesis4` showed it once each with the seeds 280137 and 237374, on busy cores. Those records were not kept, and one more run of each with that client did not show it, so the cause below was found by reading and with pretend clocks. Clients on such cores were seen to run no timer for up to 24 s.

**Cause.** `live` was a stored word, which only a verdict on the halt took back. That verdict waited for three other witnesses, and after the first fix for at most 7 s.
But those 7 s began anew whenever the program had not run for 1 s, as on a busy machine. They also went by the monotonic clock, which stands still while a device sleeps.
The Rust client had a like fault: it went by the wall clock alone, so with one that was a minute slow it stayed `Live` for a minute of a halt.

**Fix.** `health` is worked out whenever it is read. Once the next tick is 7.2 s late by either clock it is never `live` or `catching_up`, and listeners hear so at the next timer, before anything else is judged.
A client that has not yet been able to ask around says `connecting`. The Rust client takes the next boundary to be at most a tick after its last tick came.
The page already had a limit of its own, and the Python client reports no health.

Both clients say `halted` only once a second witness has had no newer tick either, or three others were tried. Until then they say `connecting`.

**Cost.** A halt cannot be proved: a client that reaches only witnesses which are cut off sees exactly what it would see in one. After a sleep, or a step of the clock, it says `connecting` for a moment. A program that does not run is told nothing until it does.

**Attack.** A second reader, by reading alone, found no way to stay `live`. The limit counts from when the last tick came, which may itself have been 4 s late, and the README now says so.

**Tests.** In `web/test/client.test.ts`: "no mix of faults, stalls and sleeps keeps a client live for 8 s without a tick", with 40 random schedules, "a client that wakes with an old tick…" and "a client is not live after 9 s…".
`a_slow_clock_keeps_no_client_live_in_a_halt` in `crates/gateway/tests/failover.rs`.
Of `halted`: "a witness that is cut off is not taken for a halted world…", in both.
