# A log that went back passed for the true one, although the key's folder had not gone back

**Fixed.** A review of the [unseen restores](../unseen-restores.md) found that their argument does not cover this form.

**How it showed.** Three signers of four got older data folders and rebooted. The simulated world forked under a standing word, after vouches in good faith, or beside one cheat. Real processes signed on the old logs.

**Cause.** After a reboot, nothing outside the data folders said how far a key had come.

**Fix.** Once a second a witness notes, beside its key, the newest certified tick that it has attested. A log that ends earlier is old.
The log has synced that tick before, so no true log is taken for old. A member of a reopening notes the base in its place.
A note for each vote would also catch the loss of the last second, but would put a second sync before every vote. It was not built.

**Cost.** One synced write of 21 bytes a second, for which nothing waits. A restored witness that the note finds is lost and not unsure, as it already was without a reboot.
While the world moves, that changes nothing. If the quorum needs that witness, operators must reopen the world, where seconding may have resumed it before.
With the note on every simulated machine, 37 of 39 tests in `lost_disks.rs` and `reopening.rs` pass. The other two demand a fork, and get none. The test with 64 seats was not run.

**Tests.** The three tests `…_that_spare_the_keys_folders_…` and `the_tick_beside_the_key_tells_against_no_true_log` in `crates/lab/tests/assumptions.rs`.
On real processes, `the_tick_beside_the_key_tells_against_false_words_for_restored_folders` in `crates/hollowmere/tests/disks/known.rs`.
The tests there, in `passing.rs` and in `fork.rs` that need a restore to go unseen now delete the note with the marks.
