# N12: the lab's operator does not vouch beside a seat that was never filled

**Open.** By the log and by reading, the fault is the lab's, and the witnesses wait as they should.

**How it showed.** The seed 2294 stayed halted after its last blackout. Its workload passes at 58e2bd5.

**Cause.** One seat was destroyed for a `replace`, and its newcomer died before it was seated. After the blackout the other three are `unsure`, which is the price of the fix of [S2](S2-old-disks-fork.md).
The lab's operator counts a replaced witness as absent only while its epoch is ending, so it never vouches.

**What was tried.** Nothing yet. It should also count a seat whose hand-over has not happened.

**Tests.** `the_labs_operator_vouches_beside_a_seat_that_was_never_filled` in `crates/lab/tests/known_issues.rs` is expected to fail.
