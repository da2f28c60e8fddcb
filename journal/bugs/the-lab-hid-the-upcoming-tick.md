# The lab hid the upcoming tick from relays

**Fixed.** Real witnesses never had the bug.

**Found by** comparing relays' logs of [two runs at full size](../the-night-again.md). In one, the middle relay was ready before each certificate. In the other it was ready 60 to 80 ms after it in calm, and 180 ms or more under load.

**Cause.** In a workload with a cheat, every witness may become one, so the lab wraps each one's `Source`. Seven of that trait's methods had defaults, and the wrapper left four out.
So its witnesses named no upcoming tick. A relay got a tick only after its certificate, and no gateway planned its round ahead. Both runs of `full-night` measured that, and it is probably much of the 200 ms that [the first left unexplained](../night-behind-relays.md#the-slowest-1).

**Fix.** The trait has no defaults, and the wrapper passes everything on. It hides the upcoming tick only while it lies, or the truth would take the lie's place.

**Cost.** None in the product.

**Test.** The compiler: a wrapper that leaves a method out no longer builds, which was seen with the fuzzer's. In [`night-eighth`](relays-do-not-recover-from-a-storm.md), a relay was ready about 60 ms after the certificate before, and is now ready before it.

## The simulator

With the fix there too, `a_flood_makes_no_tick_late` at first failed, twice of two runs: its seed took a course in which 10 actions expired at [a flooder's door](a-flooders-door.md). So the simulator went without the upcoming tick until that bug was fixed. The test is unchanged.
