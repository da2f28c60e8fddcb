# The key's disk is neither held nor watched

**Open.** No fix was tried, for lack of time. A tester (model) found it.

**How it showed.** The key lay on a disk of its own. With that unmounted, the witness wrote its tick beneath the mount point, and the true note said 6 at tick 26. With it frozen for 75 s, the note said 9 at tick 135, and `status` said that all was well. So the guard against a restored log lapses in silence. No fork was tried.

**Cause.** `NoteFile` writes by path. The task that keeps the tick reports to nobody, and the watch on the disks' health leaves that folder out.

**A fix** would [hold](../held-folders.md) the key's folder too, and show the note's lag in `status`.

**Test.** `known_issue_the_tick_beside_the_key_stays_in_the_keys_folder` in `node/key_note.rs` is expected to fail. The frozen disk has no test.
