# Under the service unit, a lost root disk needed a step that the guide leaves out

**Fixed.** Nothing was lost, and the message named the way out. Found by a tester (model). 0.2.0 does the same.

**How to show it.** Give the log a disk of its own, and run under the unit's binds. Make `/var/lib/hollowmere` anew, with the key, the settings, the record and the list. Each start exits, and asks for a disk at that folder, where none ever was.

**Cause.** The unit binds the folder onto itself, and the note in the log's folder records that bind as a disk. `/` is in no note, so the new root is not seen as new.

**Fix.** A folder that is [only bound onto itself](a-scratch-volume-bars-every-start.md) is no longer noted. The disk that it lies on is. It costs nothing more.

**Test.** `a_folder_that_a_service_unit_binds_onto_itself_is_noted_as_no_disk`, seen failing on 119c0249. The tester's script passes.

## After an upgrade

A second tester (model) found that the bind stayed in a note of 0.2.0, where the new check of the key's disk met it. A start now drops a noted point that is the very folder which was noted, and is only bound onto itself. `a_start_forgets_a_noted_disk_that_is_only_a_folder_bound_onto_itself` was seen failing without that, and the script passes.
