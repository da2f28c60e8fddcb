# A pause of a gateway let the turns in its line lapse

**Fixed.** A waiter is missed only while it could have been heard.

**Who found it.** An independent test, by reading.

**How it showed.** A full gateway was paused or cut off for over 7 s. Afterwards its line was empty, and whoever called first was first.

**Cause.** A turn lapsed by the clock alone, also when it was the gateway that had been away.

**Fix.** Hellos and new ticks show that the gateway runs and can be reached. Turns are judged as of the last of those. After a gap of over a tick and 2 s, every waiter's time begins anew.

**Cost.** Those who gave up during such a gap hold their turns for one more return and 5 s.
A client still looks elsewhere after three unanswered returns, since it cannot tell a long pause from a death. If only a proxy is down while ticks go on, turns lapse as before.

**Tests.** `a_pause_or_a_cut_of_the_gateway_costs_no_waiter_its_turn` in `crates/gateway/tests/places.rs`, and `a_waiter_is_missed_only_while_ticks_or_hellos_reach_the_gateway` in `line.rs` beside it.
