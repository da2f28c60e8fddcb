# A stalling witness slowed its relay

**Fixed.** A witness says which stamps may have waited for it, and those do not count. An earlier fix made relays blind to their own link's queue, and was taken out.

**Who found it.** We did, while [looking for](../night-behind-relays.md) what could fill a relay's link at the record night, where hosts took up to 4 cores from a witness.

**How it showed.** One witness of four was stopped for 30 to 300 ms at a time, and its relay had a link of 30 Mbit/s. One run each, on a busy machine:

| | The relay's pace, Mbit/s | Its players' tick, p99 | Spectators who left |
| --- | --- | --- | --- |
| Before | 13 to 15, for as long as the stalls lasted | 1,340 ms, against 690 at the others | 138 |
| With the fix that failed | 24 or more | 810 ms, against 750 | 0 |

**Cause.** A witness measures its link by the median of its peers, but a relay has only its witness. Stamps that wait there look like a deep queue, which makes the gauge forget the best rate that it has seen. Each further stall then cuts the pace again.

**What failed.** With f5f140e5 a relay ignored late stamps that reached its witness together, on the belief that only a stall releases them so. [A true queue does too](a-relay-was-blind-to-its-queue.md).

**Fix.** The times of arrival alone do not tell the two apart, but the witness can. The thread that reads the link notes every 10 ms that it runs. After a gap of 25 ms, it marks the stamps that it reads in the next 10 ms.
Reporting an earlier time of arrival would need no new byte, but one guess that is too early would become the path's quickest stamp, and all others would seem late.

**Cost.** One more byte each way, which 0.2.0 neither sends nor is sent, so both ends must be new. A witness wakes 100 times a second for each relay. A relay reads its queue only while its witness runs.

**Tests.** `the_pace_follows_the_link_and_not_the_stalls_of_the_witness` was the expected failure, and has its upper bound back. `a_witness_that_stalls_hides_no_queue` guards against the earlier mistake. Both model the link, and the trial above was not repeated.
