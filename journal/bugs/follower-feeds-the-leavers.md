# After a removal, a follower dropped actions while the leavers ran

**Fixed.**

**Who found it.** An independent record of requests under changes of seats.

**How it showed.** Actions that a follower had accepted expired.

**Cause.** A batch had three tries, and a witness that had left still counted as up. Three such sources in a row used all tries.

**Fix.** A source that says `not_ready` counts as down until its next probe, and learning that a source is down costs no try.

**Cost.** Each such source gets one needless batch every 2 s.

**Test.** `sources_that_have_left_and_still_run_swallow_no_action` in `crates/hollowmere/src/follower.rs`.
