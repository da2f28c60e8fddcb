# H16: a leaver that was down across the switch never retired

**Fixed.** A leaver asks the public ports how far the world is.

**How it showed.** A leaver was down from ten ticks before its successor's first tick until 50 after it. Back on its own disk, it said `no_quorum` for ever in a healthy world, so its key was never erased.

**Cause.** A witness learns of certified ticks from reports over its links. Those who stay report in the old epoch for only 32 ticks after it, and then answer none of the leaver's requests. It had no other source of ticks.

**Fix.** From the moment when it knows of its successor, a leaver asks three public ports a second for their newest tick, as a follower does. It verifies the certificate, and retires by the same rule as before.
The links stay closed to it, since a retired key may leak. So it needs one living URL in its address list or under `follow`, as the guide now says.

**Cost.** Three small requests a second from one witness, for the 200 ticks of a hand-over.

**Attack.** A second reader killed a leaver before its successor was nominated, and started it on an empty disk after the switch. It retired, and the fix held.

**Tests.** `a_leaver_that_is_down_across_the_switch_retires_when_it_returns`, in `crates/hollowmere/tests/operators/succession.rs`.
The attack's is `a_wiped_leaver_retires_and_a_successor_that_is_wiped_in_a_halt_can_end_it`.
