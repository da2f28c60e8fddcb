# A relay replayed an outage tick by tick

**Fixed.** A relay asks for 16 missed ticks at a time.

**Found by** a tester (model).

**How it showed.** A relay 30 ms from its witness was cut off for 250 s, and served again 14 s after the line was back. After 560 s it took 32 s.

**Cause.** While the witness's log had the next tick, the relay asked for that alone, so each tick took a round trip.

**Fix.** Ticks that have left the witness's memory need no ids and no earlier answer, so their requests overlap. The script now takes 2.7 s after 250 s.
Loading the scenes anew was the other way. It needs a guess at which is quicker, and a wrong guess on a slow link would load them for ever.

**Cost.** Up to 16 ticks' changes wait in the relay's memory.

**Test.** `the_ticks_of_an_outage_are_asked_for_many_at_a_time`, seen failing without the fix.
