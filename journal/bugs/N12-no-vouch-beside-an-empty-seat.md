# N12: the lab's operator does not vouch beside a seat that was never filled

**Fixed.** The fault was the lab's, and the witnesses waited as they should.

**How it showed.** The seed 2294 stayed halted after its last blackout. Its workload passes at 58e2bd5.

**Cause.** One seat was destroyed for a `replace`, and its newcomer died before it was seated. After the blackout the other three are `unsure`, which is the price of the fix of [S2](S2-old-disks-fork.md).
The lab's operator counted a replaced witness as absent only while its epoch was ending, since the closing blackout ends all faults. So it never vouched.

**Fix.** In that blackout a destroyed witness whose newcomer has no seat yet counts as absent.

**Cost.** None to the program.

**Attack.** A second reader only read the change. The operator still vouches only for an untouched disk, and only while a witness is `unsure`.

**Tests.** `the_labs_operator_vouches_beside_a_seat_that_was_never_filled` in `crates/lab/tests/simulator.rs`.
