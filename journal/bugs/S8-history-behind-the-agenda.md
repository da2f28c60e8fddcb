# S8: history could lag by more ticks than the agenda goes back

**Fixed.** A crash after a long stall of history's writes could have halted the world for good.

**How it showed.** It was found by reading. With history stalled, a replica executed 256 ticks beyond what was synced, and let ordering vote 128 further.
After a start the agenda goes back only 160 ticks from the final cut. Had all holders crashed then, nobody would have executed the oldest ticks again, although the logs held them.

**Cause.** Ordering and execution measured their lead from the newest certified tick in memory, and not from the newest on the disk.

**Fix.** Ordering is told of no tick more than 32 beyond what history has synced, so each honest voter's history reaches back to its agenda.
Execution stops 128 ticks beyond what history has synced, which the rule of [S1](S1-skipped-ticks.md) needs too.

**Cost.** A witness whose history stalls stops signing after 128 ticks instead of 256.

**Attack.** Only read, together with the proof of S1. Nothing was found.

**Tests.** `neither_votes_nor_execution_run_further_ahead_of_a_stalled_history_than_the_agenda_goes_back`.
