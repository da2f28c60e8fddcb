# N30: just after a hand-over, a forgotten attestation did not make the new epoch's log old

**Fixed.**

**How it showed.** By reading. A disk is put back to just after a hand-over, and lacks an attestation that the mark names, but no vote. The new epoch's log could then count as sure, and a sure log answers probes without the mark's tick.
The test covers only the rule for which epochs are told. No run has shown a stale answer.

**Cause.** Only the oldest open epoch was told, and the next followed its verdict. But the oldest has no verdict to give if its log was already deleted, or if it ends before it has read that log.

**Fix.** A later epoch is told too, if the marked tick is not before its first.

**Cost.** None. Such a disk is an old one.

**Attack.** A second reader only read it, with the epochs starting at once, in turn, and after the oldest has ended, and found no log that is wrongly sure or wrongly old.
A witness whose disk is full does not compare its attestations with the mark. If it lacks one and no vote, it answers as a restore that went [unnoticed](S2-old-disks-fork.md), and never as sure.

**Tests.** `the_epoch_of_a_forgotten_attestation_is_told_of_it_although_an_earlier_one_is_open` in `crates/witness/src/driver/signing.rs`.
