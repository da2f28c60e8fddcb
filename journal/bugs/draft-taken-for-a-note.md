# A test took a note's draft for the note

**Fixed, on an inferred cause.** Found by a run of all tests on an overloaded machine.

**How it showed.** In `a_restart_is_no_second_try_for_rules_that_differ_from_process_to_process`, three witnesses stopped after the restart, and the fourth never did. No tick was certified. Its folder was not kept.

**Cause.** The test kills all four once each has a whole file whose name begins with `split-vote`. The draft `split-vote.json.new` is one, and on a busy disk its sync takes long. A witness that is killed then has no note, as [luck](../luck.md) says.

**Fix.** The test waits for the final name. Its faults and assertions are the same.

**Cost.** None.
