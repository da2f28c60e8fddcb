# A relay passed on its follower's "I lack it"

**Fixed.** A follower answers for a witness only with what cannot change, and only if it has it. All that differs from node to node is asked of the witness.

**Found by** a tester (model). A reviewer (model) found the benched follower by reading.

**How it showed.** With the relay's follower cut off, `replay --from RELAY` ended with success at tick 48 while the relay served tick 74. A follower that followed its own relay never caught up after a restart, since it was asking itself.

**Cause.** The relay took any answer with status 200. History says "I lack it" with that status, and so do snapshots. The newest tick, the first held tick and the other indexes came from the follower too.
One lookup that took over 5 s made the relay pass the follower over for 10 s, for everybody.

**Fix.** `history/src/stand_in.rs` says which requests another node may answer: those for ticks up to the relay's newest, without waiting. The relay takes a part of a snapshot or a fate only if it is all there, or settled.
Offers of snapshots, archived states and fragments are the witness's. `/v1/index` has the follower's index and the witness's `others`. A follower is passed over only if it also fails a question that costs nothing.

**Cost.** The witness now answers strangers' requests for the next tick, for archived states and for fragments. While it is down, a relay names no newest tick and no snapshot, although its follower could.

**Tests.** `crates/relay/tests/relay/followers.rs`: `what_a_follower_lacks_or_says_of_itself_is_asked_of_the_witness` and `what_a_follower_has_spares_the_witness`, both seen failing without the fix.
`only_a_follower_that_answers_nothing_is_passed_over` was seen failing with the old rule put back. `every_route_answers_as_at_the_witness_and_history_goes_to_a_follower` expected any bytes of a follower to be taken for a fate or an index, and no longer does.
