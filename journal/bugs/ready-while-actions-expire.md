# After a long halt, the public status says `ready` while actions expire

**Open.** Every fate is true, and the admin port's `/ready` is right.

**Who found it.** An independent test of the fixes for long faults. d66bea8a has it too.

**How it showed.** After a stop of nine minutes, `/v1/status` said `ready` for the 15 to 20 s of catching up, and the actions that were accepted then expired. Sound witnesses also said `left_out` for a moment.

**Cause.** Only the phase knows of overdue ticks and of a lane that is left out. The empty cuts of the overdue ticks count as leaving a lane out.

**A fix** must keep the streams open while it refuses actions, since players follow those ticks. None was tried.

**Test.** `nor_does_it_tell_players_that_it_is_ready` in `crates/witness/src/replica/tests.rs` is expected to fail.
