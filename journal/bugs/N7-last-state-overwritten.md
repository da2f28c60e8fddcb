# N7: the last state of a world was overwritten with the first

**Partly fixed.** It came with the fixes of [S1](S1-skipped-ticks.md) and H18, and was never released.

**How it showed.** One witness of four lost its log and its archive, and the others lost everything. Its state of tick 812 was all that was left of the world.
Five seconds after the start, that folder held tick 0.

**Cause.** A state that is newer than its history counts as a download's local copy, and that download took any tick at all.
No peer had a state, so the witness made the first state again and checkpointed it. A peer that offered the first state had the same effect.

**Fix.** Such a download goes back at most 128 ticks. The state's own certificate lets the witness pass all older ticks, so it never needs to attest those again.
A download that wants a later tick than 0 never makes the first state.

**Cost.** If all peers replay from tick 0, this witness waits until they are within 128 ticks of its state.

**Attack.** A second reader ran both tests in a young world, and both failed: states of ticks 1 and 17 were overwritten with the first. That stays open for a state of tick 128 or less, if every log is lost too.
By reading, an older state can likewise give way to a peer's that is up to 128 ticks earlier. To forbid going back would halt a world that needs this witness to attest those ticks again.
A copy of the state, set aside before the download, would serve both ends. It was not tried.

**Tests.** `the_last_state_of_a_world_is_not_overwritten_by_making_the_first` and `the_last_state_of_a_world_is_not_overwritten_by_downloading_the_first`, on real processes. Both failed before.
`a_young_state_that_outlived_its_log_is_not_given_up_for_the_first` is expected to fail.
