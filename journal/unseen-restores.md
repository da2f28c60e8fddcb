# The forks and losses that no witness can prevent

**Decision.** The cases below are [assumptions](../docs/reference/assumptions.md), each with a test that its bound is exact. Only rules that agree by chance stay an open bug.
**Reason.** In each, the witnesses see exactly what they would see after a harmless fault, from which the world must resume. A rule that stopped the one would stop the other for good.
What can be done is done: [any certificate that survives](known-certificates.md) on a witness's disks, or that it is shown, binds that witness, and the simulator checks this.

A review of the documents listed these cases, which had been called assumptions. Four [attempts](#attempts) were built. One narrows three of the forks, and the others each give up a promise. They were then listed as open bugs, with the expected failures that the tables name, which 6df7ebea has in `crates/lab/tests/unseen_restores.rs`.
That hid the one fork among them that could be fixed, and a test that fails with every signer faulty does not show where the bound lies. `assumptions.rs` has replaced them, and plays each with a third, and with one more, among four and among seven witnesses.

## The argument

Take two runs. In the first, a quorum stops after tick *t*. In the second, it certifies tick *t* + 1 and shows it to one player, and then all that its members can read goes back to tick *t*.
Both runs now have the same disks, marks, messages and operators' words. So the witnesses act alike in both. If they resume the first with other actions, they fork the second.
Only memory that did not go back can tell the runs apart.

## Forks

Each row names the harmless run that the witnesses cannot tell from the fork, and the promise by which they must resume it.

| Case | The harmless twin | Why the twin must resume | Built | Test |
| --- | --- | --- | --- | --- |
| Over a third return to snapshots that include memory. | They are paused at the moment of the snapshot, and go on at that of the restore. Memory, disks and the jump of the clock are the same. | A pause needs no operator. | short mark | `snapshots_with_memory_or_moves_back_…` |
| They move back to their old machines within ten minutes, without `move-out`. | They were stopped for as long. The other run wrote nothing to the old machine. | Nor does a stop of under ten minutes. | short mark | the same |
| Their disks silently lose synced data, the key's folder too, and operators vouch in good faith. | The power was cut at the moment to which the disks went back. | All data is there, and the vouches are true. | tick beside the key | `vouches_for_disks_that_silently_lost_…` |
| Whole machines are restored under a standing word. | The power was cut at the moment of the backup. | The word promises to resume unasked. It is off by default. | tick beside the key, no word | `restores_under_a_standing_word_make_…` |
| One cheat backs 21 restored machines, beside 21 that are sure and stale. | Those 21 lost power at the moment of the backup. The cheat is honest, was cut off with the stale, and sends the same messages. | Reboots need no operator while a connected quorum has 22 sure. | tick beside the key, one more backer | `one_cheat_beside_restored_witnesses_…` |
| Operators reopen with a third or fewer counted. | Those logs were lost with no later tick. | To refuse would halt it for good. It takes two flags, and `reopen show` makes it safe if anybody brings the newest certificate. | | `a_reopening_with_too_few_counted_…` |
| The same, by witnesses that have forgotten a hand-over whose successor is down. | There was no hand-over. They would learn it from any folder, archive or caller, and [from `reopen show`](bugs/shown-after-a-lost-hand-over.md). | The same. | | `a_reopening_by_witnesses_that_have_forgotten_…` |
| Over a third of the keys run twice, and the twins reach no common peer. | For each side, the other side is dead. | A connected quorum must go on. | | `twins_of_over_a_third_…` |

The argument covers all that a witness reads today. A hypervisor's generation id would show some snapshots, and a hardware counter some restores, where a machine has them. Neither was built, since we have no such machine to test on.
A counter on another machine is one more party that must be up and honest for each restart.

## Attempts

Commit bb2b17fb has the last three, each behind a value of `HOLLOWMERE_ATTEMPT`, and d66fde65 reverts it. Each ran alone, against the 15 tests of `unseen_restores.rs` and three of `lost_disks.rs`:
`kills_need_no_operator_…`, `beside_only_a_third_…` and `old_disks_that_nobody_contradicts_…`. Each broke a promise there, so we ran no more. The commit's `quorum-backs` is the same as one more backer with four seats, and was not run.

| Attempt | Gains | Costs | Result |
| --- | --- | --- | --- |
| [A tick beside the key](bugs/restores-that-spared-the-key.md) | No fork by the cheat, the silent loss or the standing word, if the key's folder is spared. | Restored logs that it finds no longer second. | kept |
| One more backer | The cheat forks nothing, even beside whole images. Two cheats would. | Four reboots of seven no longer resume unattended. So 42 of 64 would not. | reverted |
| A mark that lasts 5 s | A return to a mark that is 11 s old forks nothing. A snapshot of a running process reads no mark, and would still fork. | A world that is only killed for 11 s never resumes unattended. | reverted |
| No standing word after a reboot | The restore forks nothing. | A power cut never ends unattended, which is all that the word is for. | reverted |

## Losses

| Case | Why nothing helps | Test |
| --- | --- | --- |
| Every copy of a tick's record and batches is destroyed. | A state does not determine the actions that led to it. The world can resume, and history keeps the hole. | `history_outlasts_the_loss_of_every_log_and_archive` |
| Shared history loses more seats than its slack before repair ends. | Fewer fragments than a quarter hold fewer bytes than the ticks. Quicker repair narrows the window, but losses can come at once. Only more copies help, as in a full archive. | `shared_ticks_outlast_more_losses_at_once_than_the_slack` in `crates/history/tests/history/fragments/stories.rs` |

## Downloads after a fork

A node whose history ends at tick *t* is offered a later state. Only the headers in between show whether that state follows from *t*, since each names only its parent.
Tick *t* + 2 names the hash of a header that the node lacks, and a hash tells nothing of the parent inside it.
So if no peer gives tick *t* + 1, the node sees what it would see if that tick were destroyed, or its holders down, in a world that never forked. There it must download and serve.
So after a fork it can serve the other branch until a peer gives that tick, and then it stops with the evidence.
The test is `a_follower_finds_a_fork_beyond_a_tick_that_no_source_gives` in `crates/witness/src/driver/branch.rs`.

## Rules that agree by chance

A quorum whose first results agree sees what it would see under sound rules. Executing each tick *k* times would cut the chance of a coin toss at *k* times the cost, and never to nothing.
It would do nothing against rules that differ only on a machine or in a process that no witness runs. [luck.md](luck.md) has the figures, and what finds such a tick afterwards.
The test is `fickle_rules_get_no_signature_even_if_a_quorum_agrees_at_its_first_try` in `crates/witness/src/replica/tests/luck.rs`.

## Seeds beyond the promises

The odd seeds from 10^12 on have false words and reckless operators, and fail only on a panic or on a signature against a known certificate. Of the first 25, nine fork, five lose saved ticks and four never resume.
Two of those four go from one round of a reopening to the next. In 1000000000021 a waiver spoils the round, and the next plain stop drops the waiver. We did not trace 1000000000015. The lab's operators never leave a spoiler out, as `status` advises.
