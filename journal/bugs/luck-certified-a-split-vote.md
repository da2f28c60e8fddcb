# A split vote was executed again until a quorum happened to agree

**Fixed.** Nondeterministic rules got certified, and the world's history no longer replayed.

**How it showed.** A game let the order of a hash set decide a player's gold. Ten such actions were all certified, the witnesses said "all is well", and 25 replays of 25 failed.

**Cause.** A witness executed a split tick again every 2 s, to cure a flipped bit, and previewed each new result.

**Fix.** Another result replaces the first only if it comes 16 times in a row, and two odd results stop the witness. [luck.md](../luck.md) has the rule and its limits.

**Cost.** A flipped bit heals after 17 more executions of its tick, where it took one. After a restart in a halt of over a minute, the first tick with actions is executed 16 times.

**Tests.** `witness/src/replica/tests/luck.rs`, `hollowmere/tests/unstable_replay.rs` and `examples/beacons/tests/unstable.rs`.
