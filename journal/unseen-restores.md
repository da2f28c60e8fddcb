# The forks and losses that no witness can prevent

**Decision.** The cases below stay open, each with a test that is expected to fail.
**Reason.** In each, the witnesses see exactly what they would see after a harmless fault, from which the world must resume. A rule that stopped the one would stop the other for good.
What can be done is done: [any certificate that survives](known-certificates.md) on a witness's disks, or that it is shown, binds that witness, and the simulator checks this.

A review of the documents listed these cases, which had been called assumptions. The options were weighed by reasoning, and none was built. The tests are in `crates/lab/tests/unseen_restores.rs`, unless another file is named.

## The argument

Take two runs. In the first, a quorum stops after tick *t*. In the second, it certifies tick *t* + 1 and shows it to one player, and then all that its members can read goes back to tick *t*.
Both runs now have the same disks, marks, messages and operators' words. So the witnesses act alike in both. If they resume the first with other actions, they fork the second.
Only memory that did not go back can tell the runs apart.

## Forks

| Case | It looks like | What was weighed | Test |
| --- | --- | --- | --- |
| Over a third return to snapshots that include memory. | a pause | A jump of the clock also follows a pause, so doubting at a jump would make every pause of a quorum need operators. A hypervisor's generation id would catch some restores, but only where it is given and changed. A counter outside the machine is one more party that must be up and honest for each vote. | `snapshots_with_memory_or_moves_back_…` |
| They move back to their old machines within ten minutes, without `move-out`. | a kill | The old machine has no trace of the other run. A shorter life for the mark narrows the window, and makes every longer stop need vouches. Peers that saw the later votes show them, but in this case there are none. | the same |
| Their disks silently lose synced data, or a repair cuts their logs between two entries, and operators vouch in good faith. | a power cut | The mark catches this until a reboot, and a later state or archive after one. A second synced file with the log's length would double each vote's syncs, and catch only a loss that spares that file. | `vouches_for_disks_that_silently_lost_…` |
| They are restored under a standing word. | a power cut | The word exists to resume without asking. It is off by default. | `restores_under_a_standing_word_…` |
| One cheat backs restored witnesses, beside a third that are sure and stale. | reboots beside honest backers | Each further backer that is required bears one more cheat. But then 42 reboots no longer end without operators, and to bear 21 cheats takes 43 backers, which is no seconding at all. This one is a choice between two promises. | `one_cheat_beside_restored_witnesses_…` |
| Operators reopen with a third or fewer counted. | the loss of those logs with no later tick | To refuse would halt such a world for good. It takes two flags, and `reopen show` makes it safe if anybody brings the newest certificate. | `a_reopening_with_too_few_counted_…` |
| The same, by witnesses that have forgotten a hand-over whose successor is down. | a world without that hand-over | They learn it from any folder, archive or caller that has it, and [now from `reopen show`](bugs/shown-after-a-lost-hand-over.md). With none of these, no message differs. | `a_reopening_by_witnesses_that_have_forgotten_…` |
| Over a third of the keys run twice, and the twins reach no common peer. | a split | Each side has a quorum and hears nothing of the other. A quorum that is cut off must go on. | `twins_of_over_a_third_…` |

One more case has a fix left to try: [a mount point that was once used](bugs/unmounted-archive-counts-as-read.md).

## Losses

| Case | Why nothing helps | Test |
| --- | --- | --- |
| Every copy of a tick's record and batches is destroyed. | A state does not determine the actions that led to it. The world can resume, and history keeps the hole. | `history_outlasts_the_loss_of_every_log_and_archive` |
| Shared history loses more seats than its slack before repair ends. | Fewer fragments than a quarter hold fewer bytes than the ticks. Quicker repair narrows the window, but losses can come at once. Only more copies help, as in a full archive. | `shared_ticks_outlast_more_losses_at_once_than_the_slack` in `crates/history/tests/history/fragments/stories.rs` |

## Downloads after a fork

A node whose history ends at tick *t* is offered a later state. Only the headers in between show whether that state follows from *t*, since each names only its parent.
If no peer gives tick *t* + 1, the node sees what it would see if that tick were destroyed, or its holders down, in a world that never forked. There it must download and serve.
So after a fork it can serve the other branch until a peer gives that tick, and then it stops with the evidence.
The test is `a_follower_finds_a_fork_beyond_a_tick_that_no_source_gives` in `crates/witness/src/driver/branch.rs`.

## Rules that agree by chance

A quorum whose first results agree sees what it would see under sound rules. Executing each tick *k* times would cut the chance of a coin toss at *k* times the cost, and never to nothing.
It would do nothing against rules that differ only on a machine or in a process that no witness runs. [luck.md](luck.md) has the figures, and what finds such a tick afterwards.
The test is `fickle_rules_get_no_signature_even_if_a_quorum_agrees_at_its_first_try` in `crates/witness/src/replica/tests/luck.rs`.

## Seeds beyond the promises

The odd seeds from 10^12 on have false words and reckless operators, and fail only on a panic or on a signature against a known certificate. Of the first 25, nine fork, five lose saved ticks and four never resume.
Two of those four go from one round of a reopening to the next. In 1000000000021 a waiver spoils the round, and the next plain stop drops the waiver. We did not trace 1000000000015. The lab's operators never leave a spoiler out, as `status` advises.
