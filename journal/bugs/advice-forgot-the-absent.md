# `status` advised vouches and a risky reopening, although an absent witness could end the halt

**Fixed.** An independent test of the advice showed it on real processes.

**How it showed.** Of four witnesses, one was killed and two rebooted. `status` named a vouch, then a stop, and then an approval that risks a fork. Starting the killed one ended the halt in 5 s.

**Cause.** The absent were named only while too few logs were in reach.

**Fix.** Every step that rests on an operator's word now comes after the return of the absent. It costs a longer line.

**A second find.** `status` told operators to ask a peer for a cancel, which was refused since that peer had restarted, and named no step for that case. It now does.
A witness still cannot see that a peer's stop is final, since the notice that released builds read has no place for that.

**Tests.** `status_names_a_cancel_a_return_and_a_vouch_before_a_step_that_risks_a_fork` and the one before it, in `crates/hollowmere/tests/disks/reopening.rs`.
