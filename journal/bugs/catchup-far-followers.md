# A follower that is far from its sources, on a lossy path, stays seconds behind

**Open.** No answer is wrong. The follower says that it is not ready, and serves no players.

**How it showed.** Four sources, of which one was paused for 40 s, carried 6,000 actions a second, over real packets with round trips of 200 ms, 0.3% loss and CUBIC. In one run on a busy machine a follower was 5 to 15 ticks behind,
and once waited 8 s for a tick and downloaded the state. Beside it, one from before ticks came [in pieces](../pieces.md) was 5 to 21 behind, and downloaded too.

**Cause,** inferred. Such a connection carries about 160 kB/s. Many connections add up to any rate, but an outline and then a piece take over a second each, and a tick waits for its unluckiest.
The model in `a_follower_on_lossy_connections_gains_on_the_target_with_four_sources` has the rate and not the bad luck.

**Halved, not fixed.** With [links and stripes](../follower-links.md) a far follower keeps pace, also at 75,000 actions a second, but shows ticks after 1.5 to 2.4 s at the median and is not always ready.
The rest of the delay was not traced.

**Test.** `a_follower_on_lossy_connections_has_a_tick_within_two_seconds_of_its_boundary` in `crates/history/tests/history/pieces.rs` is expected to fail. In simulated time, a tick of 45,000 actions comes 2.24 s after its boundary.
That shows the fetch of history over TCP, as a follower without a link does it. No test shows the delay on a link.
