# An archive that read again after its witness had rejoined was not compared

**Fixed, and never released.** An independent test of the fixes for forks showed it on real processes.

**How it showed.** An archive held the true branch, and could not be read at the start. Its witness rejoined another branch, and reported no fork until its next start.

**Cause.** The retries ended once no later tick could be in the archive. And a late read looked only beyond the log's present end.

**Fix.** A witness tries until one read succeeds, every 20 s once nothing waits for it. It looks beyond the tick at which its log ended at the start.

**Cost.** An unreadable archive is tried every 20 s.

**Test.** `an_archive_that_reads_only_after_the_world_has_moved_on_is_still_compared` in `crates/witness/src/driver/disks/tests.rs`.
