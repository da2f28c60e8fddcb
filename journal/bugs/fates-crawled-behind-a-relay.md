# Fates crawled behind a relay

**Fixed.** A relay now [sweeps](../sweeps.md) the wanted ticks, and asks for each once with all who wait for it. A witness that does not answer is no longer said to lack a tick.

**Found by** a tester (model), with four witnesses. It is very probably why 61,932 actions of [the record night](../record-night.md) had no fate.

**How it showed.** 120 players at one relay each searched a gap of 45 busy ticks. Their 1,100 fates took 80 s, and 7 s at the witness's own port.

**Cause.** The relay sent four batches at a time in the order of asking, and the witness let 8 requests into history. So a player's `t + 1` came after history's cache had dropped it, and each player gained one tick in a pass through everybody's.
Ticks over 256 old went one by one for each player. After 10 s of waiting, the relay said `no_history`, and the player lost its place by moving. It said so too while it reloaded its scenes.

**Fix.** `relay/src/relay/recalls.rs` sweeps ticks of any age, and asks again until the witness answers. History sweeps old ticks too, and `/v1/fate` names 8 ticks ahead. The relay's cache of checked certificates drops the one checked longest ago, where it dropped the lowest tick.
Streams keep several reads open, so that no sweep passes them. The script now takes 8 s, against 7 s at the witness.

**Cost.** Streams' ticks over 256 old come from the witness, and from the relay's follower only if the witness lacks them. A fate over HTTP pays for up to 7 ticks that it does not need. No format or protocol changed.

**Tests.** In `crates/relay/tests/relay/history.rs`, each seen failing without the fix: `a_tick_is_read_once_for_all_who_wait_for_it_however_old_it_is` (63 ticks were read 960 times),
`a_witness_that_does_not_answer_is_not_said_to_lack_a_tick` and `a_fate_names_its_ticks_ahead_of_historys_sweep`. The unit tests of `history/src/sweeps.rs` and `gateway/src/turns.rs` were seen failing with old ticks taken in no sweep, and with a turn for each tick.
`a_player_who_resumes_or_recalls_gets_the_same_bytes_however_long_ago_it_left` asserted that old ticks go to the follower. It now asserts that they do not, and a new test covers the tick that only the follower has.
