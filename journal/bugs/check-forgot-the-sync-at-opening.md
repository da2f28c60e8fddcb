# The simulator's check forgot that opening a file syncs it

**Fixed,** in the lab. Found by the seed 1000000026, once other changes had shifted its course.

**How it showed.** "Witness 14 showed tick 12 before its sync." A newcomer learned of its seat between the write of a record and its sync. It then opened its log again in the same process, and showed that tick.

**Cause.** The runtime's `Storage` promises that all which can be read from a file when it has been opened is durable, also within one run. The check granted that only for what a process found at its start.

**Fix.** The check goes by each file as the process found it on opening it. The seed, its course and the simulated losses of power are unchanged.

**Cost.** None.

**Test.** `forty_seeds_that_change_their_size_keep_every_promise`.
