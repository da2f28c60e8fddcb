# S7: the witness with the true history panicked at a fork

**Fixed.** It stopped as if it had a bug, wrote no evidence, and no longer served the only copy of the confirmed ticks.

**How it showed.** Two witnesses of four came back on old disks, and forked the world with a third. When the fourth started, it failed
"a final batch stays final" and left `stopped-by-a-bug`. The guide promised `fork-TICK.json`.

**Cause.** Ordering sees the other branch's final cut before execution sees a certificate, and ordering only had an assertion for that.
Besides, a node that was far behind or had lost its state downloaded the other branch without comparing it with its own history.

**Fix.** Ordering ends with the two cuts and their finalizations, which are written to `fork-of-cuts-TICK.json`. The node then fetches the tick after
its history's newest, and writes both certificates to `fork-TICK.json`. A download begins with the same comparison.
After any fork the node ends ordering and takes no more ticks, so nothing is pruned and nothing piles up. Its history stays readable.

**Cost.** A node that has some history fetches one more record as a download begins. It waits 4 s at most for that, and then goes on without the comparison.

**Attack.** A second reader looked for a way in which cheats could stop a node, by reading. Each stop needs two certificates or finalizations that verify, so a quorum. The changed unit test asserts more than its panic did.

**Since then.** A follower's 4 s begin only once a source offers a state, and history repeats the comparison whenever it fills a hole. See [errors are not absence](../errors-and-absence.md).

**Tests.** `nodes_that_meet_a_fork_write_the_evidence_and_keep_the_true_history_readable`, on real processes, and `a_final_cut_on_another_branch_stops_the_witness`.
