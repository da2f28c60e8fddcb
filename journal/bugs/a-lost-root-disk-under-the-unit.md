# Under the service unit, a lost root disk needed a step that the guide leaves out

**Fixed.** Nothing was lost, and the message named the way out. Found by a tester (model). 0.2.0 does the same.

**How to show it.** Give the log a disk of its own, and run under the unit's binds. Make `/var/lib/hollowmere` anew, with the key, the settings, the record and the list. Each start exits, and asks for a disk at that folder, where none ever was.

**Cause.** The unit binds the folder onto itself, and the note in the log's folder records that bind as a disk. `/` is in no note, so the new root is not seen as new.

**Fix.** A folder that is [only bound onto itself](a-scratch-volume-bars-every-start.md) is no longer noted. The disk that it lies on is. It costs nothing more.

**Test.** `a_folder_that_a_service_unit_binds_onto_itself_is_noted_as_no_disk`, seen failing on 119c0249. The tester's script passes.

## What remains

A note that an earlier build wrote keeps such a bind. A follower that is copied to another machine refuses its archive, if that has a disk of its own. Only `move-out` clears the note, and it needs a key.

**What remains.** A note that 0.2.0 wrote still has that bind, and nothing drops it. So the check of the key's disk refuses a new root disk after an upgrade, until `give-up-folders`. A second tester (model) showed that. A start should drop a noted point that is only bound onto itself. No test shows it yet.
