# A newcomer that was stopped before its seat began stayed stopped, and the world halted at the switch

**Fixed.** `reopen stop` is refused until the newcomer knows a tick from which its seat has begun.

**Who found it.** Two runs of fresh storms in the simulator: 1128182075 halted for good, and 8200735 needed a reopening.

**How it showed.** The world halted with the old committee's last tick. Three of four witnesses ran, no disk was lost, and all said `no_quorum`.

**Cause.** In an earlier halt, within the notice, the newcomer's operator had stopped it for a reopening, and the world had then moved on without one. Such a stop ends when a final cut holds a new nonce in the witness's lane. A newcomer has no lane before its first tick, so its stop stayed, through restarts too.
With one seat dead, the new committee needed the newcomer for the very cut that would have ended the stop. Its peers did not hear of the stop either, since until they stop themselves they ask the old committee.

**Fix.** A reopening is for the committee in office, so a key outside it can be no member, and its stop served nothing. A newcomer whose disk is empty learns the newest certificate from any stopped peer, so it can still stop right after them.

**What failed on the way.** We first meant to end such a stop once a tick is certified that was not due at the stop. After a restart the witness cannot know that it signed nothing, so that would have rested its safety on the wall clock.

**Cost.** In a halt at the very switch, the operator of a newcomer that lacks the last tick must stop it after another has. A stop that an earlier release stored stays, and `hollowmere status` at that witness shows it.

**Tests.** `a_newcomer_is_not_left_stopped_when_its_seat_begins` in `crates/lab/tests/storms.rs` has both storms, frozen. `a_newcomer_can_stop_only_once_it_knows_that_its_seat_has_begun` is in `crates/witness/src/reopening/tests.rs`.
