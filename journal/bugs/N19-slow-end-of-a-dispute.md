# N19: the end of a dispute waited for the next repeat of the reports

**Partly fixed.** A dispute that lasts into the last two seconds of a newcomer's allowance still makes it miss that.

**How it showed.** With the other fixes merged, the regression `a-dispute-reaches-across-a-hand-over` failed: its newcomer signed 20.11 s after its seat began, where 20 are allowed. It had been 19.58 s.

**Cause.** The world stands still for the first 17.6 s of those, and the newcomer then has 35 ticks to execute. The previews that end the dispute came with the next repeat, up to 400 ms later, and the old schedule had been lucky.

**Fix.** While a tick is overdue, what is unsettled is repeated every 175 ms instead of every 350. The newcomer signs after 19.8 s.
That margin is thin. With two of five seeds the seat begins a tick earlier and the allowance is missed, before and after, since the lab lets it run while the old committee has no quorum.

**Cost.** Twice as many reports while ticks are ordered and not certified.

**Attack.** Read only: the quicker repeats do no harm that was found, but the seeds that still miss the allowance have no test.

**Tests.** That workload, in `long_workloads_that_found_bugs_pass`. `a_dispute_does_not_use_up_a_newcomers_allowance` in `crates/lab/tests/known_issues.rs` is expected to fail.
