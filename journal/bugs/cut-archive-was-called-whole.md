# `doctor` called a half-copied archive whole

**Fixed.** `doctor` asks the node how far it has checked its segments, as a leaver does, since a name proves nothing. Found by a tester (model).

**How it showed.** After a move in which one segment was cut short, `doctor` said "history is whole", while `replay` found the damage. The guide lets the old disk go at that point.

**Cause.** It trusted the count of missing ticks, which comes from a listing. The scrub can take months.

**Cost.** The first `doctor` after a copy or a hand-over makes the node read its archive once, at `mend_mb_per_s`, and says "hmm" until that has ended. So it does if the archive takes over 2 s to list.

**Tests.** `the_doctor_does_not_call_an_archive_whole_whose_copy_was_cut_short` in `crates/hollowmere/tests/disks/moving.rs`. Seen failing without the fix.
