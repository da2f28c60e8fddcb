# A backup ended an unknown state if its checkpoints' numbers were as high

**Fixed.** An independent test of [an earlier fix](backup-ends-an-unknown-state.md) showed it on real processes.

**How it showed.** A state folder was backed up, and later wiped and filled anew. Then logs were restored under false standing words, and the one later state could not be read.
Its operator restored that folder too. The witness was vouched at once, and the world forked.

**Cause.** The note in the log folder knows the unread state only by the number of its newest checkpoint. Those numbers began again in each new folder, so the older backup's could be as high.

**Fix.** A checkpoint's number is at least 100,000 times its tick. So the numbers of any two folders of one world can be compared, from their listings alone.
A random name for each folder would not have been enough: two backups of one folder bear the same name, and the older one may have been restored and have run on.

**Cost.** None in time or format. Every release reads numbers with gaps.

**What remains.** A folder has such numbers from its first checkpoint by this build, which comes within a minute in a moving world. One that becomes unreadable before that is compared by its old numbers.

**Test.** `a_state_stays_unknown_behind_a_backup_whose_checkpoint_numbers_are_as_high` in `crates/witness/src/driver/disks/tests/swapped.rs`.
