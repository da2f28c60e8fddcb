# On a full machine, a stop waits for work of the lowest priority

**Open.** Found by the test of a stored world with shared history.

**How it showed.** A witness logged "stopping", and had not ended 180 s later. Of about 720 stops of that world's seats on a full machine, 15 took over 12 s. In each, a `leisure` thread was waiting for a core.

**Cause,** by reading. Chapters are coded and checked on threads with a niceness of 19. A blocking task waits for each such job, and the runtime waits for its blocking tasks as it ends.

**No fix was tried,** and there is no failing test. A kill loses nothing, so that test kills its nodes. The job could be awaited through a channel, which a stop drops.
