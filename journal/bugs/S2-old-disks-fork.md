# S2: witnesses on old disks forked the world

**Fixed,** by [replacing the rules](../restarts.md). The fixes below still forked the world if every signer of a tick was restored from an image and rebooted, since no rule can tell that from a loss of power. Such a world now waits for its operators.

**How it showed.** One witness of four stopped, and the world went on. Then a second stopped, two came back on backups, and the first returned. Those three certified a second history, and actions with receipts vanished. Nobody cheated. It happened with real processes, and with 64 simulated witnesses.

**Cause.** In a halt a witness trusted any log that seemed whole, unless a peer showed a single vote that it lacked. Peers keep votes only in memory, and a backup seems whole.

**Earlier fixes.** An answer to a roll call shows the newest notarization, and the engine starts beyond it. A log ends a halt only if it is *sure*, or 22 sure peers have answered, or everybody has with a whole log. Until then it serves no player and answers no probe. It is sure by a mark on a tmpfs that agrees with it, by `hollowmere vouch`, or once the tick of its nonce is certified. A mark that is ahead, or a finalization with a forgotten signature, makes it *old*, and it waits for a consent unless the mark holds all that it lacks.
Attacks on that rule found three more forks. A wiped signer's answer counted towards everybody, and no longer does. Restored logs voted against their forgotten votes in an open view, which an absent witness held: now each of their votes waits until 22 sure peers have cast the same, and an answer also shows the caller's votes in nullifications. And a consent gave up ticks that were known of: now it has no effect while the witness's state, its mark, or the `--newest-tick` that it names is beyond every log. It must name that tick, unless 22 are sure or the key's own mark holds all its later votes.
Last, a restore from copied files is noticed by their times, and such a log does not count towards everybody. Inode numbers and birth times would miss a copy over the old files, and a file that never changes would be skipped by `rsync`, so neither is used.
Five more ways back went unnoticed, and with real processes the old logs voted unasked in each: `rsync -r --checksum`, `cp -r` of one or all of the log's subfolders, a folder that is moved back, a link that is pointed back, and an agreeing mark in a second mark folder. Now the log folder holds two dated copies of the mark: restored, they lose their date, and left alone, they are ahead of the log. And before its first signature a start notes beside the key which log and mark it uses. A first version noted that at each start, and would have doubted a true disk after a start without it.

**Cost.** If a witness is absent or has lost its log, and fewer than 22 are sure, a connected quorum waits for vouches. So does a founding that lacks a witness. Beside an absent witness, a rebooted one's first votes take a hop longer, and it needs a vouch if too few of the sure go on voting. More restores need a consent, and beside fewer than 22 sure logs its operator must find out the newest tick. Each vote writes a small file in memory. The roll call's messages, the journal and the signed consent have new fields, so all witnesses must run the new build. Those waits are not rare in a storm of kills, reboots and lost disks: two of the four random plots of `audit/users` ended in one.
If the whole world reboots, a log that was moved to a new disk or given a new owner or mode since its last sure start needs its operator's vouch. So does one that is moved before a late founding, and a key whose folder was renamed. A copy, `chown` or `chmod` that includes the notes beside the key makes the mark unsure. Two files of a few kilobytes are written twice a second without a sync, and a start's first vote waits for four syncs.

**Attack.** A second reader found that a consent which named no tick still forked the world, also where a sure mark had merely fallen behind and its witness then counted as one more log. Hence the last rule above. A witness that its mark had admitted also answered probes with an earlier tick than the mark's, which a unit test showed, and which is mended. Held votes in certificates, suspended journals and the rule of 22 signers were only read, and no fork was found there.
A third reader attacked the rule for copies. A start with a clock before the founding wiped out the signs of a restore: now the files' own times count too. A start that had replaced a failing log file on a slow disk, and was then killed, left a false sign: now it dates the file after the rename.
A script that writes as a log does lost power ten times each on ext4 (plain, with fast commits, and without a journal), XFS and btrfs, and left no false sign. A backup that touches its source (`cp -al`, `tar --atime-preserve`) leaves one, like a change of owner. The guide says so. A fourth reader attacked the notes and the mark's copies. A key that came from a backup without its notes had lost its sure mark, so a halt needed vouches or a named tick: now a missing note says nothing (`the_marks_still_count_…`). A restore by checksums of a backup from before the first start deleted the copies and the notes, and the logs voted unasked: now a new log has the copies at once (`old_logs_wait_if_a_backup_from_before_…`). By reading, a `chmod` or `chown` of the key's folder looks like a move once its parent has changed too. That costs a vouch if the next start follows a reboot of the whole world, and the guide says so.

**Tests.** In `crates/lab/tests/lost_disks.rs`: `old_disks_that_nobody_contradicts_wait_for_the_witness_that_has_the_newest_ticks`, `a_certificate_that_is_completed_after_the_roll_call_makes_no_fork`, `only_reboots_beside_an_absent_witness_need_vouches`, `the_answer_of_a_wiped_witness_lets_no_restored_logs_fork_the_world`, `restored_logs_do_not_vote_against_their_votes_in_a_view_that_was_still_open`, `a_consent_that_names_the_newest_tick_has_no_effect_while_no_log_reaches_it` and `a_consent_that_names_no_tick_has_no_effect_if_the_mark_is_ahead_or_too_few_logs_are_left`. The fork through a nullification was only read: `an_answer_shows_the_callers_vote_in_a_nullification_of_an_open_view` tests the answer.
With real processes: `beside_an_absent_witness_a_kill_needs_no_operator_and_a_reboot_needs_vouches`. Seeds from 1,000 on draw old disks beyond a third, with and without a reboot. From the attack: `a_consent_that_names_no_tick_forks_no_world_whose_signers_were_restored_or_wiped`, `a_mark_that_fell_behind_lets_no_other_consent_do_without_the_newest_tick` and `a_witness_that_lost_its_disk_answers_a_probe_with_the_tick_in_its_mark`.
Copies: `a_world_does_not_fork_if_every_signer_is_rebooted_and_any_is_restored_from_files`, `every_usual_restore_of_files_is_noticed`, and with real processes `signers_that_are_all_restored_from_files_…`, `a_move_to_a_new_disk_…`, `a_start_with_a_clock_before_the_founding_…` and `a_start_that_is_killed_after_it_has_replaced_a_log_file_…`.
The five other ways: `old_logs_wait_…` in `crates/hollowmere/tests/operators/mishaps.rs`. Against false signs: `a_loss_of_power_after_edits_and_backups_needs_no_operator` and `a_start_without_the_disk_…`.
`a_world_does_not_fork_if_every_signer_is_restored_and_rebooted` shows what is left, and is expected to fail. So are `a_return_to_the_old_folder_after_the_key_has_run_from_a_copy_of_it_is_noticed`, `a_key_that_comes_back_with_its_old_folder_is_noticed_after_an_edit_there`, `a_restore_by_contents_that_takes_only_the_last_half_second_is_noticed` and the two `…_although_the_notes_are_lost`. The other exceptions in Old disks have no test of their own.
