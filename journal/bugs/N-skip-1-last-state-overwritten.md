# N-skip-1: the last state of a world was overwritten with the first

**Fixed.** It came with the fixes of [S1](S1-skipped-ticks.md) and H18, and was never released.

**How it showed.** One witness of four lost its log and its archive, and the others lost everything. Its state of tick 812 was all that was left of the world.
Five seconds after the start, that folder held tick 0.

**Cause.** A state that is newer than its history counts as a download's local copy, and that download took any tick at all.
No peer had a state, so the witness made the first state again and checkpointed it. A peer that offered the first state had the same effect.

**Fix.** Such a download goes back at most 128 ticks. The state's own certificate lets the witness pass all older ticks, so it never needs to attest those again.
A download that wants a later tick than 0 never makes the first state.

**Cost.** If all peers replay from tick 0, this witness waits until they are within 128 ticks of its state.

**Tests.** `the_last_state_of_a_world_is_not_overwritten_by_making_the_first` and `the_last_state_of_a_world_is_not_overwritten_by_downloading_the_first`, on real processes. Both failed before.
