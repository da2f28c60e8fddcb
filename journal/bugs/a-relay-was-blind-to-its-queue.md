# A relay was blind to its link's queue

**Fixed.** Every stamp counts again. The rule that dropped some was never released, and [what it was meant to fix](a-stalling-witness-slowed-its-relay.md) is now fixed in another way.

**Who found it.** A tester (model).

**How it showed.** A relay had 1,000 players, and its uplink dropped to 12 Mbit/s, with a buffer of 1 s. With a quarter more offered than a link carries, the relay said goodbye to all its players in 4 of 6 runs.

| | The queue, p90, from 6 s after the drop |
| --- | --- |
| Before f5f140e5, three runs | 20 to 55 ms |
| With it, two runs | 400 to 430 ms |
| Now, one run | 20 to 30 ms |

**Cause.** f5f140e5 ignored late stamps that arrived together, as the sign of a stall. But a round that is written in one burst leaves no bytes between the stamps behind it, so a true queue also releases them together. Its model had a link that never changed, on which the pace never got so far ahead.

**Fix.** That commit is reverted. No message has changed.

**Cost.** Until that other fix, a witness that stalled could halve its relay's pace again.

**Left.** A link that is offered a quarter more than it carries [still queues](../relay-uplink.md#what-remains) for about 400 ms at p90, as it did before f5f140e5. In one run of each, neither build said goodbye to anybody.

**Test.** `a_queue_that_lets_its_stamps_out_together_lowers_the_pace`. With the readings passed through the old rule it was seen failing, at 40 Mbit/s on a link of 12. It models the link, and does not run `measure` itself.
