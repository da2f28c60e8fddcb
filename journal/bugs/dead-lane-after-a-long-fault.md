# After a fault of over five minutes, a witness took actions and never got them applied

**Fixed.** An owner keeps its batches in flight for as long as it builds on them. A witness whose actions cannot apply is not ready.

**Who found it.** An independent test that recorded clients' requests under faults, on real processes.

**How it showed.** A witness that was cut off for 320 s, and took one action meanwhile, answered 202 to every later action, and each expired. After an hour's halt on round trips of 200 ms that hit all four: the world ticked, `status` said "all is well", and nobody could play.
Clients take an action to another witness after a few seconds, so every check that went through a client missed one dead lane.

**Cause.** `Lane::handle_final` dropped any batch that no cut had named for 512 ticks, in the witness's own lane too. `OwnLane` still built every later batch on it, and nobody could get that parent any more.

**Fix.** `Lane::keep` renews the batches in flight with each final cut. Peers may still drop theirs, since they fetch in each round what an owner claims.
Two more ways to say "all is well" wrongly are closed. Once 16 final cuts in a row have passed a lane over, its door shuts and the phase is `left_out`. And a witness is `catching_up` while over 64 ticks are overdue.

**What failed on the way.** With the batch kept, the new test still lost an action: a witness said `signing` as soon as the world moved again after a halt, while cuts were empty and an action's 100 ticks passed in a second. That is why the second phase was needed.
It goes by the wall clock less the amount by which that is ahead of the peers', or a witness with a wrong clock would never be ready.

**Cost.** At most 32 batches stay in memory and in the log, as they did for 512 ticks. After a long halt `/ready` is 503 until the world is near its clock. No message or stored format changes.

**Tests.** `crates/lab/tests/long_faults.rs` has [every length](../ageing.md). It rests on *knocks*: one action at one witness, with no second try. A simulated run ends with one at each honest witness, unless it ends in a blackout, which they would delay.
`an_owner_serves_its_batch_in_flight_however_many_ticks_have_passed_it_over` and `a_lane_that_is_left_out_says_so_and_takes_no_action_until_a_cut_names_it` are in `crates/ordering/src/orderer/tests.rs`.
