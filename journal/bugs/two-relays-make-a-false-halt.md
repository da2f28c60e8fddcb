# Two relays of one witness counted as two witnesses

**Fixed** for the word on a halt: gateways that name one seat have one opinion. Found by a tester (model).

**How it showed.** One witness of four had two relays, and was cut off from its peers. `hollowmere watch` with both relays first in its list said that the world had halted (6 clients of 6), although three witnesses were on time.
In a full world with that witness stopped, a client in line met both relays, heard `not_ready` twice, and said the same (13 of 13).

**Cause.** `find_health` and `is_line_halted` believed any two gateways, and any four counted as having asked around. TypeScript had the same counts. Python never says that a world has halted.

**Fix.** The policy is told each gateway's seat, and counts the stalled ones of a seat once, in all three places. That changes no output, so the shared traces stay. Rust reads the seat from the stream's header.
A browser cannot read that header. So TypeScript asks the stalled gateways for `/v1/status` just before it would say `halted`, and says it once they have answered. A new frame would have saved those requests, but gateways of 0.2.0 would not send it.

**Cost.** Behind relays, the word on a true halt needs more connections, and comes later. TypeScript makes one small request to each stalled gateway once in a halt, and waits up to 5 s for those.

**Tests.** `the_relays_of_a_witness_that_is_cut_off_…` and `nor_are_those_of_a_dead_witness_…` in `crates/gateway/tests/failover.rs` were the expected failures, and now also try four relays. `players_behind_relays_are_still_told_of_a_true_halt` guards the other side.
The two tests about relays in `web/test/client.test.ts` were seen failing with the seats left out.

## What remains

A gateway that names no seat counts by itself: a follower, or a relay that has had no tick since its start. By reading, the three opinions on an old first tick, the second answer to a denial, and the verdict on a refused join still count gateways.
