# A witness signed a reopening on an old look at its archive, or on a look at its mount point

**Fixed.**

- **Found by** an independent test of the disks, on real processes.
- **It showed** as two forks after all logs and states were lost. An archive that was mounted or copied in after the start, and before the approval, was not read.
  And while an unreadable archive was unmounted for its repair, the empty mount point passed for a good read.
- **Cause.** A doubt could end without a read of the very thing that was in doubt. The same went for [a waiver](waiver-dropped-an-unread-archive.md) and [the mender](mender-ended-a-doubt.md).
- **Fix.** A witness looks at its archive after each `reopen stop`, `approve` and `give-up-folders`, and signs only after a look that began after the last of them. It first checks that no disk was mounted over its log or state. A second independent test forked the world before the third command and that check were covered. That look counts only if the folder [bears its tag](unmounted-archive-counts-as-read.md), or the operator has given that very folder up.
  `reopen give-up-folders` covers the folders that were in doubt when it ran, until the witness has rejoined.
- **Cost.** A signature waits for a few listings, and for up to 30 s if the archive hangs.
- **Tests.** `a_member_signs_only_after_a_look_at_its_archive_that_began_after_the_approval` in `crates/witness/src/reopening/tests.rs`, and the three that call `look_again` in `crates/witness/src/driver/disks/tests/swapped.rs`.
