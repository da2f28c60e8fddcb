# A cheating gateway can begin a stream with an old tick, and then skip

**Open.** The player loses no fate and no receipt, but the lab's checker allows a skip only after a halt or an overload.

**Who found it.** Seed 2000000000000055, one of the first 93 that were run behind relays.

**How it shows.** A relay stalls for 11 s, and holds on to tick 10. A bot logs in there half a second before the stall ends. It is shown tick 10, without surroundings, and 0.4 s later tick 28.

**Cause.** A client takes any certified tick for its first, and the protocol lets a stream that is 16 ticks behind skip. Neither is a relay's doing: a witness that stayed stale for 16 ticks could do the same, but the lab's stays so for only three.

**What could be done.** A client could refuse a first tick that is old by its own clock. One whose clock is ahead could then never log in, and released clients would still take it. Nothing was tried, and the checker was not changed.

**Tests.** `hollowmere-lab sim --seeds 2000000000000055` failed when this was written. No test pins it.
