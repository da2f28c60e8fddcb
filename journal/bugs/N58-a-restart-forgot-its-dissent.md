# N58: a restarted witness waited out a view that its own earlier vote had doomed

**Fixed.**

**How it showed.** With other fixes merged, the regression `proposal-takes-three-hops-after-a-halt` recovered 1.3 s late. A leader had lost power before its proposal was synced, and made another for the same view.
One witness had voted for the first before its own restart, and a cheat voted to nullify. So the view could get no quorum, and yet it ran for 5 s.

**Cause.** A witness gives a view up once more than a third have dissented. After a start the pacemaker chose the new proposal, while the engine rightly kept to its journal and did not vote again. Nobody counted that witness as a dissenter, not even itself.

**Fix.** As its engine starts, a witness counts the votes to notarize in its journal beside those of its peers. Its own dissent dooms a view of a bare quorum, as a peer's does.
With that alone added to c1baa8d, the term ends after 1 s and no recovery is overdue.

**Cost.** None was measured.

**Attack.** A second reader saw that an older recalled vote could take a newer one's place. They are now counted in order.
A third read where else the witness's own vote now counts, and found no harm: it may support a motion, as an honest peer's does, and the links drop the cut that the witness then sends to itself.

**Tests.** `a_vote_from_before_the_start_counts_against_another_proposal_for_its_view` in `crates/ordering/src/rejoin.rs`, and
`a_bare_quorum_does_not_wait_for_a_view_in_which_this_witness_voted_otherwise_before_its_start` in `pacemaker/tests.rs`. The workload shows the bug only with the schedule of c1baa8d.
