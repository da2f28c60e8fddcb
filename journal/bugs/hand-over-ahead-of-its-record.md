# An archived hand-over bound a reopening to a tick that nobody could reach

**Fixed** for the archive. An independent test of the disks showed it on real processes.

**How it showed.** Soon after a newcomer had accepted, every witness lost its log and its state. The draft's base was the tick of the acceptance, "whose state is with nobody", and no flag gives a certificate up.

**Cause.** The hand-over, which holds that tick's certificate, went to the archive within seconds. The tick's record waited in the log for up to 1,000 ticks.

**Fix.** A hand-over waits while its record is only in the log, and that log file is closed and archived at once.

**Cost.** One short segment for each change of seats.

**What is left.** The hand-over is still written a moment before that segment. And the state folder gets it at once: if every log is lost within those few seconds, and the state folders are kept, the base is out of reach as before.
The [step for a follower's history](../../docs/reopening.md#when-every-log-is-lost) then ends the halt, with the folders of the newcomer or of a follower. There is no failing test for that.

**Test.** `a_hand_over_goes_to_the_archive_together_with_the_record_of_its_tick` in `crates/history/tests/history/archive.rs`.
