# H3: on links of over 500 ms, a needed witness could never vote again

**Fixed.** A quorum in a late answer is taken as if it had come unasked.

**How it showed.** With round trips of 520 ms, a witness missed more than six failed terms and was then needed for the quorum. Every later term failed. With 480 ms all was well.

**Cause.** A vote needs the nullification of every term since its parent. Only the last few are repeated, and the engine drops each answer to a fetch that takes over half a second.

**Fix.** A quorum proves itself, so `Links::salvage` also hands the one in each answer to the engine on its `Quorums` channel. A longer timeout was the alternative, but each request to a dead peer would then cost that long.

**Cost.** A fetched quorum is decoded again. The code reads the library's format for answers, which the test guards against an upgrade.

**Attack.** By reading only. A cheat gets nothing through `salvage` that it could not send on `Quorums` itself, though at twice the rate. A forged quorum mutes it, and no answer can pass for another epoch's.

**Tests.** The frozen workload `failed-terms-missed-on-slow-links`: 23 ticks without the fix, and 275 with it.
