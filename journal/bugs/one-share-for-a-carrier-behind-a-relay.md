# Behind a relay, all players at one address had one share

**Fixed.** The witness deals out a network's shares to relayed streams as it does to its own, and a relay's queue goes by shares too.

**Found by** two testers (models), and by a reviewer (model) from the code.

**How it showed.** At a full door, 14% of the actions of 30 players at one address applied, and 88% of those of players at home. At the witness's own port both got half.

**Cause.** A stream got its share with its place, which is in the relay's process. The witness made a new sender for it, with share 0.
The share was also the count of the network's streams at that moment. So at any gateway, streams that replaced others all came to draw on the same one.

**Fix.** `gateway/src/shares.rs` counts the streams on each share, and gives the least used. The witness counts its own streams and those of all its relays together, so nothing new crosses the link. The scripts now give 52% against 50%, and 47.7 actions against 48.1.

**Cost.** A relayed stream keeps its share for 30 s after its last action.

**Tests,** each seen failing without the fix: `streams_at_one_address_have_a_share_each_of_the_witnesss_door` and `…_of_a_relays_full_queue` in `crates/relay/tests/relay/doors.rs`,
and `a_stream_that_replaces_another_gets_the_share_that_has_become_free` in `crates/gateway/tests/door.rs`.
