# A5: a node that was cut off, or had just woken, gave an old tick as the newest

**Fixed.** An answer about the present waits for a quorum's answer to a question that left after the request came. A follower takes only a quorum's signatures for that.

**How it showed.** A node that was cut off said `"ready":true,"newest":17` while the world was at 1017. It showed a bag from before a confirmed
deposit, called that deposit `pending`, and refused valid actions as `too_early`. So did a node just after a pause, and a follower whose disk and clock were both old.

**Cause.** A node counted as current until it learned of a later tick, and silence looks like a halt. A first fix gave each node a lease of 2 s, which left three holes.
The node was still wrong for those 2 s, or after waking with both clocks stopped. A follower with few sources took one source's word if its own clock agreed. And a follower counted grants by URL, so a successor with two URLs gave two.

**Fix.** A witness asks its peers for the newest tick that they have signed ([the rules](../../docs/internals/lease.md)). The newest tick, entities, scenes, `pending`, `ready`, `/ready`, a new stream's first tick
and a refusal that a later tick could undo wait until it has all that a quorum named *after the request came*. Waiting requests share a round, and get `not_ready` after 2 s, or at once without a lease. A log that is [old](S2-old-disks-fork.md) or in doubt answers no probe.
A follower sends a random challenge. Its source hashes that into the next probe, the witnesses sign their answers, and the follower checks a quorum of distinct keys. No clock and no source's word is trusted.
Ticks by number, proved fates, admitting actions, and streams that are open or resume wait for nothing. The operator's `/status` and `/metrics` go by the lease alone, and a stream's `Status` names only what the node has.

**Cost.** Each such answer, a login's first tick included, takes a round trip to a quorum, up to 96 ms between rounds (25 ms among four), and the time until a tick that is being signed is saved. At a follower, add as much for each hop. Among four on one machine the newest tick took 13 ms in the median, and 26 ms while one address kept 900 requests waiting at each node.
Under steady requests a witness of 64 sends 10 probes a second to each peer instead of 2.5, and signs its answers if followers wait. A stream with 16 refusals waiting is not read until the round ends.
In a halt for want of a quorum no new player gets a first tick, and no entity, scene or `pending` is given. Nor are they by a node that is over about 1.5 s from a quorum. The messages and `/v1/peer/lease` are new, so all nodes must be upgraded together.

**Attack.** No stale answer was found, by reading or by `asked_at_once` (60 of 60 rounds) and `nemesis4`. Two ways to leave followers without a lease were, and are mended. A source could pad a genuine proof's path until the follower's own followers
refused it: a long path now waits, and loses to an honest one. And 4,096 challenges that came while a witness was down kept every later one from starting a round.

**Tests.** On real processes, `a_node_that_was_just_cut_off_says_nothing_of_the_present` and `a_node_that_wakes_up_cut_off_serves_the_past_and_not_the_present`.
For the gateway, `answers_about_the_present_wait_for_a_round_and_open_streams_do_not`. In `crates/witness`, `a_witness_that_was_just_cut_off_passes_no_old_tick_for_the_newest`,
`a_cheating_source_and_a_slow_clock_keep_no_follower_at_an_old_tick`, `one_key_counts_once_towards_a_followers_lease`, `challenges_that_piled_up_before_a_start_hold_up_no_later_one`, and the others that name a lease, a probe or a proof.
