# S2: witnesses on old disks forked the world

**Partly fixed.** More than a third who are restored and rebooted, and whose votes in an open view nobody shows, can still make two cuts final. A dearer rule could close that, and was only modelled.
The world also forks if some signers of a tick are wiped and all the others restored and rebooted, since a lost log's answer counts towards everybody. To leave it out would need vouches after each blackout that costs a disk, and was not tried.
A few more restores remain that no rule can notice: see [Old disks](../../docs/witness-protocol.md#old-disks).

**How it showed.** One witness of four stopped, and the world went on. Then a second stopped, two came back on backups, and the first returned. Those three certified a second history,
and actions with receipts vanished. Nobody cheated. It happened with real processes, and with 64 simulated witnesses.

**Cause.** In a halt a witness trusted any log that seemed whole, unless a peer showed a single vote that it lacked. Peers keep votes only in memory, and a backup seems whole.
So a quorum could form in which nobody knew of the newest ticks. A finalization with the witness's own forgotten signature was ignored, and a peer's newest notarization was never shown.

**Fix.** An answer to a roll call shows the newest notarization, and the engine starts beyond it. A log ends a halt only if it is *sure*, or 22 sure peers have answered, or everybody has. Until then it serves no player.
It is sure by a mark on a tmpfs that agrees with it, by `hollowmere vouch`, or once the tick of its nonce is certified. A mark that is ahead, or a finalization with a forgotten signature, makes it *old*.
An old log waits like a lost one. But it counts as whole after a consent, or restoring 43 data folders would have ended the world. And the mark holds the last 40 votes themselves,
so a log that was restored with no reboot needs no consent once everybody has answered, unless a peer has shown a vote that it lacks.

**Cost.** If a witness is absent and fewer than 22 are sure, as after most machines have rebooted, a connected quorum waits for vouches. So does a founding that lacks a witness.
More restores need a consent. Each vote writes a small file in memory, and each admission may take one more sync. The roll call's messages have new fields, so all witnesses must run the new build,
and an older build cannot read the journal's entries that say "old".

**Attack.** A second reader found a fork with no cheat: two of four restored and rebooted, beside one that had been away and the third signer, whose log was lost or old. That one now answers no roll call while its mark is ahead of all that it was shown. If it was wiped, the fork remains.
Three more holes were mended. A log that was old or in doubt still answered the lease's probes, and so did one that had been shown later final ticks, so a stale tick could pass for the newest.
Beside a dead witness, restored and rebooted logs could resume only by a false vouch: now `consent --without` serves them too. And a mark's folder that was deleted under a running witness never came back.
171 fresh seeds with restored disks passed, and so did 32 workloads of kills, power cuts and restores around a hand-over. A backup of an unused log was only read.

**Tests.** In `crates/lab/tests/lost_disks.rs`: `old_disks_that_are_shown_a_finalization_with_their_own_later_vote_make_no_fork`, `a_certificate_that_is_completed_after_the_roll_call_makes_no_fork`,
`old_disks_that_nobody_contradicts_wait_for_the_witness_that_has_the_newest_ticks`, `three_restored_disks_of_four_resume_beside_the_one_that_has_everything` and `only_reboots_beside_an_absent_witness_need_vouches`.
With real processes: `beside_an_absent_witness_a_kill_needs_no_operator_and_a_reboot_needs_vouches`. Seeds from 1,000 on draw old disks beyond a third, with and without a reboot.
The attack added `a_mark_that_is_ahead_of_every_log_holds_up_the_restored_until_a_consent`, `a_log_that_is_old_or_in_doubt_answers_no_probe_on_the_word_of_a_cheat_and_a_stale_witness`, `a_log_that_may_be_a_backup_answers_a_probe_with_all_that_it_was_shown_to_be_final`, `a_consent_ends_a_halt_of_restored_logs_that_nobody_can_vouch_for`
and `a_folder_that_is_deleted_under_a_running_witness_is_made_again`. `restored_logs_do_not_vote_against_their_votes_in_a_view_that_was_still_open` and `the_answer_of_a_wiped_witness_lets_no_restored_logs_fork_the_world` show the open parts, and are expected to fail.
