# Downloads of the state stood still on full cores

**Fixed,** as far as the causes below go. The first runs' logs were not kept, so nobody knows that they had no other. Found by the tests on a crowded machine.

**How it showed.** The 100 tests of `crates/hollowmere/tests/disks` ran side by side on 4 cores of an overloaded machine, at 19c9e341. In two of `seats::`, a download of a snapshot made no progress for 71 s and 169 s.

**Cause.** Three waits were fixed, and each threw away the answers that came later. So behind peers that needed longer, a download stood still for as long as they did.

| It waited | And then |
| --- | --- |
| 5 s for a peer's list of snapshots | dropped the request, so no round began |
| 5 s and four usual delays for a round's first answer | began another round. The late answer was for the old one, so the usual delay was never learned |
| 4 s for the first record that it must [copy](../../docs/internals/signing.md#passing-a-tick) | began anew, since the world had moved on meanwhile. A download ends only once that copy has reached its snapshot, or a peer has kept the snapshot for 128 ticks |

**Fix.** A list may take 30 s, like any answer. The other two waits double each time that they end in vain, up to 30 s. The copy's does so only while the world moves, and stays doubled: our first version went back to 4 s after each record, and still never gained.

**Cost.** After a round whose requests were lost, the next waits 10 s in place of 5, and at most 30.

**Tests.** `a_download_ends_although_every_answer_takes_longer_than_a_round_waits_at_first` in `crates/witness/src/snapshot/tests.rs`, and `a_copy_whose_first_record_is_slow_to_come_draws_level_with_a_moving_world` in `driver/feeds/tests.rs`. Both failed with the old waits: the first had no byte after 400 s, and the second never got a record.
