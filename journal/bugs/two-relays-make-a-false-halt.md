# Two relays of one witness count as two witnesses

**Open.** Clients count gateways where they should count seats. The fix changes the policy of three clients and their shared vectors, and has not been tried. Found by a tester (model).

**How to show it.** Give one witness of four two relays, and cut it off from its peers. Run `hollowmere watch` with both relays first in its list. It prints that the world has halted, for one to a few seconds (6 clients of 6), although three witnesses are on time.
Or fill the world, and stop that witness. A client in line meets both relays, hears `not_ready` twice, and says the same (13 of 13).

**Cause.** `find_health` in `crates/client/src/client/health.rs` and `is_line_halted` in `policy/links` believe any two gateways. TypeScript has the same counts. By reading, so do the three opinions on an old first tick, the second answer to a denial, and the verdict on a refused join.

**A fix.** Each stream names its seat in the header `hollowmere-witness`. Ask another seat for the second opinion, and do not count one that has left.

**Tests,** expected to fail, in `crates/gateway/tests/known_issues.rs`: `the_two_relays_of_a_witness_that_is_cut_off_are_not_taken_for_a_halted_world` and `nor_are_those_of_a_dead_witness_by_players_in_line`. Their town has no seats yet, so two gateways fail together. A fix must also make those two name one seat.
