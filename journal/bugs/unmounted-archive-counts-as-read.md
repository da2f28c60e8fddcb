# An archive whose disk is not mounted counts as read

**Open.** An independent test of the fixes for forks showed it on real processes.

**How it shows.** All logs and states are put back, and only one archive has the newest ticks. Its witness starts while that folder is an empty mount point.
It signs a reopening with the older base, with no veto and no waiver, and the world forks. The operators must have approved an uncounted draft.

**Cause.** An empty folder is also what a new archive looks like, and nothing elsewhere says that this witness had another.

**What a fix needs.** A random name in each archive, and a copy of it in the log folder and in the state folder. An archive without the noted name is unread, until it returns, the operator waives it, or the world moves on.
That adds reads to every start, and a waiver to each reopening after a lost archive. It has not been tried.

**Test.** `an_archive_that_is_not_mounted_is_unknown` in `crates/witness/src/driver/disks/tests/swapped.rs` is expected to fail.
