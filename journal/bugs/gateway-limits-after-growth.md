# A gateway kept the limits of its old number of seats

**Fixed.** Each round takes up the limits of the newest committee.

**Who found it.** [A second reader](second-reading-of-seats.md) of the code for seats.

**How it showed.** After seats were added or removed, a gateway's places, reserve and rates stayed as they were until its next start.

**Cause.** They were worked out once, and copied into each part.

**Fix.** `Gateway::follow_committee` sets the places, the memory, the checks, and the rates of messages and old ticks whenever the bounds change. Fewer places cost nobody the one that it has.

**Cost.** A little arithmetic in each round.

**Test.** `a_running_gateway_takes_up_the_limits_of_a_new_number_of_seats`, in `crates/gateway/tests/places.rs`.
