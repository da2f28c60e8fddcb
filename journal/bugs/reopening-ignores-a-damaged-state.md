# A reopening ignores the certificate of a damaged state

**Fixed.** A review of the code found it at d66bea8a, and showed it on real processes.

**How it showed.** All logs were put back to tick 13. One witness kept its state of tick 44, whose `pages` were cut short. It logged that history lacked tick 44, then signed the base 13, and the world forked.

**Cause.** The driver gave the ceremony only the certificate of a whole state. That of a damaged one was verified, and then cut down to its header.

**Fix.** Every certificate in the state folder goes to [one home](../known-certificates.md), from which the ceremony and the check for forks read.

**Cost.** If nobody has the records up to that tick or a whole state of it, the world stays halted.

**Test.** `no_reopening_leaves_out_the_certificate_of_a_damaged_state` in `crates/lab/tests/lost_disks.rs`.
