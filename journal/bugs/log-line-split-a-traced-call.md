# A line of the log split a traced call

**Fixed,** in the test. Found by a run of all tests.

**How it showed.** `a_sync_that_fails_at_a_start_is_not_taken_for_a_bug` found no line with both `syncfs(` and `EIO`, though that call had failed as planned.

**Cause.** `strace` writes a call's start and its result apart, and shared its output with the witness, whose warning came between the two.

**Fix.** The trace has a file of its own. The faults and assertions are unchanged.

**Cost.** None.
