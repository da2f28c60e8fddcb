# H19: halts that no consent ended

**Partly fixed.** A witness that is gone for good no longer makes a halt final. A halt in which at most a third of the logs are left still is.

**How it showed.** With one of four witnesses dead and one wiped, three were up and connected, and `hollowmere consent` did nothing. A hand-over needs ticks, so the dead seat could not be replaced.
Likewise three wiped witnesses never resumed beside a fourth that had every tick.

**Cause.** A consent needed an answer from every witness, and more than a third of them with whole logs.

**Fix.** `hollowmere consent --without NAME` does without the witnesses that it names. All the rest must answer, they must be a quorum, and more than a third must be sure of their logs.
To ask only for whole logs would fork the world with no cheat, since a backup seems whole.

**What was tried.** Nothing for the second halt. With so few logs no answer proves that a tick is the newest, and a player may hold a newer certificate than any operator.
History holds no finalization either, so a resumption may need a new epoch without a hand-over.

**Cost.** Such a consent forks the world if the absent hold a tick that no surviving log does, so it stays an operator's act. The signed consent on the operator's port has a new field.

**Attack.** A second reader found a halt that the rule for old disks had added: a witness that is `unsure` on a restored disk could neither vouch nor consent. It now takes `--without` as well.
Such a consent, like that of a log which is known to be old, needs only whole logs, so it does fork the world if the absent hold the newest ticks.

**Tests.** `a_consent_ends_a_halt_although_one_witness_is_gone_for_good` in `crates/lab/tests/lost_disks.rs`, and `a_consent_can_do_without_a_witness_that_is_gone` and `operators_who_cannot_vouch_can_consent_to_do_without_a_witness_that_is_gone` with real processes.
`a_consent_ends_a_halt_in_which_one_log_of_four_is_left` shows the open part, and is expected to fail.
