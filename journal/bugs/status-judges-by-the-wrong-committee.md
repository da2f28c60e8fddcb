# In a halt, `status` advised a risky step where a safe one would do

**Fixed.**

**Who found it.** Independent tests of changes of seats and of the operators' steps.

**How it showed.** In a halt at a change of seats, `status` counted the witnesses of the old committee, found enough, and advised a reopening that risks a fork. Starting one absent member of the new committee would have ended the halt.
It also told a bare quorum to stop once one of it had, and never named `reopen cancel`. In a reopening it named the flags that risk a fork, and not the vouch that makes them needless.

**Cause.** The report took its rows from the committee of the newest certified tick. The advice took a stop for final.

**Fix.** The report has the rows and the quorum of the committee that must sign next, found by key. The advice names a cancel while a quorum has its logs, and a vouch to an unsure member of a risky draft.

**Cost.** None.

**Test.** `in_a_halt_at_the_switch_status_judges_by_the_committee_that_must_sign_next` and `status_names_a_cancel_a_return_and_a_vouch_before_a_step_that_risks_a_fork`.
