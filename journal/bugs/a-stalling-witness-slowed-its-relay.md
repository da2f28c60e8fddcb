# A stalling witness slows its relay

**Open.** A fix made relays blind to their own link's queue, and was taken out. A relay that paces too low is late, whereas one that paces too high disconnects everybody.

**Who found it.** We did, while [looking for](../night-behind-relays.md) what could fill a relay's link at the record night, where hosts took up to 4 cores from a witness.

**How it shows.** One witness of four was stopped for 30 to 300 ms at a time, and its relay had a link of 30 Mbit/s. One run each, on a busy machine:

| | The relay's pace, Mbit/s | Its players' tick, p99 | Spectators who left |
| --- | --- | --- | --- |
| As it is | 13 to 15, for as long as the stalls lasted | 1,340 ms, against 690 at the others | 138 |
| With the fix that failed | 24 or more | 810 ms, against 750 | 0 |

**Cause.** A witness measures its link by the median of its peers, but a relay has only its witness. Stamps that wait there look like a deep queue, which makes the gauge forget the best rate that it has seen. Each further stall then cuts the pace again.

**What failed.** With f5f140e5 a relay ignored late stamps that reached its witness together, on the belief that only a stall releases them so. [A true queue does too](a-relay-was-blind-to-its-queue.md).

**What might work.** The witness could say in its answer for how long it had not run. The times of arrival alone do not tell the two apart.

**Test.** `the_pace_follows_the_link_and_not_the_stalls_of_the_witness` is expected to fail. Its first form had regular stalls, and passed. A fix must also pass `a_queue_that_lets_its_stamps_out_together_lowers_the_pace`.
