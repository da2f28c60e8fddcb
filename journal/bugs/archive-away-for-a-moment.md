# An archive that was away for a moment counted as missing once it was back

**Fixed.** An independent test of [the folders' tags](unmounted-archive-counts-as-read.md) showed it on real processes. No release has it.

**How it showed.** The archive of a running witness was away for 22 s. After a power cut the world stayed halted, and `status` said to mount a disk that was mounted.

**Cause.** Once the world had moved on, a witness adopted any folder in the archive's place for the rest of its run, also an empty mount point.

**Fix.** A run that has adopted an archive warns of a stranger, and adopts that only once it holds later ticks. An archive that the run has used before is adopted again at the next look.

**Cost.** After an archive is really replaced under a running witness, a restart before the next segment finds it missing.

**Since replaced:** a run [uses only the archive that it began on](../one-judge-of-folders.md).

**Test, until then.** `an_archive_that_is_away_for_a_moment_gives_way_only_to_one_with_later_ticks` in `crates/witness/src/driver/disks/tests/mounted.rs`.
