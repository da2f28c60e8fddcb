# The note of followed ticks excused an archive that was never read

**Fixed.** An independent test of [the archive's note](late-disk-condemns-a-true-log.md) showed it on real processes. No release has it.

**How it showed.** A lost witness ran on empty folders, and its archive was mounted meanwhile. Later it started on a restored log, which the archive should have shown to be old.
It was vouched, and with three false standing words the world forked.

**Cause.** The note was copied to whatever archive was in place, and covered that archive's own ticks. The state folder's note also excused an archive that had been away when it was written.

**Fix.** A note excuses only its own folder, and begins after all that this folder had. A witness tells by the tags whether it has read the archive that is in place, and reads any other before it writes a note there.

**Cost.** The state folder's note no longer stands in for the archive's. So a lost witness's segments [wait for that note](late-disk-condemns-a-true-log.md).

**Tests.** The first two in `crates/witness/src/driver/disks/tests/mounted.rs`.
