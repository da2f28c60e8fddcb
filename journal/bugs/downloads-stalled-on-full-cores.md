# Downloads of the state stood still on full cores

**Open, and not traced.** There is no failing test.

**How it showed.** The 100 tests of `crates/hollowmere/tests/disks` ran side by side on 4 cores of an overloaded machine, at 19c9e341. Four of `seats::` gave up waiting, and passed when run alone.
In two of them a download of a snapshot made no progress for 71 s and 169 s. A wiped witness of 6df7ebea once had all its bytes after 5 s, and then waited 15 s more, also on full cores.

**Not ruled out:** [the new judge of folders](../one-judge-of-folders.md), although the same kind of test timed out under such load before it.
