# T2: after failed terms, a healthy quorum stayed off the clock

**Partly fixed.** Lost messages no longer stretch the terms, on however few links. Beside a cheat that claims to be far away, every 32nd failed term in a row is still long, and some must be.

**How it showed.** After a few seconds of lost messages, a healthy quorum took 16 to 47 s to be on the clock again.

**Cause.** After 15 failed terms every wait was 17 times as long, whatever had made them fail, and only a final view reset that. The term that was under way at the heal ran to its deadline.

**Fix.** The backoff is meant for a hop that was measured too short. Beyond two steps it grows only up to the distance of the farthest peer that has answered a ping lately, if a quorum has.
A cheat can claim any distance, so that counts only for terms that failed since any peer last skipped a ping. A cheat can also skip pings, so every 32nd failed term believes the distance whatever was lost.
That also mends a fault of the first fix, which waited for 22 skippers: beside 21 cheats, one honest skip in every 11 terms kept the long terms from a far witness for ever.

**What remains.** Take one peer that skips pings and votes, and one that answers late. Either the first is honest and loses messages while the second lies, or the first cheats and the second is far. The other witnesses see the same in both worlds.
The second world moves only in a term that waits 10 to 15 s for the far peer, so the first gets such terms too, and may heal as one begins. To end that term when the skipper seems well again would let it end every long term in the second world,
since whoever has given a term up may not finalize in it. So either a cheat can halt a far world for ever, or a heal sometimes waits for a term of up to 25 s. The same goes for a loss that spares the pings, and for 11 cheating leaders in a row.

**Cost.** Where near cheats hide how far the honest are and skip pings, the world moves only once in 32 terms, where it moved once in 11 to 15.
After 32 failed terms in a row a liar gets its one long term even if messages were lost on all links, which the first fix had ruled out.

**Attack.** Only read. The present state is the better one: it trades a halt for ever against one long term in 32. The reader also found that [the 32nd term carried no actions](long-terms-carried-no-actions.md), which is mended.

**What else was tried.** f9109751 believed the distance after 16, 32, 64, 128 failed terms and so on. The far world then gets its long term after 16, where it needs 32 now and 15 beside no skipper.
But a liar gets its hop of 1,708 ms after 16 too, and still three times in 99 terms. And a far world whose first three long terms fail waits ever longer, which breaks `cheats_that_skip_pings_do_not_keep_the_long_terms_from_a_far_peer_for_ever`. It was reverted.

**Tests.** `failed_terms_do_not_put_off_the_recovery`, `the_world_moves_on_round_trips_of_five_seconds` and the frozen workload `a-recovery-after-many-failed-terms`.
In `crates/ordering/src/pace.rs`, `a_liar_does_not_bring_back_the_long_terms_after_losses_on_one_link`, the two tests before it, and `cheats_that_skip_pings_do_not_keep_the_long_terms_from_a_far_peer_for_ever`. They drive the measuring of distance alone: no simulated cheat tells these lies.
`a_liar_brings_back_no_long_term_however_many_have_failed` there is expected to fail. So is `a_cheat_that_skips_pings_costs_a_far_world_no_more_terms`, which shows the cost.
