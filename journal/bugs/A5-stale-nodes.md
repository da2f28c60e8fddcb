# A5: a node that was cut off, or had just woken, gave an old tick as the newest

**Partly fixed.** An answer about the present now needs a lease of 2 s. Until that ends a node can still give an old tick, and so can a follower with a lying source and a slow clock.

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

**Attack.** A second reader found that a log which was known to be [old](S2-old-disks-fork.md), or was in doubt, still answered probes. With a cheat it could so give a lease to a witness that had long been cut off.
It now answers by the rule by which it serves. Reading found no way for a third to deny or forge a lease, no gap at a hand-over, and no command for a halt that needs one. By arithmetic, a chain of over four followers loses its lease at times.
Two holes remain, and no fix was tried for either. A node that is cut off says `pending` of a confirmed action for up to 2 s, as does one that wakes with both clocks stopped. Only a probe that leaves after each request would end that.
And a follower with one source has only that source's word. It would need a quorum's signatures on a nonce of its own, since demanding 22 sources would end all small followers.

By reading, grants count for each URL, so a cheating successor with two URLs can give two as a stand-in. Among four witnesses that is enough for a lease. No test shows that case, and no fix was tried.

**Tests.** `a_node_that_wakes_up_cut_off_serves_the_past_and_not_the_present` on real processes, `without_a_lease_the_past_is_served_and_streams_stay_but_nothing_passes_for_the_present`
for the gateway, and those of `crates/witness/src/replica` that name a lease or a probe.
Expected to fail: `a_witness_that_was_just_cut_off_passes_no_old_tick_for_the_newest` and `a_cheating_source_and_a_slow_clock_keep_no_follower_at_an_old_tick`.
