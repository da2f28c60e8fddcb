# T5: with a bare quorum, lost packets make ticks late

**Partly fixed.** With 5 of 16 dead and 5% of packets lost, 1 tick of 404 is late, where 131 were.

**How it showed.** With 21 of 64 dead and 1% of packets lost, about one change of leader in ten had a late tick. With 5 of 16 dead and 5% lost, a quarter to a half of all ticks were late.

**Cause.** One witness that missed a deadline ended an honest leader's term, although the next leader needed the same links. The others noticed only at their own deadlines. And each witness needed all 43 previews first-hand.

**Fix.** A witness that hears just a quorum, the leader included, adds 2 s to its deadlines and does not complain of slow votes. It gives up as soon as another has. If a third are silent, whoever else cheats could halt the world anyway.
A witness that has voted waits longer while nobody dissents. And 22 attestations stand in for the previews, since one of them is honest and has seen 43.

**What remains.** No protocol can end this: a bare quorum needs a packet from each member, and all that one of them sends in 2 s may be lost. More copies could only make that rarer. With TCP, a packet that is lost four times is 3 s late. The dead also count as living for 1.8 s, so the change of leader that follows their death gains less.
By `hollowmere-lab leaders dead --at-random --counts 5 --witnesses 16`, 1 of 60 such changes has a late tick at 3% loss, where 4 had. The first figure is from `--loss-percent 5 --for-s 60` with four seeds, which had 5 changes of leader in place of 67.
At 15% loss nearly every tick is late. With 64 witnesses the rate was not measured again.

**Cost.** With a bare quorum, a term whose messages are lost for good, or whose leader restarts, can end up to 2 s later.

**Attack.** A second reader found no break by reading. An attestation counts, unchecked, once for the link that it came on, so 21 cheats stay 21 whatever they forge or repeat. The first honest signer of a hash has always seen 43 previews, and cheats who could get it those could get them to every witness with that hash.
A live cheat that leads is one more than the honest quorum, so that nobody's quorum is bare. No simulated cheat aims at these rules. The first workload had been given up as the expected failure although its players still wait too long with two seeds in three, and is one again.

**Tests.** `lost_packets_make_hardly_a_tick_of_a_bare_quorum_late` in `crates/lab/tests/known_issues.rs`, `a_bare_quorum_waits_for_a_leader_that_it_needs_but_not_once_a_member_has_given_up` and `attestations_from_22_stand_in_for_previews_that_are_late_and_those_from_21_do_not`.
`lost_packets_make_no_tick_of_a_bare_quorum_late`, at 15% loss, is expected to fail. The pacemaker's model checks neither of the longer waits.

**With [parity on the links](../transport.md),** the workload at 5% loss has no late tick and no player over 2.6 s in 30 seeds, so `lost_packets_hold_up_neither_a_bare_quorum_nor_its_players` is a plain test. The figures above are of TCP, which `plain_links` still models.
At 15% loss the links take the path for congested and send no parity, so that expected failure stays.
