# N7: the last state of a world was overwritten with an older one

**Fixed.** It came with the fixes of [S1](S1-skipped-ticks.md) and H18, and was never released.

**How it showed.** One witness of four lost its log and its archive, and the others lost everything. Its state of tick 812 was all that was left of the world.
Five seconds after the start, that folder held tick 0. After a first fix the same happened to states of ticks 1 and 17.

**Cause.** A state that is newer than its history counts as a download's local copy. That download took an older state, or made the first again, and checkpointed it. So did its saved progress.

**Fix.** Such a download goes back at most 128 ticks. To forbid going back would halt a world that needs this witness to attest those ticks again, so only the state in memory goes back.
The store keeps the checkpoint, and with it the slots of its pages, and writes no other until it is given a later certified state. Nothing is copied or renamed, so a kill at any moment finds the kept one.
If the world's next tick does not follow the kept state, the witness stops with evidence of a fork.

**Cost.** If all peers replay from tick 0, this witness waits until they are within 128 ticks of its state. Until it is beyond that state, each restart begins its download anew, from the kept state.
The page file holds what differs between the two states as well.

**Attack.** Only read, and nothing found. Any later certified state ends the keeping, and the evidence of a fork is two certificates, so it cannot be false.

**Tests.** On real processes, in `disks/passing.rs`: `the_last_state_of_a_world_is_not_overwritten_by_…` and `a_young_state_that_outlived_its_log_is_not_overwritten_by_…`, each for making and for downloading the first state,
and `a_state_that_outlived_its_log_gives_way_to_no_older_one_and_to_no_other_branch`.
