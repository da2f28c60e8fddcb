# On a full link, players skipped ticks, and heavy streams cost light ones their places

**Fixed.** A stream that the link cannot carry [trails](../trailing.md), and nobody is sent away for another's bytes.

**Who found it.** A trial of a crowd behind links of 100 Mbit/s showed the skips. The rest was found by reading.

**How it showed.** Players in a crowd fell 16 ticks behind, and their gateway skipped those ticks with their receipts. Old streams that watched a crowd, or named 64 entities each, had newer streams sent away as `Busy`.

**Cause.** A stream got a tick whole or not at all, so one that waited for scenes or names also waited for its receipts. And an overload was counted in streams, whatever their updates weighed.

**Fix.** A stream pays for all the scenes and names that it lacks in one sum. While it waits, it gets each tick with only its certificate and receipts, as soon as clients take a tick in that form.
A round counts a long update as several, and no longer counts the time for which heavy streams wait.

**Cost.** A trailing player gets each receipt seven ticks late, [which is not enough for `act`](act-waits-while-a-stream-trails.md), and sees no surroundings or names meanwhile. A client whose clock is over a second slow may take such a tick for withheld, and move to another witness.
A gateway that lacks [processor time](../trailing.md#not-solved-the-processor) is no better off.

**Tests.** All of `crates/gateway/tests/full_link.rs`, on a paused clock. `players_who_wait_for_the_link_get_their_receipts_in_time` there is expected to fail.
