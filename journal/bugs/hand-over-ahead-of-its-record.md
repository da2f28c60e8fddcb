# A hand-over outlasted its tick, and bound a reopening to a tick that nobody could reach

**Fixed for lost logs,** first for the archive and then for the state folder. An independent test of the disks showed it on real processes.

**How it showed.** Soon after a newcomer had accepted, every witness lost its log. The draft's base was the tick of the acceptance, "whose state is with nobody", and no flag gives a certificate up.

**Cause.** The hand-over holds that tick's certificate. It went to the state folder at once, and to the archive within seconds. The tick's record waited in the log for up to 1,000 ticks.

**Fix.** The log folder gets a hand-over at once, and that log file is closed and archived. The archive and the state folder get it after that segment. So outside the log, the certificate is only where the tick can be reached.
A hand-over is learned a moment before its record is appended, so it also waits for a tick that is about to be logged.

We had thought that the state folder could not wait. But a start reads the chain from the log folder too, and whoever has a state of the notice finds the hand-over in it. No state needs the chain before the new seats begin.
So beside an archive that is down, the state folder's copy waits for half of the notice, 100 ticks. A checkpoint begins at least every 50.

**Cost.** One short segment for each change of seats.

**What remains.** If every log is lost before that segment is written, the tick is gone like any other of the last seconds, unless the newcomer or a follower has it. The note beside the key then asks for [a waiver of that tick](../../docs/reopening.md#a-lost-tick), where the halt had no end.
**Still open:** the state folder's copy waits for the archive, and not for a checkpoint. A tester (model) destroyed all logs and archives between the two, and the draft again named a tick "whose state is with nobody", in two runs of three. Deleting `data/state/files/handovers` ended that. The copy should wait for a checkpoint at or past its tick too. `a_hand_over_outlasts_log_and_archive_only_together_with_its_tick` is expected to fail.
A segment that also has ticks of the new seats, after an archive was down for the whole notice, still follows its hand-over by one write.

**Tests.** `a_hand_over_outlasts_the_log_only_together_with_its_tick` in `crates/witness/src/driver/disks/tests/holes.rs` was the expected failure, and is unchanged. It shows that moment, and not the reopening. `a_hand_over_goes_to_the_archive_together_with_the_record_of_its_tick` is in `crates/history/tests/history/archive.rs`.
