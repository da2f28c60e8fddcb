# One somewhat slow disk stopped a bare quorum

**Fixed** for syncs of up to 150 ms, and a slower disk no longer leaves a queue behind. [The design](../votes-wait-for-the-disk.md) has the options and figures.

**Found by** a run on 64 machines, and traced by a tester (a model). When 21 witnesses died, ticks took 5 s on machines that were mostly idle.

**Cause.** A view cost up to eight syncs in a row, where two guard a vote. An engine on a slow disk fell ever further behind, and the deaths made the world wait for all that it had queued. The checker excuses a witness with a slow disk, so no trial had shown it.

**Fix.** The engine goes on, and what it says waits for the disk. A slow disk gets fewer early writes.

**Tests.** `crates/lab/tests/bare_quorum.rs` times the ticks itself. SEEN3
`beside_a_disk_that_hangs_the_engine_goes_on_and_nothing_that_it_signs_leaves` and `a_finalization_that_is_not_on_the_disk_is_not_reported` guard "disk first". SEEN4
