# After a long halt, the public status said `ready` while actions expired

**Fixed.** A node tells players that it is ready, and admits an action, only if that action has a way into a tick.

**Who found it.** An independent test of the fixes for long faults. d66bea8a has it too.

**How it showed.** After a stop of nine minutes, `/v1/status` said `ready` for the 15 to 20 s of catching up, and the actions that were accepted then expired. Every fate was true.

**Cause.** One flag meant both "my ticks are current" and "send me actions". Only the operator's phase knew of overdue ticks and of a lane that is left out.

**Fix.** `Handle::takes_actions` decides `ready`, whether a door admits an action, and [what a follower's probe is told](newcomers-sentry-drops-actions.md). It is false while over 64 ticks are overdue or the lane is left out. Streams stay open, since players follow those ticks.

**Cost.** From 38 s into a halt, actions get `not_ready` instead of 202, and clients send them again. The empty cuts of overdue ticks still count as leaving a lane out, so a sound witness can say `left_out` and refuse actions for a moment at the end.

**Tests.** `nor_does_it_tell_players_that_it_is_ready` and `a_witness_with_many_overdue_ticks_serves_its_streams_but_takes_no_actions` in `crates/witness/src/replica/tests.rs`.
The audit's check `first_try` sends one action to each ready node after every fault.
