# `verify` and a start ignored the hand-overs in the log

**Fixed.** Both read the log folder's chain, a tick of an unknown epoch is no longer called false, and a missing line bars no start of a world that may have had a hand-over. Found by a tester (model).

**How it showed.** With the archive full across a change of seats, `verify` on a witness's own folders called a shown tick false. And a witness whose address list lacked the leaver's line did not start once its state was gone.

**Cause.** `verify` read the chain only from archives, and a start only from the state, before it demanded a line for each seat.

**Fix.** `chain::read_log` serves both. A node that has lost every folder still cannot know who has left, so after tick 200, the earliest hand-over, a seat without a line only goes undialled.

**Cost.** After that tick a mistyped name in the list is a warning at a start. `doctor` still refuses it.

**Tests.** `the_hand_overs_in_a_log_serve_verify_and_a_start_without_a_state_or_the_leavers_line` in `crates/hollowmere/tests/disks/seats.rs`, `a_founder_without_a_line_bars_no_start_once_it_may_have_left` in `crates/hollowmere/tests/disks/moving.rs`, and `a_tick_of_an_unknown_epoch_is_not_called_false` in `crates/hollowmere/tests/replay.rs`. Seen failing without the fix.
