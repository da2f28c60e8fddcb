# T2: after failed terms, a healthy quorum stayed off the clock

**Partly fixed.** Lost messages alone no longer stretch the terms. A cheat that stays still can.

**How it showed.** After a few seconds of lost messages, a healthy quorum took 16 to 47 s to be on the clock again. Once, a needed witness's download also stood still for 10 s after the heal.

**Cause.** After 15 failed terms every wait was 17 times as long, whatever had made them fail, and only a final view reset that. A lost vote is not sent again, so the term that was under way at the heal ran to its deadline.

**Fix.** The backoff is meant for a hop that was measured too short. Beyond two steps it now grows only up to the distance of the farthest peer that has answered a ping lately.
A cheat that claims to be far away brings the long terms back. To close that, a witness must repeat its vote and its requests at the measured pace, which was not tried. The stalled download was not seen again, and not traced.

**Cost.** None was measured.

**Attack.** A second reader ran four witnesses before and after the fix with long round trips, slow disks, slow work, thin links and 35% loss. All moved as before, but for one.
With round trips of 5.2 s no pong comes while its ping is kept, so the cap held, and the world made no tick where it had made 416. The cap now holds only while a quorum has answered lately.
The one stalled download that fresh storms showed had a newer cause: see [N6](N6-stalled-copy.md).

**Tests.** `failed_terms_do_not_put_off_the_recovery`, `the_world_moves_on_round_trips_of_five_seconds` and the frozen workload `a-recovery-after-many-failed-terms`. `a_liar_does_not_bring_back_the_long_terms_after_failed_ones` in `crates/ordering/src/pace.rs` is expected to fail.
