# Disks that came back one by one made the true log old

**Fixed.** An independent test of [the archive's note](late-disk-condemns-a-true-log.md) showed it on real processes.

**How it showed.** In a halt a witness started on empty mount points, then with its true state and archive, and then with its true log too. It was lost, and the world stayed halted with three true logs.

**Cause.** In the second start the wrong log already had the followed ticks. They counted as its own, and went into the true state and archive without a note.

**Fix.** A log notes where it ended when it began to follow, and only the ticks up to there count as its own. With such a note the archive is read before history opens, since history archives the log's ticks at once.
The note goes when the world moves on with the witness.

**Cost.** One listing at each start, and with the note one more read of the archive. If that takes over 2 s, the followed ticks may still pass for the archive's own.

**Test.** `disks_that_come_back_one_by_one_ask_of_the_log_only_what_they_had` in `crates/witness/src/driver/disks/tests/mounted.rs`.
