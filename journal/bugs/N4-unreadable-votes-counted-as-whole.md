# N4: a log with an unreadable segment of votes counted as whole

**Fixed.**

**How it showed.** It was found during the work on [H9](H9-disk-error-taken-for-a-bug.md). A segment with a witness's last votes could not be opened, and the next one held only batches.
The start took the log for whole, so in a halt that witness could have voted twice in one view. A damaged header was enough, and H9's fix would have added every bad sector.

**Cause.** An unreadable segment counted only at the log's end, and any good entry after it ended the doubt. But batches, cuts and votes share that log.
The journal notices a missing vote only by the number of a later entry of its own, and there was none.

**Fix.** The log names its newest unreadable segment. The journal counts as whole only if that is older than every entry that it needs.

**Cost.** An unreadable segment among the recent ones makes the log count as lost, also if it held only batches.

**Attack.** Only read. A start numbers its entries on from the last that it could read, so a segment that reads again later cannot undo the verdict.
The log of attestations needs no such rule, since each of its entries repeats all that still matter.

**Tests.** `an_unreadable_segment_may_have_held_votes_whatever_follows_it` in `crates/ordering/src/engine/journal.rs`.
