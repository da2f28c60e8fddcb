# Hand-overs and shown certificates could lose their last copy when they were rewritten

**Fixed.** A reading of every place in a witness that removes or overwrites a file found these three. None was seen on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A kill or a full disk lost a sound hand-over that only the log folder had. | After one damaged hand-over, all later ones were removed and written again. | A file that holds the right hand-over is left alone. |
| Hand-overs in the state folder were gone after their file had been damaged. | Only a file that could not be read was set aside. A damaged one was replaced by the shorter chain that was known. | A file that is longer than its replacement is set aside. |
| A witness forgot a shown certificate, and that it had one. | `shown.json` could not be read, so an earlier certificate passed for the newest and replaced it. The log folder's copy was removed before its replacement was saved anywhere. | An unreadable `shown.json` stays unknown, is never written over, and is set aside once the world has moved on. The log's copy is removed only after the state folder has the new one. |

**Cost.** An unreadable `shown.json` now holds up vouches and reopenings even beside a readable copy in the log folder, since that may be older.

**Tests.** Both in `crates/witness/src/chain.rs`, and `an_earlier_certificate_does_not_replace_a_shown_one_that_cannot_be_read` in `crates/witness/src/driver/disks/tests/swapped.rs`.

## The other places

| Place | Why it loses no last copy |
| --- | --- |
| history's log files | Each is read again, and compared with the archive's synced bytes, just before it goes. |
| reports and notes in the state folder | A synced file is renamed over the old one. |
| spare copies of findings | Each start moves them to the state folder first. Within one process, a spare gives way only to a later finding of its kind. |
| the record of reopenings | The next version is synced before the earlier ones go, and an unreadable one stops the run. |
| the log of attestations | Each entry repeats all that history lacks, and the segment before it stays. A reopening's member deletes it after the base and the record are saved. |
| the logs of ended generations | They go after the record is synced, and stay if the reopening has holes. |
| checkpoints | One goes only once a later one has all its blocks. An unreadable state is never written to. |
| the mark | Two files change places. A mark that cannot be written is removed on purpose, which counts as a reboot. |
| foreign files in the log folder | They are moved into a new folder, and never deleted. |
