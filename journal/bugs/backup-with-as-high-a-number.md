# A backup ends an unknown state if its checkpoints' numbers are as high

**Open.** An independent test of [an earlier fix](backup-ends-an-unknown-state.md) showed it on real processes.

**How it shows.** A state folder is backed up, and later wiped and filled anew. Then logs are restored under false standing words, and the one later state cannot be read.
Its operator restores that folder too. The witness is vouched at once, and the world forks.

**Cause.** The note in the log folder knows the unread state only by the number of its newest checkpoint. Those numbers begin again in each new folder, so the older backup's may be as high.

**What a fix needs.** A name for each state folder that shows in its listing, since none of its files may be readable. The note must bear that name beside the number. It has not been tried.
Asking for the very same number is not enough: both were 2. Nor do the files' lengths serve, since a fault may change them, and the true state would then not end the doubt.

**Test.** `a_state_stays_unknown_behind_a_backup_whose_checkpoint_numbers_are_as_high` in `crates/witness/src/driver/disks/tests/swapped.rs` is expected to fail.
