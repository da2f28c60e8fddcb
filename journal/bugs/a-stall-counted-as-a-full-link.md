# A stall counted as a full link

**Fixed, without a test.** A gateway's worker reads the clock after it has the scheduler's lock.

**Who found it.** We did, in the rounds of `bench/workloads/relay-night.toml` on a machine with three times as many threads as cores.

**How it showed.** Twice in 65 s, a relay's round had waited 465 ms for its link after 500 kB, which take 70 ms. Its pace had not been cut. The link then counted as full, so the 560 and 820 streams that the round had not reached stopped running, and needed two more ticks to come back.

**Cause.** Found by reading, and not traced. `Delivery::step` read the clock and then waited for the lock. If the lock's holder had lost its core, whatever was counted meanwhile looked like a debt as long as the wait. The worker slept that long again, and the round booked it as time held for the link.

**Cost.** None. No test can hold that lock from outside.
