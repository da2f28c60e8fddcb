# The key's disk was neither held nor watched

**Fixed.** The key's folder is [held open](../held-folders.md) from the start, and the note's lag is part of the node's health. Found by a tester (model).

**How it showed.** The key lay on a disk of its own. With that unmounted, the witness wrote its tick beneath the mount point, and the true note said 6 at tick 26. With it frozen for 75 s, the note said 9 at tick 135, and `status` said that all was well. So the guard against a restored log lapsed in silence. No fork was tried.

**Cause.** `NoteFile` wrote by path. The task that keeps the tick reported to nobody, and the watch on the disks' health left that folder out.

**Fix.** The tick, the tag and the seal are reached through the held folder. The note is behind from the start of a write until one succeeds, in a folder that the key's path still leads to: the next start goes by that path.
After a minute `status`, `doctor`, the notices, `key_note_lag_seconds` and `DiskHung` say so. The witness signs on, since the note only ever adds a guard.
A folder that has never taken a note, such as a read-only one, is not reported. It has no note that could mislead, and `doctor` already names it.

**Cost.** A plain `umount` of the key's disk fails as busy while the witness runs. Each note takes two more `stat` calls, off the path of any signature.

**Tests.** In `node/key_note.rs`, `the_tick_beside_the_key_stays_in_the_keys_folder_…` was the expected failure, so it was seen failing. `a_write_that_hangs_counts_as_a_lag_…` tests a type that did not exist before. The tester's scripts, on real disks, show both bugs with the earlier build and neither now.
