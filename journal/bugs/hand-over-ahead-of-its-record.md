# An archived hand-over bound a reopening to a tick that nobody could reach

**Fixed** for the archive. An independent test of the disks showed it on real processes.

**How it showed.** Soon after a newcomer had accepted, every witness lost its log and its state. The draft's base was the tick of the acceptance, "whose state is with nobody", and no flag gives a certificate up.

**Cause.** The hand-over, which holds that tick's certificate, went to the archive within seconds. The tick's record waited in the log for up to 1,000 ticks.

**Fix.** A hand-over waits while its record is only in the log, and that log file is closed and archived at once.

**Cost.** One short segment for each change of seats.

**What is left.** The hand-over is still written a moment before that segment. And the state folder gets it at once: if every log is lost within those few seconds, and the state folders are kept, the base is out of reach as before.
The [step for a follower's history](../../docs/reopening.md#when-every-log-is-lost) then ends the halt, with the folders of the newcomer or of a follower.
`a_hand_over_outlasts_the_log_only_together_with_its_tick` in `crates/witness/src/driver/disks/tests/holes.rs` is expected to fail. It shows that moment, and not the reopening.

**No fix was built.** Each way that we saw is worse:

- Ticks wait for the state folder's copy of the chain. If that waited for the archive, an archive that is down would stop its witness.
- If only checkpoints waited, a start would not know its seat, since it reads the chain from the state folder before the log is open.
- A reopening that ignored the certificate would fork the world against the newcomer, which has that tick.

**Test.** `a_hand_over_goes_to_the_archive_together_with_the_record_of_its_tick` in `crates/history/tests/history/archive.rs`.
