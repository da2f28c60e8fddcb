# N28: a vote that was held back left after a restart, against one that its key had forgotten

**Fixed.** Under [the present rules](../restarts.md) an unsure witness holds every vote, also one that it finds in its log, so the fix below is gone.

**How it showed.** By reading, and then in a unit test with the real engine. A restored witness has forgotten a vote to finalize, which only an absent peer has heard. Admitted beside sure peers, it votes to nullify that view, and the vote is logged and held.
The absent peer returns, and the witness restarts. It is shown its forgotten vote, and sends the other all the same. With 22 such keys two cuts could become final, though nobody cheats. No run went as far as that.

**Cause.** Votes were not held once everybody had answered, since all forgotten votes are then known and kept to. But a shown vote was ignored if the log had another in its place, and the engine repeats what the log has.

**Fix.** A shown vote is compared with those in the log. If the key signed it and it contradicts one in an open view, a log that is not sure holds its votes, whoever has answered. A vote to nullify counts against any to finalize in the rest of its term.
A consent ends that hold, but not for a vote that contradicts a shown one. The view can be left all the same, by the notarization that any vote to finalize had.

**Cost.** With fewer than 22 sure peers such a witness is `unsure` until that many are vouched for, or a consent names the newest tick. That also meets a key that has cheated or had a twin, if it reboots in a halt.
If that notarization is lost or hidden, and the quorum needs two or more barred votes, the halt lasts until the peer that showed the other has restarted or is shut out, and then this witness has restarted.

**Attack.** By reading, a second reader found that the contradicting vote still leaves if a consent admitted the witness beside fewer than 22 sure peers. A third showed that with the real engine, and it is mended. No fork was shown.
A fourth showed that the barred vote still counts in a quorum that its own witness completes, and leaves in that. The others in it have voted freely, so a fork needs cheats, and beside those a consent counts as a fault.
By reading, no cheat can bar a vote without two contradicting signatures of that key.

**Tests.** `a_held_vote_that_contradicts_a_forgotten_one_is_still_held_after_a_restart` and `a_consent_lets_every_vote_leave_but_one_that_contradicts_a_shown_one` in `crates/ordering/src/rejoin.rs`, and `a_barred_vote_counts_only_in_a_quorum_that_its_own_witness_completes`.
