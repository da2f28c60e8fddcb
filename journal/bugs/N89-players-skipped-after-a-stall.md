# N89: the test of four operators failed after a stall

**Fixed.** The test was wrong.

**How it showed.** On an overloaded machine the world stood still for 19 s, and the test's players then saw tick 252 after tick 226. Pausing two witnesses for 16 s showed the same.

**Cause.** As in [T12](T12-a-day-under-load.md): the test forbids any gap, but its players did not ask for every tick, and such a client may skip once it is 16 ticks behind. So it asserted that the machine never stalls for 10 s.

**Fix.** The 50 players ask for every tick, and no assertion has changed. That any other client skips nothing when its witness dies is asserted on a simulated clock, in `crates/gateway/tests/failover.rs`.
The players of `a_follower_with_only_the_founding_record_…` had the same gap when their follower was paused for 14 s, and ask for every tick too. `a_restart_of_the_only_gateway_costs_no_tick_and_no_action` plays that for other clients.

**Cost.** None. The test still demands that no action expires. That failed twice while its cores were so overloaded that ticks were late for a minute or more.

**Attack.** A second reader compared the tests, by reading. The old ones forbade a skip that the protocol allows. The new ones forbid any gap as before, and are now owed that. Other real players in `a_follower_with_only_the_founding_record_…` still do not ask for every tick, and still may see no gap.

**Tests.** `four_operators_found_a_world_…` in `crates/hollowmere/tests/operators/main.rs`. It passed with two witnesses paused for 16 s, and for 25 s.
