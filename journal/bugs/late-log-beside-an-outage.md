# A late log disk beside a bucket's outage made the true log old

**Fixed.**

- **Found by** an independent test of the disks, on real processes.
- **It showed** when a witness started in a halt without its log's disk, while its bucket gave errors. Back on its true log it was lost for good, and the world stayed halted.
- **Cause.** The state folder got no note of the followed ticks while any source was unread, although that note excuses only the state.
- **Fix.** An unread archive holds up only the archive's own note.
- **Cost.** None.
- **Test.** `an_unread_archive_holds_up_only_its_own_note` in `crates/witness/src/known.rs`.
