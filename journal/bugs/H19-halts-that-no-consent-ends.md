# H19: halts that no consent ended

**Fixed.** A consent can do without a witness that is gone for good, and can resume a world from one log.

**How it showed.** With one of four witnesses dead and one wiped, three were up and connected, and `hollowmere consent` did nothing. A hand-over needs ticks, so the dead seat could not be replaced.
Likewise three wiped witnesses never resumed beside a fourth that had every tick.

**Cause.** A consent needed an answer from every witness, and more than a third of them with whole logs.

**Fix.** `hollowmere consent --without NAME` does without the witnesses that it names. All the rest must answer, they must be a quorum, and beside a lost log more than a third must be sure of theirs. A witness that is `unsure` takes it too.
With a third of the logs or fewer sure, no answer proves that a tick is the newest: those logs may be just the ones that had fallen behind. So the operator must say it, with `--newest-tick TICK`, unless the witness's mark has outlived its disk and shows that the key signed nothing later.
Once everybody has answered and one log's final cut reaches that tick, the witness fetches the ticks or the state from whoever has them, and votes. If no log reaches it, the consent has no effect, and `status` says so.

**Cost.** Either consent forks the world if its operator is wrong, and a later tick than the named one was certified. The signed consent on the operator's port has two new fields.
The lab's operator now names the newest tick that a quorum has attested.

**Attack.** A second reader let a witness fall behind with a sure mark. It voted by a plain consent, which is safe for its own key, but the wiped then counted it as a log, and their plain consents forked the world.
A mark now helps no other key: see [S2](S2-old-disks-fork.md).

**Tests.** In `crates/lab/tests/lost_disks.rs`: `a_consent_ends_a_halt_although_one_witness_is_gone_for_good`, `a_consent_ends_a_halt_in_which_one_log_of_four_is_left`, `an_old_world_resumes_from_the_one_log_that_is_left`
and `a_consent_that_names_the_newest_tick_has_no_effect_while_no_log_reaches_it`. With real processes: `a_consent_can_do_without_a_witness_that_is_gone`,
`operators_who_cannot_vouch_can_consent_to_do_without_a_witness_that_is_gone` and both tests `three_lost_disks_of_four_resume_…`.
