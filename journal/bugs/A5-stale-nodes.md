# A5: a node that was cut off, or had just woken, gave an old tick as the newest

**Fixed.** An answer about the present now needs a lease of 2 s.

**How it showed.** A node that was cut off said `"ready":true,"newest":17` while the world was at 1017. It showed a bag from before a confirmed
deposit, called that deposit `pending`, and refused valid actions as `too_early`. So did a node just after a pause, and a follower whose disk and clock were both old.

**Cause.** A node counted as current until it learned of a later tick. Silence looks like a halt, and the verdict was stored, so it outlived a pause.

**Fix.** A witness asks all peers every 400 ms, with a nonce, for the newest tick that they have signed. If it has all that a quorum names, it is current until 2 s after it asked.
A follower takes what is left of its sources' leases ([the rules](../../docs/witness-protocol.md#the-lease)). The gateway and `/ready` compare the lease with the monotonic clock as they answer.
Without one they say `not_ready` about the present. Ticks by number, proved fates, the door, and streams that are open or resume go on.
The age of the newest tick would have been simpler, but it trusts the wall clock. Counting peers' reports would have trusted what waited in sockets during a pause.

**Cost.** In a halt for want of a quorum, every node stops serving the present within 2 s: no new player gets a first tick, and no entity, scene or `pending` is given.
So does a node whose round trip to a quorum takes over about 1.5 s. Witnesses exchange two new messages, 2.5 times a second for each pair, so all must be upgraded together, and before their followers.
A follower asks each source three times a second. One that names fewer sources than a quorum may take the word of one, if its own clock agrees: a lying source and a slow clock together can still fool it.
With no more sources than may cheat, it is not ready while the world is over 2 s behind its clock.

**Tests.** `a_node_that_wakes_up_cut_off_serves_the_past_and_not_the_present` on real processes, `without_a_lease_the_past_is_served_and_streams_stay_but_nothing_passes_for_the_present`
for the gateway, and those of `crates/witness/src/replica` that name a lease or a probe.
