# Equal builds can seem to differ

**Open.** Nothing false is signed.

- **Found by** an independent test that recorded clients under faults.
- **How it showed.** Under one-way cuts, two of seven witnesses logged "no state hash has a quorum of previews" for one tick. If a halt begins just then, `status` can say `split_vote` where it should say `no_quorum`.
- **Cause.** A preview names its inputs and not its parent. One that was computed on a parent which lost counts as another result for the same inputs.
- **A fix** must put the parent's hash into the preview, which changes a message between builds. Leaving out peers whose preview of the parent differs was rejected: one lost preview would then hide a true dispute, and with it the review that finds a flipped bit.
- **Test.** `previews_that_build_on_a_parent_which_lost_are_no_dispute` in `crates/witness/src/attester/tests.rs` is expected to fail.
