# A witness exits if its disk fails again just as it starts afresh

**Open.** No answer was wrong, and the shipped service unit starts it again. There is no failing test.

A witness whose writes have failed waits until its disks work, and then replaces its own process (`node/afresh.rs`). That new process is an ordinary start, which refuses a log folder that it cannot write to.
So a second failure in that moment ends the witness with status 1, where a running one would wait.

It was seen once, at 4688f767, in `audit/run users nemesis_machines --seed 118635 --loss 1 --round-trip 100 --load 100 --minutes 2`.
Node 5's writes failed for 0.5 s, and again 1.7 s later. It logged "starting the program afresh", and 0.1 s later "cannot write to data/log".
