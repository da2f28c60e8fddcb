# A stalling witness slowed its relay

**Fixed.** A relay ignores late stamps that reach its witness together, unless packets were lost. A queue lets stamps out one by one, whereas a stall ends for all at once.

**Who found it.** We did, while [looking for](../night-behind-relays.md) what could fill a relay's link at the record night, where hosts took up to 4 cores from a witness.

**How it showed.** One witness of four was stopped for 30 to 300 ms at a time, and its relay had a link of 30 Mbit/s. One run each, on a busy machine:

| | The relay's pace, Mbit/s | Its players' tick, p99 | Spectators who left |
| --- | --- | --- | --- |
| Before | 13 to 15, for as long as the stalls lasted | 1,340 ms, against 690 at the others | 138 |
| After | 24 or more | 810 ms, against 750 | 0 |

**Cause.** A witness measures its link by the median of its peers, but a relay has only its witness. Stamps that waited there looked like a deep queue, which made the gauge forget the best rate that it had seen. Each further stall then cut the pace again.

**Fix.** `Sieve` in `network/src/links/relay_stamps.rs`. No message has changed.

**Cost.** A late reading counts up to 10 ms later. A round that takes the link 100 ms or less no longer lowers the pace, so it may queue for up to half of that time.
In a model of a link of 500 Mbit/s, the pace then rose to the declared rate. With rounds of 200 to 500 ms, its median was 490 to 610 Mbit/s. Its least, in 54 runs with stalls, was 437, where it had been 53.

**Test.** `the_pace_follows_the_link_and_not_the_stalls_of_the_witness`, which was seen failing with the sieve open. Its first form had regular stalls, and passed without the fix.
