# Clients said that the world had halted when only their own network was down

**Fixed.** A halt needs a witness's word that it has no newer tick, given since the client last heard from nobody.

- **Found by** an independent test of the clients.
- **How it showed.** After an outage of 6 s, `watch` printed "The world has halted" at 6 of 6 reconnections, while no witness's newest tick was older than 630 ms. TypeScript's `health` passed through `halted` too.
- **Cause.** Failed dials counted as having asked around, so the first `Status` gave `Halted`, whatever tick it named.
- **Fix.** `find_health` in Rust and `Monitor.examine` in TypeScript count only witnesses that named no newer tick. A silence empties that set, and a newer tick takes its witness out. Python reports no health.
- **Cost.** None.
- **Tests.** `an_outage_of_the_players_own_network_is_not_taken_for_a_halted_world`, and `an outage of our own network is not taken for a halted world`.
