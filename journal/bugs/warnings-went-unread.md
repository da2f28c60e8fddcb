# Warnings went unread, and two were false

**Fixed.** Found by reading the logs of a run on 64 machines by hand.

**No report had them.** The manual said that a run on many machines gathers no logs. It did gather them, and `gather` looked for panics there, but no test showed that and nothing looked for warnings.
Every report now counts warnings and errors by their message, in the simulator too. `warnings_and_panics_are_gathered_from_every_machine` in `crates/lab/tests/trial.rs` shows both.

**"blocking equivocator"** came from 17 honest witnesses after a split. The engine's only leader is the ghost, which proposes whatever its own witness has chosen. If a quorum chose another bid, the engine takes the ghost for an equivocator.
The ghost has no link, so nobody was blocked. The line is a library's warning, which the lab shows, and a node only with a wider `--log-filter`. Both now leave it out.

**"history lacks the tick of the state on the disk"** came from 7 that were killed or lost power. A start looks for its checkpoint's tick before the archive is listed, and under load that tick has left the log within a minute.
It was harmless: the state was used as usual, and only kept from being overwritten by an older or unfinished one until the next checkpoint. But the manual sends an operator to the page on destroyed ticks for that line.
The state is still kept, since no start waits for an archive. The warning now waits until the tick has been looked for there too.

**Cost.** Such a start reads and verifies one record, beside its other work.

**Tests.** The two in `crates/lab/tests/false_alarms.rs`. Both failed without their fixes.

**A mistake in the fix.** The simulator then replaced every caller's log by its own, so 19 tests of cheats found theirs empty and failed. A caller that reads the log now keeps it.
