# Bugs that the simulator found

A seed repeats its run exactly on one commit. On a later one it may draw other faults, so those that found bugs are frozen as
workload files in `crates/lab/tests/regressions/` (search there for `seed-210`). When they were frozen, at 7101467, each of the 48 had its seed's
fingerprint. The timing still shifts from commit to commit, so a file may no longer hit the same spot. Each entry names a commit on which its
seed fails or, failing that, the commit before its fix.
Those that cheats found are in [cheats.md](cheats.md).

None of these gave a wrong answer. Four would have stopped a witness or the whole world for good.

## In the system

### Seed 210: a witness never came back from a full disk

A peer was asking for history just as the disk failed. The answer waited for work on a task that had
been aborted, so it waited for ever, and it held the history log open. Every restart from the disk then
failed with "blob already open". Only killing the process would have helped.

Answers and players' reads now end when the stores they use are closed (d75f2cb). The simulated drive
refuses a second open only because the runtime's documentation says that the real one does.

### Seeds 783 and 12812: on slow links, a term that could not end

Round trips of 575 and 880 ms, and a restart. Two witnesses were in view 33 and two in view 31, each
pair voting to nullify its own view, so neither vote had a quorum. The engine says a quorum once;
whoever missed it fetches it, with a timeout of 500 ms. Our timeouts grow when terms fail, and this
term never failed. So no answer ever came in time.

| Option | Why not, or why |
| --- | --- |
| A longer fetch timeout | Moves the cliff, and makes each fetch from a dead peer slower on good links. |
| Grow the timeouts while nothing happens | They would also grow through every partition, and slow the recovery from it. |
| **While nothing becomes final, say the newest finalization and the notarizations after it again** | Costs nothing in a healthy world, and works at any distance. |

The first fix (483d6d9) repeated only notarizations. Seed 12812 showed a witness that lacked what the
others had since finalized and dropped (e3e1f16). 783 fails on d75f2cb and 12812 on 21cd947; later commits draw 12812 differently.

### Seed 2801: after a crash everywhere, all downloaded from each other for ever

All seven disks filled up in the 60 ms between showing tick 8 and writing it to history, and then the
power failed a few times. Each witness knew from its log of promises that tick 8 was certified, but
took only the number from that log and threw the certificate away. Being "behind" for 8 s, each began
to download tick 8 or later, and a downloading witness neither executes nor votes. Fails on 483d6d9.

Three changes (af9aecb), since each closes another way into the same trap:

- The certificates in the log go back into the pipeline, so a witness remakes the tick from its own disk.
- A witness waits for, or downloads, only a tick that more live peers hold than may lie. If nobody holds it, it votes.
- A download that began for slowness accepts the witness's own tick, in case the peers lose theirs meanwhile.

About 4,000 seeds with one to six faults had passed without finding it. It took a hail of 19 short ones.

### Seeds 204 and 11185: catching up at ten ticks a second

After 75 s away, a witness needed 11 s to sign again, against an allowance of 10. A history answer ends
with the peer's file; the fetch asked for 256 ticks at a time, got two, and asked for the rest one round trip
later. Seeds use files as small as 1 KB, so that sealing and pruning happen at all. Real files are
short only around restarts, so this one was mild. Jobs now shrink to what answers hold, and run side by side (e3e1f16).

### Seeds 204 and 210 again: the same seed gave different runs

They failed among 600 and passed alone. `tokio::sync::watch` spreads its receivers over eight lists, by
the thread's random numbers, so it wakes them in a different order each time. We had taken all of
`tokio::sync` for deterministic. The first guess was that logging changed the run.

Seeding tokio's generator needs an unstable flag. Sorting wake-ups inside the simulator would have left
the order within a task's own `FuturesUnordered`. So `hollowmere_network::watch` replaces it, and clippy
bans the other (d75f2cb). A test compares fingerprints between two processes.

### Seed 20116: the same, once more

That fix shrank only new jobs. One that was planned large still came a short answer at a time, and its finished pieces filled the
window. The rest of a short answer is now cut into jobs at once (8373b55). This also helps where empty ticks are followed by busy ones.
The cause was read from the code: the seed fails on cf8ec7b, but had stopped failing before this change.

### Seeds 20256, 23014 and 23328: two equivocating leaders in a row made a tick late

By 110 to 320 ms, in three of about 6,500 seeds at c7e56be. Where neither cut gets a quorum, the engine waits out its longest timeout, 680 ms, and
then a hop. The known miss begins only at four leaders in a row. Now a voter that hears a vote for another cut passes on the proposal that it
was given, and whoever holds two, both signed by the leader, times out at once (dd29d5c). The engine has no call for that, so we end its
voter's sleep early; a timeout is local policy, and never unsafe. The first idea, to set the engine's clock forward, would also have aged its record of who was last
heard, and could have made it skip the next leader.

### Seed 25277: a witness sat out its whole allowance for a twin that was gone

It refused to sign for 10 s after the last sign of another process on its key, and the allowance is 10 s. A live twin
shows itself again within a second, so now it is 5 s (ca35d11). Fails on dd29d5c.

### Seeds 40000..50000

Fifteen failed at 39ceda1 ([report](../bench/results/sim/2027-01-01-39ceda1.json)). We had blamed the stricter rules for forgetting, which explains four, below.
The others, with some that had been left over from the first 10,000, fail on cd0a26f or 39ceda1:

| Seeds | Seen | Cause | Fix |
| --- | --- | --- | --- |
| 48269, 49650 | A witness says that it signs, and never does | Its disk filled as it wrote the votes that peers had recalled. It waited for that sync for ever, and no longer watched the log. | It watches the log meanwhile, and starts again. |
| 49842 | A halt of 33 s | Two cheats sent votes to nullify with false signatures. The engine keeps a peer's first such vote, so once they were honest again, and needed, their true ones were "conflicting". | Such votes are checked before the engine sees them. |
| 48830 | 7 s late to vote | It started with its clock 6.6 s ahead. Once that was mended, its waits for a halt and for history began in the future. | No wait may have begun after now. Mending only the first of the two passed the seed once, by luck. |
| 41075, 47927 | The engine panics on a vote to finalize and one to nullify | Twins had cast one each, so no honest key signed both. The first fix (4098bc2) was sound, but still let two votes to notarize into the journal, and led to the next row. | |
| 47928 | A mended cheat waits as if it had forgotten | It was shown the second vote that it had cast as a cheat. | A vote that contradicts the journal is ignored: no later life of that disk can have cast it. |
| 43996, 44908, 6576, 2150 | Ticks of 2.1 to 3.9 s under equivocating leaders | One of the two cuts was notarized, and the next view waited out its timeout. The next leader lacked that cut. Half of the voters got the proof only after the next proposal had replaced its other half. | The whole term is given up, both cuts are passed on, and two proposals are kept. Three such leaders in a row now take 1,464 to 1,669 ms (8 runs of `leaders equivocating`). |
| 49800, 5000 | Ticks of 2.1 and 2.4 s with a bare quorum and 0.1% loss | One copy of a proposal was resent, which takes 250 ms where the timeout leaves 200. One vote to nullify then ends a good term. | A voter that hears over a third vote for a proposal which it lacks waits 150 ms more. A longer timeout for all would make three mute leaders late: they still take 1,858 ms at most. |
| 49995, 40235 and 55 more | Late recoveries on slow links, or with a slow witness in a bare quorum | Timeouts grew only after five failed terms, and anew after each restart. | While nothing becomes final, witnesses measure the round trip to the nearest quorum of voters, and set the timeouts by it. |

Then 5 of 50000..55000 failed, a few commits after 91ae1f6. Two are further down, and these are the others:

| Seeds | Seen | Cause | Fix |
| --- | --- | --- | --- |
| 50254, and the older 23776 | Halts of 21 and 26 s | A wiped witness needed everybody's answer, and one with a full disk could not start, so gave none. | Between its tries it answers roll calls, from what it can read. |
| 51624 | A mended flooder 42 ms over its allowance | Its lane kept a quarter of its quota for 20 s, and it rejoins through that lane. | 5 s. |
| 54400 | A tick of 2.1 s: a good leader failed before two mute ones | Voters had just asked a withholding owner for a batch, and asked the leader only when that request's retry came. | They ask at once when a vote needs it. |

Seeds 60000..61500 then all passed at bec5645, and 70000..70700 at 6c4b17d; 44 of them had 64 witnesses.

Of about 6,000 from 100000 on, at 2ab52e6, three failed. Two were honest keys that **voted twice**; neither forked the world:

| Seed | Cause | Fix |
| --- | --- | --- |
| 103284 | A bit flipped in the length of a log entry. That hid all that was written after it, and 25 s later a blackout showed that the synced votes were gone. | The reader tries each length that is one bit away. Two flips in one length still hide the rest of a segment. |
| 104533 | Peers kept a witness's last 8 votes. While terms failed in a row, votes to nullify pushed out one that a rollback had erased. | They keep 40. That is still a bound: some fifteen failed terms. |

### Seeds 200000..210000, and the close calls

[Four failed at 6676c14](../bench/results/sim/2027-01-01-6676c14.json), and four older ones still did. Mending eight seeds says little about the next 10,000, so the
simulator now also prints *close calls*. Nearly all were recoveries on links slower than 500 ms, under 3% of the seeds, where 10 s is only some twelve round trips. `--round-trip-min` runs those alone.

| Seeds | Seen | Cause | Fix |
| --- | --- | --- | --- |
| 204648, 100114 | A restart took 11 s on links of 1 s | It put its number in its lane only once it had caught up, and then waited four round trips. It also voted to nullify each view, not knowing how far its peers were. | It announces and measures as soon as it hears a quorum (3de5608). |
| 204648, 205888 | It executed in bursts, 2 to 4 s apart | Read from the code: one want for a cut got several answers, which pushed out the leader's newest proposals, which were then wanted. | A cut is offered once. |
| 45291, 205888 | 7 s to fetch 120 ticks | An answer still ended with the peer's file, and the first asked for 8 ticks. | A short answer goes on into the next files, and the first asks for 64 (af7669e). |
| 232, 760122 | A download of 8 or 10 s, in two rounds | A halt ended, and its snapshot was dropped. Second offers had replaced the first, so no holder was left to say so. We first blamed asking three peers at a time (af7669e). | A round ends when no peer offers its snapshot any more. That took 4 s off 760122. |
| 320540, 325832 | After a blackout, 3 s for each lost term | Only some knew of the last nullification. They timed out in the next term before the others got there, who then waited out their own timeouts. | In a halt nullifications are repeated too, and a voter gives up a term that has no quorum left. |
| 311513, 312763 | 8 s to be let in | Its number forked its lane beside its last life's batches, and lost. | It goes on from them (af15deb), unless they hold over a quota: behind a flood, it took 10 s (417124). |
| 654635, 608891 | Good leaders timed out after a halt | Voters had to fetch the parent cut, and then batches. A view has time for one fetch. | A new leader sends the cuts that it inherits, and after a halt names only batches that over a third hold (9d2d2ea). |
| 700541 | The same, with no time to spare | The leader itself fetched the parent, so its proposal took three hops. | On slow links, voters that see it ask wait longer. |
| 649742 | 8 s without a tick that two peers held | Asks that a split had lost made the next ones wait 2 s and 3 s. | The fetch starts afresh when holders come into reach, and waits 1 s unless answers are large (78c4359). |
| 739199 | A halt of 11 s after a blackout | One witness alone held five ticks, and the others asked all their peers in turn. | They ask those who claim the tick. |
| 209091 | A tick of 2,076 ms | Three leaders in a row died a moment apart, too late for the engine to skip them. Each cost 400 ms and a hop. | A new leader that shows no sign of work gets 300 ms, or 340 if it has just voted. |
| 2150 | A tick of 2,094 ms | Each of three equivocators cost five hops, since half of the voters had to fetch before a second cut came to light. | A term's first proposal is passed on at once, which makes it three. |
| 406343 | A tick of 2,948 ms, at 3de5608 | A mended flooder's lane was on probation. Two witnesses held 13 batches of it and the rest one, so only those two saw a quorum hold the first. They refused three honest leaders. | A leader also counts those whose tips it cannot follow (c4085ac), unless it knows of a fork: a review showed that a cheat could else get round the probation. |
| 404902 | 1,940 ms with 54 witnesses, a bare quorum and 0.1% loss | One lost packet ended a new term. Its second view waited for a slot while the voters counted down. | It is proposed at once, and a proposal that others have voted for gets 280 ms more (720cddf). |

Two more of these fixes did harm at first. The 300 ms, stretched on slow links, was less than a leader needs to fetch its parent, and a stale timer hit the next leader: 314711
failed by it. Now a leader that asks for its parent keeps the whole timeout, as does any on slow links. And sending three inherited cuts with every first proposal put six more packets
in front of it. With 64 witnesses, 21 killed and 0.1% loss, the slowest tick of 72 runs was then 2,090 ms, and is 1,811 at 720cddf.

A review of the fix for 739199 found that cheats could stall a witness: claims that came and went restarted its fetch and its wait for a download, and one false claimant hid the real holders.
Now a tick comes within reach only once, and claimants who bring nothing for 3 s give way to all peers ([lag.rs](../crates/witness/src/replica/catch_up.rs)). Only unit tests play these cheats. [One fetcher](fetcher.md) has since replaced the second rule.

| Seeds, of at most 10 witnesses | Code | Runs | Failed | Close calls |
| --- | --- | --- | --- | --- |
| 310000..330000, links of 700 ms or more | d8c46c8 | 316 | 2 | 18 |
| | 3de5608, which was tuned on them | 316 | 0 | 2 |
| 600000..660000, 500 ms or more | 3de5608 | 1,531 | 1 | 21 |
| | 9d2d2ea, tuned on them | 1,531 | 0 | 6 |
| 660000..720000, 500 ms or more | 720cddf | 1,558 | 0 | 11 |
| 730000..790000, 500 ms or more | after the fix for 700541 | 1,507 | 2: 739199, 760122 | 8 |
| 810000..870000, 500 ms or more | 7f93c43 | 1,540 | 0 | 11 |

### Seeds 900000 and up

| Seed | Seen | Cause | Fix |
| --- | --- | --- | --- |
| 902816 | A tick of 2,262 ms with a bare quorum, at 5eb104f | A lost packet ended a term. The new leader alone held nine batches of a dead witness's lane, and named them. Voters needed two fetches, and that term ended too. | A silent owner's batches are named only once over a third hold them (fcacf59). |
| 923217 | A halt of 35 s, at fcacf59 | Two rolled-back witnesses needed word from everybody. Two with full disks answered their roll calls, but never reported how far they had come. | Between its tries, such a witness reports, and claims no tick (4d310d7). |

## Which frozen seeds still reach their bugs

At 4b3e75a we undid each fix below in a copy, and ran its workloads, and then the crate's own tests. With every fix in place all 48 workloads pass.

| Seeds | What was undone | The workload | A direct test that fails |
| --- | --- | --- | --- |
| 41075, 47927, 47928 | ignoring a recalled vote that contradicts the journal | **fails**, all three | |
| 48269 | watching the log while recalled votes are written | **fails** | |
| 49842 | checking votes to nullify first | **fails** | |
| 50254 | answering roll calls with a full disk | **fails** | |
| 923217 | reporting with a full disk | **fails** | |
| 749 | not showing a downloaded tick at once | **fails** | |
| 210 | letting go of closed stores | passes | `work_that_never_ends_lets_go_of_the_stores_when_they_are_closed` (new) |
| 25277 | remembering a twin for 5 s, not 10 s | passes | `a_newcomer_on_a_key_in_use_refuses_to_vote` (extended) |
| 204, 11185, 20116, 45291 | answers that go on into the next files. The fetcher's older fixes have since been rewritten. | passes | `a_minute_of_ticks_in_tiny_files_comes_in_a_few_round_trips` |
| 204648, 205888 | offering a cut once | passes | `an_answer_that_comes_again_and_again_pushes_out_no_proposal` |
| 103284 | trying lengths that are one bit away | passes | `a_flipped_bit_in_a_length_hides_no_later_entry` |
| 417124 | not resuming behind a backlog | passes | `a_restarted_owner_does_not_queue_behind_a_backlog` |
| 739199 | asking those who claim the tick | passes | three tests in `lag.rs` |
| 2801 | waiting only for a tick within reach, one of its three fixes | passes | `a_witness_waits_for_a_certified_tick_only_if_more_peers_claim_it_than_may_lie` (added later) |
| 30186 | waiting for the notarization of a recalled vote to finalize | passes | `a_witness_that_is_shown_its_vote_to_finalize_votes_only_once_it_has_the_notarization` (added later) |
| 104533 | keeping 40 of a peer's votes, not 8 | passes | `a_peer_can_still_be_shown_its_votes_after_fifteen_terms_have_failed` (added later) |
| 100114, 204648, 315162 | announcing while it catches up | passes | `a_witness_that_is_still_catching_up_announces_its_start_once_it_hears_a_quorum` (added later) |
| 232, 760122 | ending a download's round when no peer offers its snapshot any more | passes, both (at 8596c2d) | `a_round_ends_at_once_when_second_offers_leave_its_snapshot_no_holder` (added later) |

At 4b3e75a no test caught the fixes of 2801, 30186, 104533 and 100114 being undone. The tests that were added later pass, and each failed at its own assertion in one build with all five fixes undone.
The workloads of those four rows were not run again.

For 2801 and 30186 we also tried twelve short stories each, a fault apart by 50 ms, and none reached the bug. Whether a workload bites depends on the commit: just before, at 8346270, 315162 and 417124 failed
with their fixes undone, and 48269 did not.

After the tick got its seed and the game its new rules, we undid the fixes of the first six rows again. The workloads of 48269, 49842, 50254, 923217 and 749 still fail.
Those of 41075, 47927 and 47928 run differently without their fix, but break no promise, so `a_shown_vote_that_contradicts_an_earlier_one_is_ignored` now guards it.

Not checked:

- Those about leaders' timeouts, probation and the rule against censorship, whose code was replaced: 783, 6576, 20256, 23014, 23328, 40235, 43996, 44908, 49995, 51624, 209091, 314711, 406343, 700541 and 902816.
- Those that found a mistake in a check, not in the system: 226, 41552, 44065, 200429, 404031 and 501580. Of these, 200429 and 501580 still have a forgotten vote to excuse.

## Still open

- Cheats that claim a batch to the voters and deny it to the leader could bring about 406343 on purpose, while its lane is on probation. None of our cheats does this.
- On links of nearly 1 s, a recovery can still use all of its 10 s. 680178 has 0.1 s to spare. 561774 was 65 ms late at a49bda7, and was not diagnosed.
- When a quorum's clocks run ahead and are set back, nothing is due for that long. In 400305 that took 7.7 s of the 10.
- Three faulty leaders in a row on links of 240 ms leave under 100 ms to spare.
- 1977 and 7250 failed on time at bc0a32a, have passed since, and were never diagnosed.

## In the checks

A check that fails wrongly is replaced by one as strict. Each change was read by somebody who had not made it.

- **Seeds 3, 6, 9 and 20 more of the first 187: "the history lacks the last tick".** The run cut all power and read the
  history logs. But the newest tick is, by design, only in the logs of lanes and promises for 60 ms. Now all witnesses
  restart after that cut, and must come to the same hashes and move on (82c3f40). So every seed also tests a blackout.
- **Seed 226: a witness voted twice in one view.** It had been rolled back while all its peers restarted, so none
  remembered its vote. That is the unnoticed forgetter of [forgetting.md](forgetting.md), who counts among the 21. The audit now counts
  such a pair of *votes* instead of failing, but only if that witness lost its disk between the two, and the faults left a quorum
  without word of the first. Two attestations are never excused. The review found the first version too wide, since it took a slow disk or a wrong clock
  for faults that silence a witness. A second review found it still too wide: it excused 78 of 10,000 seeds. Now
  ([forgetting.rs](../crates/lab/src/check/forgetting.rs)) the fault must have erased that very vote, the world must have stood still, a wiped witness's peers must *all*
  have lacked word, and cheats and such forgetters together must stay within the bound. All 78 meet that: most are a leader whose last proposal no peer remembers.
  Our first version asked for a halt right up to the second vote, and wrongly failed 41552 and 52692, where that vote lagged behind the first new certificate.
- **Seed 5821: an "honest" witness showed false scenes.** It had been told to lie, and the world halted before a true tick replaced its
  last lie. The check was right; the injection now ends with its fault (04933f3).
- **Seed 23776: a wiped witness was "overdue" while five others had full disks.** It waited, as designed, for a quorum of the others. For a while we counted a full disk
  as not up. That was more lenient than the definition, and is undone, and the system is mended instead.
- **Seeds 3738, 41049, 42018, 43020, 44065 and 51626: halts of up to a minute, in a split whose larger side needed a wiped or rolled-back witness.** It waited for the heal, and
  [no rule can end that halt safely](forgetting.md#limits). The check had counted those beyond the split as up. Now, in a split that leaves no side a quorum of the others, the allowance
  runs down to 10 s and holds there. **This is more lenient than the letter of the definition.** Our first version held all of it, which the review found too wide.
- **That review also tightened four checks.** A forgetter's allowance now runs whenever everybody is up; before, wiping over a third stopped it for good. The miss of four faulty
  leaders asks that the lead really passed through them. A clock that was ahead excuses an early certificate only for boundaries that it can have shown. And a `slow` witness's vote counts as
  unheard only if it stopped before the vote left.
- **Slow links excused late recoveries too**, though the known miss is late ticks alone. Without that excuse, 56 of the 175 seeds that had used the miss failed. See the table above.
- **Faults from outside** excused their whole written span, and forbade no certificate. Now each host records when it was really down, and exactly that is judged, like an injected fault.
- **Seed 200429: a rolled-back witness voted twice, and the check saw no halt.** It voted while its peers were down or dying, and all restarted: the stated limit. The world then stood still for 9 s,
  but clocks 7.5 s ahead had certified those ticks *before* the vote. Only a certificate that appears after the vote now ends the halt (72caa3e). No rule avoids that vote: everybody would have to sit out the newest view.
- **Seed 404031: a tick was certified "while no side held a quorum".** The seventh vote came from the twin of a witness that had been killed. The check was right by the log of faults; now a kill hits the twin too (10c7224).
- **Seed 501580: a wiped witness voted to nullify a view that it had voted to finalize.** A `slow` fault held the first vote back, and a new build replaced the process before it left, so nobody
  could know of it. The check counted only kills and pauses as such a stop. It had also hurried the second vote, by giving up a halted term at once, which one that lost its disk no longer does.
  The review found that change too wide. A vote now counts as heard if a second bad build kept the process, or if it was to nullify, which the new process repeats.
