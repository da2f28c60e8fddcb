# One unreadable history file made a node claim every tick

**Fixed.** Found by reading.

**Cause.** While any log file was unreadable, `first_held` claimed whichever tick it was asked about, even years later, since such a file is never removed.
Peers bound their wait for a false claim only once a quorum says that it lacks the tick, and such a node was never part of that quorum.

**Harm.** No answer was wrong. If these nodes, the absent ones and the cheats were more than a third together, no witness passed a destroyed tick until operators removed the files.

**Fix.** The log notes a tick that none of its files goes beyond, 100 ticks ahead at a time, and confirms no later tick before the note is synced. A file that becomes unreadable keeps the bound of that moment, also over restarts.

| Other bounds | Why not |
| --- | --- |
| The tick that was due at the start | A clock that is behind would deny a tick whose last copy is in the file |
| The first tick of the next file | A replay can append older ticks after newer ones |
| Each file's exact ticks, noted when it is full | The file that was open at a crash has no such note, and is the likeliest to be bad |

**Cost.** One more sync each minute, beside a tick's own. Older ticks are still claimed, which holds nobody up for long: only the last 128 are ever given up.
If the note cannot be read at the start that first finds a file unreadable, as at the upgrade from 93ed34e, nothing is known of that file and it claims every tick. `HollowmereHistoryUnreadable` tells its operator.

**Test.** `an_unreadable_file_is_no_claim_to_ticks_that_came_long_after_it`.
