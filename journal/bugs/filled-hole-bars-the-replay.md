# After a reopening with holes no witness replayed, though the holes were filled

**Fixed.** An independent test of the disks showed it on real processes.

**How it showed.** Three witnesses gave ticks up, the fourth returned, and every archive was whole again. Later all lost their state folders, and stayed at tick 0 for good.

**Cause.** Each download asked for a state beyond the statement's last hole, for as long as that generation ran. That also barred making the first state.

**Fix.** Only a hole that history still lacks counts, and a download looks at that anew in each step.

**Cost.** While its archive cannot be listed, a witness whose state is before a hole begins its download 8 s later.

**Test.** `a_hole_that_history_has_filled_bars_no_earlier_state` in `crates/witness/src/driver/reopening.rs`.
