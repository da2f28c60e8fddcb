# A start without the disk of log and state makes the true log old

**Open.** An independent test of [an earlier fix](unmounted-log-counts-as-lost.md) showed it on real processes. d66bea8a has it too.

**How it shows.** In a halt, a witness that is behind starts with its true archive, but without the disk that holds its log and its state. It is lost, signs nothing, and archives the ticks that it fetches.
Back on its true disk it is lost for good, and refuses a vouch. The world stays halted although a quorum has true logs. It takes no restore and no false word.

**Cause.** The note that those ticks were only followed goes into the wrong state folder. Without it, the archive shows the true log to be old.

**What a fix needs.** Either the archive gets a copy of the note before it gets the ticks, which adds a read to every start. Or a lost witness archives nothing beyond the archive's end until it has rejoined or reopened, so that its log grows meanwhile. Neither has been tried.

**Test.** `a_start_without_the_log_and_the_state_does_not_make_the_log_old` in `crates/witness/src/driver/disks/tests/swapped.rs` is expected to fail.
