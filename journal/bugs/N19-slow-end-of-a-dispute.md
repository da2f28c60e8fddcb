# N19: the end of a dispute waited for the next repeat of the reports

**Fixed.** The reports are repeated sooner. The rest was a fault of the lab's judge, which asked for a signature that no witness may give.

**How it showed.** The regression `a-dispute-reaches-across-a-hand-over` failed: its newcomer signed 20.11 s after its seat began, where 20 are allowed. With a dispute that lasts a second longer, it failed even after the first fix.

**Cause.** The previews that end the dispute came with the next repeat, up to 400 ms later. But the world also stands still for the first 17.6 s of the 20, since the old committee has one seat dead and one cheating.
A newcomer may sign nothing until that committee has certified its last tick, so a dispute of 20 s would fail any correct witness.
The lab's terms let this allowance run only while a quorum of the others is up, or the lab would consent. The judge found that the lab would, but no consent can help a newcomer.

**Fix.** While a tick is overdue, what is unsettled is repeated every 175 ms instead of every 350.
In `lab/src/schedule/health.rs`, a newcomer's last 10 s wait while one that cannot sign has kept the others from a quorum since its seat began. That is what a wiped witness gets beside a split.
Nothing changes if the old committee has a quorum at any time in the rest of the allowance. The newcomer signs 2.1 s after the dispute, and a test holds it to the 2.4 s that the regression had left it.

**Cost.** Twice as many reports while ticks are ordered and not certified.

**Attack.** Read only: the quicker repeats do no harm that was found. A second reader agreed that the judge was wrong, but found its first change too lenient.
It also waited beside cheats that do sign, such as a censor, and so excused the newcomer and every late tick for as long as those cheated. Now only a wrong hash, a bad build or a full disk makes it wait.

**Tests.** That workload, in `long_workloads_that_found_bugs_pass`, and `a_dispute_does_not_use_up_a_newcomers_allowance` in `crates/lab/tests/known_issues.rs`.
`a_newcomers_last_10_s_wait_only_while_the_old_committee_cannot_certify_its_last_tick` tests the judge.
