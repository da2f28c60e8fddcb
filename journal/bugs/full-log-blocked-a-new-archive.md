# A full log blocked the replacement of the archive whose death had filled it

**Fixed.** Where there is no room for a new note of the disks, the old one is written over. Found by a tester (model).

**How it showed.** `reopen give-up-folders` failed with "No space left on device". So the new archive stayed refused, and the log could not be freed.

**Cause.** The note was replaced by a new file in the log's folder.

**Fix.** Removing the note would also forget the other disks, and a log without one is taken for an earlier build's.

**Cost.** Such a write is atomic only for a note of one sector, and needs room all the same on a copy-on-write file system.

**Tests.** `a_disk_is_given_up_without_room_for_a_new_note` in `crates/hollowmere/tests/disks/full.rs`. Seen failing without the fix.
