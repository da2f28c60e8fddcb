# S4: a witness deleted a history file that it could not read, with saved ticks in it

**Fixed.**

**How it showed.** One `fdatasync` of the open history file was made to fail at all four witnesses, and no byte was harmed. Each deleted that file and signed on.
A replay from all their logs and archives then said `tick 55 is missing`.

**Cause.** The runtime refuses a file after a failed sync, and history took any error for damage. The newest tick fell back to the file before, so the lost ticks
were no hole, and an unreadable file was deleted once there was no hole. A passing read error or a damaged header led to the same deletion.

**Fix.** A remembered failure of a sync now fails the start, so that the witness runs its program anew and reads the file. Any other unreadable file is tried again every 30 s,
and archived as soon as it reads. It is deleted only when history has no hole and has passed every tick that the file could hold. Two bounds must both be met:
1,000 new ticks for each such file, which holds unless the state was lost too, and the tick that was due at the start, which holds unless the clock is behind.

**Cost.** A file that stays unreadable takes up to 16 MB for at least ten more minutes. After a failed sync of history a witness needs a new process, which takes two more seconds.

**Attack.** A second reader set both bounds against the copying of records in a download, against replays that append old ticks, and against the race between a new try and a removal, by reading.
A file goes too early only if the clock is behind and, besides, ticks were not appended in a row from the state. The three tests pass beside the other fixes.

**Since then.** Both bounds are gone: such a file is never deleted. See [errors are not absence](../errors-and-absence.md).

**Tests.** `one_failed_sync_does_not_delete_the_ticks_that_were_synced_before_it` on real processes, and in simulated time `a_file_that_could_not_be_read_for_a_moment_gives_its_ticks_back`
and `a_file_that_stays_unreadable_is_never_removed`.
