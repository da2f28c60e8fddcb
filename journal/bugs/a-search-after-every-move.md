# A search after every move

**Fixed.** After a departure, the round trips that a client still knows count among the 8 probes of its next search for a near gateway.

**Who found it.** We did, in the report of [the record night](../record-night.md).

**How it showed.** At the peak players opened 19,000 connections a second. [That count](../night-behind-relays.md#the-connections) has neither spectators nor hostile links.
About 125,000 players moved within five seconds of an overload. Some 12 s later, connections rose from 8,000 to 20,000 a second beside 2,300 moves, and stayed there for 20 s.

**Cause.** Each departure set the count of probes to 0, so a client that landed far away measured 8 more gateways, although it knew 8. For the 30% whose own line takes over 60 ms, no probe ends a search early.

**Fix.** `Choice::handle_departure`, in all three clients. Gateways that have since failed or were left are replaced by new probes.

**Cost.** A client whose first 8 probes were unlucky gets no second draw.

**Test.** `a_departure_repeats_only_the_probes_whose_results_were_lost`, which was seen failing with 8 probes.
