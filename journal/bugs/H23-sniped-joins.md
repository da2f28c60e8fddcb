# H23: one witness can keep every newcomer out, or fill all slots

**Open.**

**How it showed.** By reading. A witness sees each join in its peers' lanes, and can send its own for the same id. Its lane may also carry 64 joins a tick, which fill a million slots in 2.6 hours.

**Cause.** A newcomer chooses its id, and whichever join applies first has it.

**What was tried.** Nothing was built. [Joining](../joining.md#cheating-doors) weighs four designs. In the one that would do, the rules pick the slot from the part of the lane that carried the join, which takes a new version of the rules.

**Tests.** `a_witness_that_copies_the_ids_of_joins_keeps_no_newcomer_out` in `crates/state/tests/execute.rs` is expected to fail.
