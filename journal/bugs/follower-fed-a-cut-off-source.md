# A follower gave its actions to a source that was cut off

**Fixed.**

- **Found by** an independent test of the votes and clients.
- **How it showed.** One of a follower's two sources was cut off from the other witnesses. For 38 s, every second action that the follower accepted expired. The libraries sent theirs again.
- **Cause.** A witness cannot tell a cut from a halt, and takes actions for 64 ticks so that they outlast a short halt. The follower could tell, and did not ask.
- **Fix.** `/v1/peer/hops` also says whether the source has a lease. A follower that has one itself gives actions only to such sources, if any is up. Without its own lease it uses all, or a cheat could draw every action of a halt by a claim.
  A second test showed that the lease may come from a source that takes no actions. So a source that has no lease in eight probes in a row, while the follower has one, is no way to a lane, and a follower without another shuts.
- **Cost.** A source without a lease is probed four times a second.
- **The first seconds.** The source's last lease lasts 2 s. So the follower keeps what a source has admitted for that much longer, and sends it to another once the source counts as cut off: `what_a_source_admits_before_it_shows_to_be_cut_off_goes_to_another`.
- **Tests.** `a_follower_shuts_if_its_only_open_source_stays_cut_off_but_not_in_a_halt` and `a_source_that_is_cut_off_gets_no_actions_but_a_claim_of_a_lease_in_a_halt_gains_none` in `crates/hollowmere/src/follower/ways.rs`.
