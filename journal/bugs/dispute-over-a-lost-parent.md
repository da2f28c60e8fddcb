# Equal builds seemed to differ

**Fixed.** Nothing false was signed.

- **Found by** an independent test that recorded clients under faults.
- **How it showed.** Under one-way cuts, two of seven witnesses logged "no state hash has a quorum of previews" for one tick. If a halt began just then, `status` could say `split_vote` where it should say `no_quorum`.
- **Cause.** A preview names its inputs and not its parent. One that was computed on a parent which lost counted as another result for the same inputs.
- **Fix.** Each report already names its sender's newest saved tick. A preview that differs counts towards a dispute only if it came with a saved parent, which is the certified one. A stuck witness repeats its previews, so a true dispute still shows.
- **What lost.** The parent's hash in the preview would change a message between builds. Leaving out peers whose preview of the parent differs would let one lost preview hide a true dispute.
- **Cost.** A lost witness reports no saved tick, so its previews make no dispute. It cannot sign either. Any differing preview still causes a review, which finds a flipped bit.
- **Test.** `previews_that_build_on_a_parent_which_lost_are_no_dispute` in `crates/witness/src/attester/tests.rs`.
