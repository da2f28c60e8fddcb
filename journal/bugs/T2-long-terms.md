# T2: after failed terms, a healthy quorum stayed off the clock

**Partly fixed.** Lost messages no longer stretch the terms, even beside a cheat that claims to be far away, unless they were lost on the links of at most a third.

**How it showed.** After a few seconds of lost messages, a healthy quorum took 16 to 47 s to be on the clock again.

**Cause.** After 15 failed terms every wait was 17 times as long, whatever had made them fail, and only a final view reset that. The term that was under way at the heal ran to its deadline.

**Fix.** The backoff is meant for a hop that was measured too short. Beyond two steps it grows only up to the distance of the farthest peer that has answered a ping lately, if a quorum has.
A cheat can claim any distance. So that distance now counts only for terms that failed since messages were last seen lost, which is when more peers have skipped a ping than may cheat. Cheats alone cannot feign that.

**What remains.** A witness that sees 21 peers skip pings and 21 others answer late cannot tell which third cheats. If the late ones are honest, the world halts without long terms. So it takes the long terms, of up to 25 s.
The same goes for a loss that spares the pings, and for 11 cheating leaders in a row.

**Cost.** None was measured. A world that needs the long terms, because near cheats hide how far its honest members are, gets them only once 11 terms have failed with no loss seen.

**Attack.** A second reader only read the rule, and found no halt on links that are merely far: a pong that comes too late to count is no skip. Beside 21 cheats who skip pings, one honest skip starts the count anew. So near cheats can keep the long terms from a far witness that loses a ping in every 11 terms. That was not simulated.

**Tests.** `failed_terms_do_not_put_off_the_recovery`, `the_world_moves_on_round_trips_of_five_seconds` and the frozen workload `a-recovery-after-many-failed-terms`.
In `crates/ordering/src/pace.rs`, `a_liar_does_not_bring_back_the_long_terms_after_failed_ones` and `a_far_peer_is_believed_only_while_no_lost_messages_explain_the_failed_terms`. No simulated cheat tells this lie.
`a_liar_does_not_bring_back_the_long_terms_after_losses_on_one_link` is expected to fail.
