# Abandoned lookups cut a relay off from its witness

**Fixed.** The witness ends whatever a relay gives up, and each kind of question has its own room on the link. The rooms together leave the feed and actions their streams, which the compiler checks.

**Found by** a tester (model).

**How it showed.** 20 streams without a key each recalled another old tick 100 times a second. An honest player at that relay got a third of its ticks over 2 s late, and up to 29 goodbyes in 40 s. The witness held 990 lookups.

**Cause.** A new recall dropped the open read, which freed the relay's turn. The witness ran each lookup to its end, and kept its stream. Once all 1,024 streams were taken, the relay could ask for no tick.
Those reads also skipped the limit for one network, and named pages shared their 400 turns with lookups that wait for history.

**Fix.** Streams' reads are no lookups any more: they join [a sweep](../sweeps.md), which has 16 requests open whatever streams do. A lookup or a batch of actions that the relay gives up ends at the witness.
`relay/src/relay/rooms.rs` has separate turns for history, the present, actions over HTTP, and pages. One network can fill none of them. In the script no tick is late now.

**Cost.** History has 192 of the 400 turns, where it could have all.

**Tests.** In `crates/relay/tests/relay/history.rs`, both seen failing without the fix: `reads_that_players_abandon_do_not_pile_up_at_the_witness` and `lookups_that_wait_for_history_hold_up_no_tick_action_page_or_proof`.
