# A kill while a member entered a reopening cost its log

**Fixed.** The random simulation 270109316 found it.

**How it showed.** A member was killed just after it had recorded the new generation. At its next start it was lost, though no disk had failed.

**Cause.** The mark still held the old generation's votes, which the new log lacks. It forgot them only some writes later.

**Fix.** The mark forgets them in the step in which it takes note of the new generation, also at a start. Such a member is then unsure, as after a reboot, and can be vouched for.

**Cost.** None.

**Test.** `a_kill_while_a_member_enters_a_reopening_does_not_cost_its_log` in `crates/lab/tests/known_issues.rs`.
