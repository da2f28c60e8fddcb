# On a full machine, a stop waited for work of the lowest priority

**Fixed.** Found by the test of a stored world with shared history.

**How it showed.** A witness logged "stopping", and had not ended 180 s later. Of about 720 stops of that world's seats on a full machine, 15 took over 12 s. In each, a `leisure` thread was waiting for a core.

**Cause.** Chapters are coded and checked on threads with a niceness of 19. A blocking task waited for each such job, and the runtime waits for its blocking tasks as it ends.
The note of a split vote, which hashes the whole state twice on such threads, was awaited in the same way.

**Fix.** No thread of the runtime waits for work at leisure. Both go through `Tasks::at_leisure`, which hands the job over and awaits a channel. Such jobs only compute, so the process may end in the middle of one.

**What else a stop waits for,** by reading. The index, the gateway, a folder's archive and the lookup of names have threads of their own, which hold up no stop.
It still waits for a tick that is being executed, and for a call to the log's or the state's disk, a checkpoint included.

**Cost.** None.

**Tests.** `a_stop_does_not_wait_for_work_at_leisure` in `crates/witness/src/leisure.rs`. `the_grown_world_that_d66bea8a_left_plays_on_and_replays` stops 17 nodes twice with SIGTERM.
