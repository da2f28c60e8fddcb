# An unreadable state stopped being unknown once a backup took its place

**Fixed.** An independent test of the fixes for forks showed it on real processes.

**How it showed.** Logs were restored under false standing words, and the one later state could not be read. Its operator restored that folder too. The witness was vouched at once, and the world forked.

**Cause.** The note in the log folder said only that some state had been unreadable, so any readable state cleared it.

**Fix.** The note bears the number of the newest checkpoint at the time. A folder whose checkpoints all have lower numbers has lost that state, and gets the marker that only the world's moving on ends.

**Cost.** After such a restore in a halt, no vouch counts for that witness. It can still second, or join a reopening with `--waive`.

**Test.** `a_state_that_was_never_read_stays_unknown_once_a_backup_has_taken_its_place` in `crates/hollowmere/tests/disks/known.rs`.
