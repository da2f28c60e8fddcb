# H12: cheats that read slowly exhausted every witness's memory

**Fixed.** What waits for one peer is bounded in bytes.

**How it showed.** 21 cheats asked for history within their budgets, and read the answers at 1.8 MB/s. The witness grew by 2.9 GB in a minute, and by arithmetic would have stopped at 13 GB.

**Cause.** The library bounds a link's queue by count, at 1,024 messages of up to 4 MiB. A request stopped counting as in flight when its answer was queued, and not when it was sent.

**Fix.** Each message of 16 KiB or more for one peer, on any channel, counts against that peer until the library lets it go. Beyond 32 MiB new ones are dropped, as any message may be.
Broadcasts are not counted, since all peers share their bytes.

**Cost.** 21 such cheats can still hold about 1.2 GB. The count relies on the library's not copying a queued message, which the test guards.

**Attack.** By reading only. A dropped message gives its bytes back, an answer is a fresh buffer that keeps no larger one alive, and votes are too small to be crowded out. Nothing was found.

**Tests.** `cheats_that_read_their_answers_slowly_hold_bounded_memory` in `crates/network/tests/slow_readers.rs`, on real sockets.
