# N87: a follower downloaded the other branch of a fork unawares

**Fixed.** It needs a world that has forked already, so more than a third of the witnesses must have cheated or forgotten.

**How it showed.** The test of [S7](S7-panic-at-a-fork.md) failed once, on a crowded machine. The follower had lost its state, and its history ended at tick 19 of the true branch.
It downloaded tick 56 of the other branch, wrote no evidence, filled its history from both, and served players.

**Cause.** A download begins by comparing the node's newest tick with the peers' next one, and that came from one peer. The witness with the true branch had stopped, but still gave its history, which reached tick 20. So the comparison could succeed.
A witness also sees the other branch's cuts. A follower has only this comparison.

**Fix.** A follower then asks as many sources as make a quorum for their own certificate of that tick, or all if it has fewer. The other branch has a quorum too, so one of them is on it and is no cheat.

**Cost.** A follower that has some history fetches up to 43 more records as a download begins, in a world of 64. If it has so few sources that a silent one counts, the download begins up to 4 s later.
As before, it goes on without the comparison after those 4 s.

**Attack.** A second reader broke the first fix, which asked only more than a third: one cheat that had signed the other branch could show the follower's own, beside the true witness. A quorum is now asked, and the first test fails without that.
By reading, a cheat can cost the 4 s and no more, and a false fork needs a quorum's signatures. The comparison still needs an honest signer of the other branch among the follower's sources, which answers within those 4 s.

**Since then.** A follower's 4 s begin only once a source offers a state, and history repeats the comparison whenever it fills a hole. See [errors are not absence](../errors-and-absence.md).

**Tests.** `a_peer_on_a_nodes_own_branch_does_not_hide_a_fork_from_it`, in simulated time. In `nodes_that_meet_a_fork_write_the_evidence_and_keep_the_true_history_readable` the true witness is now always ahead of the follower, which it was only by chance.
