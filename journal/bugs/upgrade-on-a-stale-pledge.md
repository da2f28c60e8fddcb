# An upgrade began without seats that had gone back

**Fixed.** A witness withholds or withdraws its own pledge while it knows of a seat that has pledged and now has an older build. The gate itself cannot change, since 0.2.0 must compute it alike, and an old build cannot withdraw.

- **Found by** a tester (model), with real programs of two releases.
- **It showed** with four seats. Two tried 0.2.0 and returned to 6df7ebea on empty folders. When the other two upgraded, the vote split two to two. `status` had said that the upgrade waited only for those other two.
- **Cause.** A pledge outlives its build. [The design](../upgrades.md) took the folders' format for proof that no seat can go back, but a seat can on empty folders.
- **Fix.** `governance/src/builds.rs` judges each seat by its pledge and by the version of its link. A sighting counts while the link lasts, and afterwards unless the seat has pledged since. A first pledge also needs links with a quorum, or a witness that has just started would give the last one blind.
  The keeper of shared history asks the same function. `status` names seats by their builds, and says which went back.

| Option | Why it lost |
| --- | --- |
| Let pledges expire | The builds that must agree on the gate are released. |
| Pledge only while all seats are linked on new builds, as 6df7ebea nearly did | A seat that has upgraded and is merely down would hold the upgrade up. |
| Only withhold, and never withdraw | The last seat to pledge may have no link with the one that went back. |

- **Cost.** A seat that went back and then died holds the upgrade up like any old seat, until those who saw it restart. A seat that dies while it withholds does too. A follower has no links, so it names the missing pledges, and 0.2.0's `status` counts the withholding seats as old.
- **What remains.** A seat that goes back within the 16 ticks of the last pledge's life, or that no new build has seen since, is shut out until it upgrades again. A quorum had the new build when that pledge was signed.
- **Tests.** `an_upgrade_waits_for_seats_that_have_pledged_and_gone_back` in the simulator, and `a_seat_pledges_only_while_it_sees_a_quorum_…`. The tester's trial passes on real witnesses, with 6df7ebea and with 0.2.0 as the older build.
- **A tester broke the first fix.** A killed process's link lingers for 5 s, and its successor pledges sooner. If those two seats then had no link, one took the other for gone back, for good. A sighting now dates from the link's start, or from 8 s before its end: `the_link_of_a_killed_old_build_does_not_outweigh_its_successors_pledge`. That test was not run without the fix. The tester's script failed before it, and passes with it.
- **Tests.** `an_upgrade_waits_for_seats_that_have_pledged_and_gone_back` in the simulator, and `a_seat_pledges_only_while_it_sees_a_quorum_…`. Both were seen to fail with the fix undone. The tester's trial passes on real witnesses, with 6df7ebea and with 0.2.0 as the older build.
