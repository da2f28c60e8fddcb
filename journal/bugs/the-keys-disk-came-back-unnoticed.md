# The key's disk came back, and no tick was noted there again

**Fixed.** The witness leaves the held folder for another of its name that has the key, since a start would take that one. Found by a tester (model). It came with [holding that folder](the-keys-disk-is-not-held.md).

**How it showed.** The key's disk failed and was mounted again, or the folder was replaced by a copy. At tick 143 the note said 14, and `status` called a sound disk failing.

**Cause.** The folder was opened once, so every write went to the dead one. So did those of the tag and the seal. By the code, a witness whose disk had come back before its first signature would have ended, unable to remove the seal.

**Fix.** Before the tick, the tag or the seal is written, `KeyFolder::follow` looks where the name leads. An empty mount point and another key's folder are not taken. For a key that is handed in, the folder must have the settings file.
A later tick in the new folder is not overwritten, and the note counts as behind until the run has come that far. The seal is also removed from the folder that was left, if that still works.

**Cost.** One descriptor stays open for each folder that was left. A copy of the key beneath the mount point gets the notes while the disk is unmounted, and nothing but a line of the log says so. The true note catches up once the disk is back, if the witness still runs.

**Tests.** `the_notes_go_on_in_a_folder_that_comes_back_…` in `node/key_note.rs`, and `a_first_signature_changes_the_seal_in_the_folder_that_has_come_back` in `node/mark.rs`. Both were seen failing with `follow` switched off. The second replaces the folder, and has no failing disk.
