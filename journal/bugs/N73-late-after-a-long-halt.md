# N73: after a long halt, new ticks are late until the overdue ones are certified

**Open.** Nothing is lost, no answer is wrong, and the world returns to its clock by itself.

**How it showed.** In the simulator, with four witnesses and an empty world. On round trips of 200 ms a halt of 700 s made no tick late. After one of 1,000 s the ticks were on the clock in 14 s, and 3 were late.
On round trips of 280 ms, 1,100 s took 19 s, and 12 were late. The promise of 2 s holds whenever a healthy quorum is connected, and the lab allows 10 s for a restart, however long the halt was.

**Cause.** No tick is skipped, and each needs a certificate of its own before the next can have one. A leader closes at most 96 ticks beyond the last certified one, so the world catches up by about 150 ticks a second on round trips of 200 ms.
That is a second for every minute and a half of the halt, or by extrapolation a quarter of an hour after a day. Machines that must sign and check for 64 witnesses may be slower, which was not measured.

**What was tried.** A leader that closes all the 128 ticks that voters allow makes 6 ticks late in the test below, and not 12. It would leave no slack for a voter whose last certificate is older, so that was not kept. A wider window only moves the limit, and not far: it must stay below the 200 ticks of a hand-over's notice, or the old committee could close ticks of the new one.
While every tick has its own certificate, no fixed time is enough for every halt. One certificate for a run of empty ticks would be, but that changes what history is, and every client.

**Tests.** `ticks_are_on_time_once_a_healthy_quorum_is_back_from_a_long_halt` in `crates/lab/tests/known_issues.rs` is expected to fail.
