# A stream that named many busy pages never kept up at a relay

**Fixed.** All page hashes of a tick are asked for at once, and then all pages.

- **Found by** a tester (model).
- **How it showed.** With 16 pages that changed in every tick, 30 ms from the witness, ticks were 7 s old.
- **Cause.** `Naming::prove` awaited each in turn, which took 32 round trips for each tick.
- **Fix.** Two round trips, as the documents said.
- **Cost.** One stream can have 16 reads of pages open, where it had one. Its number of reads for each tick is the same.
- **Test.** `all_named_pages_take_two_round_trips_together` in `crates/gateway/tests/far_pages.rs`. It was seen failing with the old code.
