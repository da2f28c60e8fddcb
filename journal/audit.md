# The audit

**The problem.** The lab's checker was written by those who wrote the witness, and shares its types and its beliefs. So a second client and
checker were written in Python from the brief and `docs/` alone, against the shipped program: [audit/PROMISES.md](../audit/PROMISES.md).
Its reports, the failing ones too, are in `audit/reports/`.

## Findings

| | On | What | Story |
| --- | --- | --- | --- |
| 1 | `292899c4` | A witness killed within 50 ms of showing a tick did not have it in its history log (5 of 5; 0 of 28 later kills), against a sentence in `docs/reference/history.md` | any kill just after a tick |
| 2 | `292899c4` | **A fork, with no cheat.** Of 7, two were cut off at tick 18 and five went on to 24. Three of the five were wiped and started beside the two. They vouched for each other, and certified other hashes from tick 19. Afterwards a witness with the true ticks "repaired" itself onto the fork | `a_third_wiped_meet_the_stale` |
| 3 | `292899c4` | A follower on an old disk served tick 3 as the newest after tick 8 had been seen, on the word of a witness that was not ready itself | `all_killed_and_an_old_disk_returns_first` |
| 4 | `30e42da4` | In 2 of 5 tries a wiped witness completed a quorum in a halt, where the guide says that it waits for a quorum of the others. No fork came of it | `wiped_witness_would_complete_the_quorum` |
| 5 | `30e42da4` | On a machine with a busy disk, nodes took up to 97 s from their start to their first line of log | any start |
| 6 | `598915d0` | After the fix for 4, more than a third wiped at once halt the world for good, with all connected and the others holding every tick | `a_third_wiped_at_once` |
| 7 | `598915d0` | With 7 witnesses, one that had forgotten its votes still completed a quorum in a halt | `…_would_complete_the_quorum` |
| 8 | `598915d0` | A rolled-back witness served tick 77 as the newest after 79 had been seen, while its peers were starting | `all_killed_and_an_old_disk_returns_first` |
| 9 | `598915d0` | One disk of 18, started alone, did not write the record of the last tick that its witness had shown | a kill just after a tick |
| 10 | `b34951e` | All were killed when one witness alone had shown tick 93. The other three came back first, were a quorum, and served 92 as the newest. In 1 short run of 3 on two cores | `all_killed_and_the_first_to_show_a_tick_return_last` |
| 11 | `7fab5bc` | After a heal, one of two wiped witnesses voted again and reported tick 100 while it knew of 106. On its word and a stale peer's, the other served 100 as the newest. In 1 short run of 4 | `a_third_wiped_meet_the_stale` |
| 12 | `9df388d` | One disk, started alone, had the certificate of the last tick shown and could not execute it. We infer that the cut's finalization was not in its log: that waited for a later vote's sync, and the leader was paused. Now it is synced at once, and a tick that is certified before that waits for its record | a kill just after a tick |
| 13 | `2ab52e6` | A witness that lagged after a pause showed ticks 146 and 147 together and was killed 31 ms later. Its disk had the header of 147, but 38 of its 203 inputs were in no file, so alone it never wrote the record. The others had the tick. 1 disk of 166. Fixed in `6676c14`: a tick is shown only once the batches fetched for it are synced too. It now has a test (`orderer/tests.rs`), and writing that showed two more holes: see below | `too_many_paused`, then a kill; seed 1 |
| 14 | `2ab52e6` | Seven ticks came late, the worst by 5.9 s, with five of seven up. Each halt had counted as a slow network, until one witness's timeouts stood at 750%, and after a pause each link stalled for 1.25 s. Fixed in `b77f1dc` to `d123d45`: [ordering-engine.md](ordering-engine.md#a-halt-is-not-a-slow-network) | `too_many_paused`, then two kills; seed 2 |
| 15 | `6676c14` | A follower, wiped 2.6 s before, gave a tick 3.5 s old without surroundings, against `docs/reference/protocol.md`. Any node could, just after a start or a download, to a player who resumed before its first state. Since `976d29f` it says `not_ready` until that tick is seven ticks old. Staying unready that long for everybody would have added 4 s to many starts | `follower_returns_while_a_minority_is_behind`; seed 1 |
| 16 | before `b43212b` | A wiped witness showed the tick of the state that it had downloaded, and was killed. That tick's inputs were on the others' disks only, against `docs/reference/history.md`. Since `b43212b` it answers from the next tick on, so in a halt not at all | `killed_again_while_catching_up`; seed 3, in a developer's run |
| 17 | before `d75195c` | Ticks came up to 5.1 s late with a bare quorum, two of whom had started together. Ordering went on and signing did not, so we infer that those two had no link. The p2p library refuses a peer that it dialled in the last 500 ms, and both keep dialling: in 300 simulated starts a link took up to 4.5 s. Now the later of two dials only at its start and every 4 s, and it is 1.65 s at most. A shorter wait would help on loopback only: over long links the dial itself takes as long | `every_disk_harmed_in_turn`; seed 5, in a developer's run |
| 18 | `5667d09` | The last witness moved to an address that nobody knew. It took 15.2 s to sign again, and when it had to carry the quorum two ticks came up to 0.7 s late. We infer that the fix for 17 let it dial one peer every 4 s. Fixed by `db6a172`, with dialling in turns of 1 s | `first_and_last_move_house` |
| 19 | `5667d09` | Writes failed for 3 s. A witness and a follower then repeated the old error for 90 s, until killed, although the disk worked. Nothing was lost. Since `db6a172` the program then runs itself anew | `writes_fail` |
| 20 | `fcacf59`, `4d310d7`, `a8f428e` | A witness's files were overwritten in spots while it ran. It went on, and was killed 13 s later (in the other run, stopped after 24 s). Started alone, its disk ended one tick before the last that it had shown. In the end every node had that tick. On `a8f428e` one ended four ticks short. It had to execute them again, and a rotten checkpoint, or a rotten length in a log, kept it from that. Now a tick is shown only once its record is synced: [showing.md](showing.md) | `every_disk_harmed_in_turn`, then a kill or a stop; seeds 686153 and 1 |
| 21 | `4d310d7` | Writes failed for 3.5 s. A witness started again from its disk three times, the last just as the disk worked again. It logged `CatchingUp`, then nothing for 90 s, and never got ready, against `docs/operating.md`. A new process signed in 3 s. The world went on, and nothing was lost. Ordering had failed, and the witness's loop spun without yielding, so nobody saw the error: see below | `writes_fail`; seed 2 |
| 22 | `a8f428e` | Seven ticks came late, the worst by 5.9 s. A witness had moved house 2 s before, and two others were killed, so it had to carry the quorum. Acted out again, the mover signed with a link missing in 7 of 24 moves: peers who were dialling its old address refused its calls, as in 17 and 18. Since `e0df50d` dialling and answering are separate, and it has all links in 0.05 s: [links.md](links.md) | `first_and_last_move_house`; seed 1 |

We took finding 1 for a wrong sentence: the certificate and the inputs were on disk, in other files. The check was replaced by one of the corrected
sentence: a copy of such a disk, started with every peer dead, must write the tick's record. At first it asked less of a follower, which might lack that one tick; a review undid that, and followers now write first. Since finding 20 witnesses do too, so the first sentence is true after all.
Finding 2 was fixed in `30e42da4`, 3 in `598915d0`, and 4 and 6 to 9 in `964add1`, and 10 to 12 right after the commits named ([forgetting.md](forgetting.md)). **5 is open**: see below. The late ticks in the report on `30e42da4` fell while the machine had five times more work than cores.
A run that gets stuck gathers no history, so the checks that need it fail too, as in the report on `598915d0`.

The story of finding 2 also forks with three disks **rolled back**. To those five, that is the same as a bare quorum that restarts, which
must work. The only other choice is to wait for everybody after each restart, so it is a stated limit: old logs count among the third.

**The documents** were enough: hashes, proofs, frames and signatures all worked at the first try. They did not give the order of a citizen's
receipts, what `ready` means in `/v1/status`, what a running witness answers while cut off, or the limit on old logs. One link was dead.
`docs/reference/rules.md` did not define "the order of citizens in the tick". It does now, but nobody has executed the rules from it.

**A second auditor**, who had not read the program either, made the pass on `2ab52e6`. It added damaged disks, pages and five checks to the full run;
none of those found anything. Each new check was seen to fail on doctored facts, once and by hand; `selftest.py` now has a case for each.

**Finding 5 stayed, until [the first option below was taken](bugs/T8-slow-recoveries.md).** Commonware's runtime calls `syncfs` on the log's file system before any of our code runs, so that what a killed process
left in the cache is durable before it is read. It has no setting for that, and its storage cannot be had without it. It costs time only, and none on a disk of its own.

| Option | Why not |
| --- | --- |
| Define our own `syncfs`, which syncs only the log's files | 25 lines, but it replaces a libc function for the whole process, in `unsafe` code |
| Start the runtime in a folder in memory, then make that a link to the log | if the link is ever cleaned away, the runtime makes the folder anew, and votes are "synced" to memory |
| Our own storage, or a patched copy of the runtime | we would maintain the code on which every vote's safety rests |

**Finding 21 was a busy loop.** The witness's loop waits, among other things, for a new agenda from ordering. When ordering fails, that wait ends at once, at every turn.
The error is watched one level up, in the same task, and is seen first unless it comes while the loop is at work on another thread. So the simulator, with its one thread, could never show it.
We failed all nodes' writes, up to twelve times in a run. On `73123db` a witness hung in both of two runs, and in the one that we looked into, a thread was at 100% in that loop; after the fix none did in 24 such spells.
Neither of the two had restarted in that spell, so the watchdog of `a8f428e` did not even look. It is gone, and `witness/tests/failures.rs` forces the race.

**A second reading** of the fixes after `2ab52e6` found three holes. Each has a test.

- Ticks that became final during a download counted as synced, although their batches were fetched later (`7d00356`).
- A witness that had shown a tick and then skipped some cuts could not find that tick again alone: the walk back from its newest cut ended at the gap (`7d00356`).
- The search for a flipped length in a log was still quadratic in any run of small numbers other than zeros (`64df12a`).

**A developer's full runs** while fixing these, on a shared machine. They are no independent pass, and their reports are not kept.

| Code | Seeds that passed | Failed |
| --- | --- | --- |
| with the fixes for 14 and 15 | | 2: five ticks late, by up to 0.57 s, as three leaders in a row failed with a bare quorum. The machine had about three times more work than cores; the cause is not known |
| and those of the second reading | 1, 2; then 2 | 3: finding 16 |
| `b43212b` | 1, 2, 3, 4 | |
| about `4567beb` | 2, 6, 7 | 5: finding 17 |
| `d75195c` | 1, 5, 8, 9 | |

A review then found that **one cheat could panic every orderer**, with an unchecked vote for a view near 2^64, whose term's end overflowed: once when passed on,
and once when its sender's term failed. The sum now saturates, and a test sends the largest numbers in every message of ordering (`lab/src/fuzz/committee.rs`).

## The last pass

A third auditor, who had not read the program, added three stories, clients that follow an area, and the checks `greets` and `keeps_talking`. The stories come
last, so a seed's earlier faults are drawn as before. A run that is stuck in a story still fails, but now starts all nodes anew, so that the other promises can be judged.

| Code | Run | Verdict |
| --- | --- | --- |
| `5667d09` | full, before the additions, seed 3; short | passed |
| `5667d09` | the three new stories | **failed**: findings 18 and 19. It got stuck, so the checks that need history failed too |
| `5667d09` | the second half of `writes_fail` alone, from an edited copy; no report is kept | **failed**: 19 again |
| `5eb104f` | full, seeds 1, 2, 678908 and 655681, the last two drawn at random; none repeated | all passed; the slowest tick with a healthy quorum took 0.72 s |
| `5eb104f` | short | passed |
| `fcacf59` | full, seeds 1, 2 and 291058, the last drawn at random; none repeated | all passed; the slowest ticks with a healthy quorum took 0.41, 0.25 and 1.59 s. The cause of the last is not known |
| `fcacf59` | full, seed 686153, drawn at random | **failed** `never_lost`: finding 20. It was stopped for lack of time, and its record was judged afterwards |
| `4d310d7` | full, seed 1 | **failed** `never_lost`: finding 20 |
| `4d310d7` | full, seed 2 | **failed** `recovers`: finding 21. The second half of `writes_fail` was not reached |
| `4d310d7` | full, seeds 459195 and 225081, drawn at random | both passed; the slowest ticks with a healthy quorum took 1.14 and 0.86 s |
| `a8f428e` | full, seed 686153 | **failed** `never_lost`: finding 20 again. A witness was stopped 27 s after its files were overwritten in spots. It had shown tick 357; started alone, it mended a file's header, but its disk ended at 353. In the end every node had all ticks |
| `a8f428e` | full, seed 1 | **failed** `on_time`: finding 22 |
| `a8f428e` | full, seeds 2 and 547989, the last drawn at random | both passed; the slowest ticks with a healthy quorum took 0.44 and 0.55 s |
| `337a70f` | full, with stricter checks, seeds 1, 686153 and 329352, the last drawn at random; none repeated | all passed; the slowest ticks with a healthy quorum took 0.47, 0.88 and 0.72 s. All 286 logs examined after a kill had the tick shown |
| `337a70f` | short | passed |
| `3650234` | full, seeds 1, 686153, 713846 and 288429, the last two drawn at random; none repeated | all passed; the slowest ticks with a healthy quorum took 0.41, 0.41, 0.44 and 0.56 s. All 385 logs examined after a kill had the tick shown |
| `3650234` | short | passed |
| `3a4dc7d` | full, seeds 1, 282221, 746808 and 390881, the last three drawn at random; none repeated | all passed; the slowest ticks with a healthy quorum took 0.49, 0.41, 0.42 and 0.41 s. All 384 logs examined after a kill had the tick shown |
| `3a4dc7d` | short | passed |
| `08faba1` | full, seeds 550264, 939706, 767368 and 840847, all drawn at random; none repeated | all passed; the slowest ticks with a healthy quorum took 0.41, 0.43, 0.38 and 0.17 s, and the slowest recovery 5.0 s. All 383 logs examined after a kill had the tick shown |
| `08faba1` | short | passed |

A fourth auditor, who had not read the program either, made the pass on `fcacf59`, changed no check, and read the third's additions. None weakens
an older check: a stuck story always fails `recovers`. Two of the new checks had blind spots, found by reading and closed [later](#stricter-checks):

- `keeps_talking` took the longest gap in the whole record for a stall of the audit itself, and subtracted it. That could excuse all nodes falling silent together.
- `greets` and `keeps_talking` saw only connections that got a frame, so neither caught a hello that is never answered.

A fifth, who had not read the program either, made the pass on `4d310d7`, changed no check and repeated no run.
A sixth did the same on `a8f428e`, with the four runs at once. Finding 21 showed in none of them.

### Stricter checks

A seventh auditor, who had not read the program either, tightened three checks and then made the pass on `337a70f`, with the four runs at once, at a load of 93 to 233 on 32 cores.
No story, limit or seed changed. Each change has a case in `selftest.py`; they were tried first on one run of two stories, whose report is not kept.

- `never_lost` no longer starts a disk alone to give it a second chance. On `a8f428e`, 31 of 96 disks in one run had needed that.
- The audit notes a pulse every 20 ms, so a gap in the record is now its own stall. With all nodes silenced in a halt, `keeps_talking` has 11 complaints; without the pulse it has none.
  The longest stall of these runs was 0.53 s.
- A hello must be answered in 1.3 s (`keeps_talking`), and a node may not hang up on it without a word (`greets`). Only the second is in the short run, as it needs no clock.

A seed fixes the draws, but not who leads or where a kill falls. So passing seeds 1 and 686153 is evidence about findings 20 and 22, but no replay of them.

An eighth auditor, who had not read the program either, made the pass on `3650234`, with the four full runs at once at a load of about 20, changed no check, and reviewed these changes (`5c6a94d`).
**Every check is at least as strict as before, and each changed one can fail**: the short run caught all 35 doctorings. On four real logs, `verify` also refused the very next tick after the last.

The excuse for a wordless close weakens nothing, since no such close was judged before. Of 40,708 hellos it excused nine: two at a kill, and seven after failed writes.
Those seven came 1.2 to 2.1 s after the disk worked again, one to a node, and the node answered again within 0.07 s. We infer that it was running itself anew. Three blind spots remain:

- After failed writes the excuse lasts until all are ready, here up to 9.5 s, although running anew takes an instant. A node that hung up on everybody for that long would pass `greets`.
- A close with no goodbye *after* the `Status` is not judged. In these records, every one was of a node that was killed or stopped.
- A hello that could not be sent, or whose client had also submitted, may be hung up on. These records have neither case.

A ninth auditor, who had not read the program either, made the pass on `3a4dc7d`, with all five runs at once, and changed no check. By its developers' account, the program
differs from `3650234` only in the priority of two kinds of thread. The load was 4 to 17 on 32 cores, so this pass says little about those priorities when cores are short.

A tenth, who had not read the program either, made the pass on `08faba1`, with all five runs at once at a load under 5, and changed no check. Catching up, downloads and restarts
had changed, and the stories exercise them, but only with honest peers and a small state. The pass says nothing of cheats among those peers, nor of two other changes:
that changes of keys go first, and that the Rust client leaves after 8 s without a tick.

## Clocks, heirs, twins and consent

An eleventh auditor, who had not read the program, added eight stories and five checks for what the documents newly promise. The stories come last, so a seed's earlier faults are drawn as before.

**The developers' changes to the audit** since `7101467` were stricter, but for one. In two stories the world now resumes only by an operator's consent, and in `a_third_wiped_meet_the_stale`
the wait until a witness takes it had dropped out of the allowance. It counts again.

**Two older checks changed**, for cases that no older story makes. `true_refusals` takes a tick as due once a quorum's clocks say so, and `never_early` holds every tick to that same time.
`at_most_once` accepts a vote that the audit ordered with `hollowmere amend`, if the witness's key signed it.

| Code | Runs while writing them | Verdict |
| --- | --- | --- |
| `679a4a3` | five, of one or two stories | two **failed** `notice_is_kept`, by the story's own mistakes: the vote that should be late went round the cut, and then a bad address list let none be cast. One of those also **failed** `queries_are_refused` |
| `13b540d` | the lost leader, with 10 witnesses | passed; 0.59 s at most, with the leader and the next two gone |
| `13b540d` | full, seed 1, at a load of 12 to 115 | **failed** `in_allowance` (18.1 s): three processes took 13 to 17 s to their first line of log, as in finding 5. **Failed** `in_order`, since two stories' onlookers shared names, and `queries_are_refused`. One tick took 1.97 s, just after files were overwritten under a running witness; the cause is not known |
| just after it | three stories, with the names mended | **failed** only `queries_are_refused`. That check was written before the program refused queries |

The pass itself, with four runs at once, at a load of 7 to 34 on 32 cores. Seeds other than 1 were drawn at random, and no run was repeated on the same code.

| Code | Run | Verdict |
| --- | --- | --- |
| `297130e` | full, seeds 1, 106777 and 567461 | all **failed** `queries_are_refused`, and nothing else. The refusal had been undone by mistake, and `73e7481` restored it |
| `297130e` | short | passed |
| `73e7481` | full, seeds 606727 and 680081 | both passed; the slowest ticks with a healthy quorum took 0.72 and 1.26 s |
| `73e7481` | full, seed 1 | **failed** `on_time`: finding 23. The other 25 checks passed |
| `73e7481` | short | passed |

No run had a wrong answer. On `73e7481`, no tick took over 0.61 s when a leader was killed, paused or cut off, alone or with its heir.

The developers then ran the full audit twice on `57cfb80`, on quiet machines, with seeds 1 and 106777. Both passed. That commit has no fix for the next finding.

**Finding 23, [since fixed](leaders.md#clocks-that-are-behind): witnesses whose clocks were behind could lead in turn, and make a tick late.** The clocks of the leader, 6, and of its heir, 5, were set back by an hour, 0.03 s before tick 584's boundary.
The others' logs then show four leaders replaced: 6, 5, 6 and 5, at 0.51, 1.01, 1.51 and 2.17 s after that boundary. The tick came after 2.18 s. The audit did not stand still, and the load was 22.
We infer that such a witness still bids and wins, and then proposes nothing, since to it no tick is due. Two of the other five had started 1.7 s before, so they were within the allowance of a restart,
but both were signing before the boundary. The story is `clocks_stepped_on_a_minority`.

**A smaller one:** `/v1/entities/16777215` gave `record: null` while its proof held an adopted amendment (`679a4a3`). `docs/reference/protocol.md` gives null for a vacant id.

## The cap, the door, and clients that skip

A twelfth auditor, who had not read the program, listed the promises anew after the cap on work, the fair door, skipping and the scenes' tries had come. No limit, story or seed of the older
audit changed. Its world got ten more players, with draws of their own: nine who leave, skip and recall, and one who rests.

**A second world**, because Python cannot fill a cap of 96,000 units, and an amendment can only quarter it. That world is founded with 1,024 and flooded at every door. Its ticks are full but cheap,
so it tests the bound and the door, and says nothing of the time that a full tick takes at the default cap. The fullest ticks held 1,020 of 1,024 units, and 512 of 512 in a short run, so an error of a few units would show.

**The review of older checks**, and of the developers' edits since `f1e431d`. The new bytes follow the documents, and no limit was moved. Four things were loose:

| Check | What passed that should not | Now |
| --- | --- | --- |
| `in_sight`, as widened for resting citizens | any citizen missing from its own scene, resting or not; and a centre that either the scene or the record bore out | the centre must be the record's. `sees_itself` computes the citizen's entries from its record and the tick, and compares the bytes |
| `true_refusals` | `number_used` for an action that had merely expired, since any fate counted as a use; `expired` by the clock alone, for a tick that was never certified | history must hold a receipt that used the number, or the expiry tick. `final_is_certified`, which covers halts, is in the short run too |
| `at_most_once` | any number of votes for one command of an operator, even before it; an action that applied under a stranger's key | one vote for each command, and after it; only the key that joined |
| the unseen of a thinned scene | a `rest` that was out of order, or had a key twice | refused |

Taking a tick as due by a quorum's clocks, in `true_refusals`, is sound: `never_early` holds every tick to that time. The close without a goodbye after a `Status`, a [blind spot](#stricter-checks) until now, is judged by `typed`.

| Code | Run, at a load of 19 to 118 on 32 cores | Verdict |
| --- | --- | --- |
| `1f3e6fd` | full, seed 1, and short, both with the checks as the developers left them | passed; the slowest tick with a healthy quorum took 0.98 s |
| `2dc4b68` | each half of the short run, while writing it; no reports are kept | both ended in an error of the audit's, which read too far into a record of `vectors/`. Judged afterwards, both records passed, and one doctoring was found to be badly made |
| `2dc4b68` | short | **failed** one doctoring, which was badly made. The promises held |
| `2dc4b68` | short on two cores; then its flooded half six times at once on two cores, whose reports are not kept | all passed. The short run takes 146 s, and took 125 s before |
| `2dc4b68` | the flooded world, seed 1, before and after `door_answers` and the full gateway were added; two of its stories alone | all passed; the slowest ticks with a healthy quorum took 0.07 and 0.56 s, and the slowest recovery 1.8 s |
| `2dc4b68` | the plain world, seed 1 | **failed** `typed`, by the check's own mistake: see below. After two leaders were paused a tick took 1.19 s, where 1.1 s is allowed; the audit itself stood still for 0.47 s just then, which `replaced_in_time` subtracts |
| `2dc4b68` | full, seed 489737, drawn at random, and begun before that mistake was known | **failed** `typed` in the same way, and passed the other 64 checks; the slowest ticks with a healthy quorum took 1.01 s and, in the flooded world, 0.13 s |
| `2dc4b68` | the plain world, seed 1, with `typed` corrected | passed; the slowest tick with a healthy quorum took 1.38 s, and its cause was not traced |

No run had a wrong answer, or a tick over 2 s with a healthy quorum. The program has changed since `2dc4b68`, and no whole run of both worlds has been made with the corrected check.
To repeat the pass, on a quiet machine and with a release build of the commit:

```sh
audit/run --commit COMMIT target/release/hollowmere                  # seed 1, about 15 minutes
audit/run --commit COMMIT --seed 489737 target/release/hollowmere    # and once more, with a seed drawn at random
audit/run --short target/release/hollowmere                          # the only run that tests the checker itself
```

**The mistake in `typed`.** It demanded `final: false` of every error outside section 8 of the protocol, which does not say what `final` is for those. Nodes call `unknown_parameter` final, which is true to the word's meaning.
In each of the two runs, all 64 complaints were of that. The check now demands `true` there and `false` for the other three, so it pins every value as before. That correction has had no second reader.

## Seats that change hands

A thirteenth auditor, who had not read the program, listed the promises anew and added two worlds with eight hand-overs, and four checks. No limit, story or seed of the older worlds changed.
The short run has no hand-over, since one takes 200 ticks; it has those of `vectors/`.

**The developers' edits** since `654f982` follow the documents, and moved no limit. One thing had got looser. A record now states its own area and when its speech fades, and the audit believed both,
where it used to derive them from the walk's end and the speech's tick. `sees_itself` checks both again.

| | On | What | Story |
| --- | --- | --- | --- |
| 24 | `294d5fa` | **A wrong answer.** A wiped node answered `/v1/handovers` with an empty list for about half a second, while its other routes said `not_ready` | any wipe after a switch |
| 25 | `294d5fa` | **A wrong answer.** `verify --from data/log --from data/archive` called saved ticks of a later epoch missing. With the archive named first it found them | any kill after a switch |
| 26 | `294d5fa` | A newcomer that was wiped after its acceptance reported a halt while all seven signed, and advised `consent`. Its `status` gave the healthy leaver's name for the lost log | `disks_lost_around_the_switch` |
| 27 | `294d5fa` | Until its first tick a newcomer refused every action as `busy`, although all witnesses already named it among their `gateways`. Its `/ready` said `joining` all that time, which the guide did not mention | any hand-over |
| 28 | `294d5fa` | Two of six newcomers logged "blob already open" as they took their seat, and started again from the disk, which cost a second | any hand-over |
| 29 | `294d5fa` | **Doors swallowed actions** after a switch that fell in a halt. Ticks were on time, but for 30 ticks almost no action applied, and for over 250 none through one witness, which said `signing`. 558 honest actions expired | `paused_across_the_switch`, as the third switch |

**Four things changed while the stories were written**, three of them after runs of single stories whose reports are not kept. They have had no second reader.

- Players stayed with a newcomer whatever it said, so finding 27 failed `gets_through`. The protocol allows `busy` from a shut lane, and has a good client leave after eight ticks of refusals. Now they do, at a newcomer only.
- Finding 25 failed `never_lost`. That check now gives `verify` the chain as a file, and `verify_finds_it` keeps the command that failed.
- Waiting for all to be ready asks a newcomer before its first tick only to answer players with the tick that is due.
- `at_most_once` held each id to the first key that used it, so it **failed** both new worlds on `294d5fa` when a newcomer nominated or accepted. It now holds a seat's ids to that tick's committee, and a doctoring has a retired key nominate.

## The slowest ticks

A developer's full runs after the fix for 22, on a shared machine. They are no independent pass, and their reports are not kept.

| Code | Seeds | Verdict |
| --- | --- | --- |
| `e0df50d` | 291058, 765270 | passed; the slowest ticks with a healthy quorum took 0.55 and 0.57 s |
| `e0df50d` | 233702, 381811, 729543 | all **failed** `on_time` (by up to 3.8 s), `in_allowance` and `keeps_talking`, within the same three minutes. A trial of 64 witnesses ran beside them, at a load near 300 on 32 cores. In the recovery that we read, three processes took 35 s to their first line of log, as in finding 5 |
| `32d8ba1` | 84154, 650915, 820926, 1 | passed; 0.48, 0.36, 0.42 and 0.44 s |

The logs of the runs with 1.14 and 1.59 s are gone, so their cause stays unknown. There are two likely ones. A mover's missing link gave ticks of 0.9, 1.0 and 1.2 s in other runs.
And **the audit's own process carries every link, and stands still** whenever Python collects its garbage: for 0.2 s halfway through a full run, and up to 0.8 s near its end. To the witnesses
that is a dead network, while the record says "healthy". A leader has 0.1 s to spare, so such a pause can cost a term. Of four slow ticks traced with the engine's log, each fell on a gap in the audit's
record: three of about 0.4 s, and one of 1.9 s, which made a tick 2.35 s late as that trial started. One live leader lost its term twice more, just after a peer's restart; those were not traced.

**On `de30169` the full audit passed twice**, on quiet machines, with seeds 1 and 733019: 65 of 65 each. The developers ran it.

## Choices

- arkworks verifies every certificate. py-ecc is far slower, and verifies three of each run and the vectors.
- Clients only record. All judging is afterwards, so that a slow check cannot change the run, and so that a record can be doctored.
- "Old" has no tolerance: an answer is old if any client had seen a newer tick before that process started. One tick of slack would have hidden
  the first sign of finding 3, which was 29 against 30.
- A halt is judged by cause, not by speed: no tick that *fell due* in it may be seen in it. So CI can check it on a slow machine.

## Wrong guesses

- I expected trouble from single faults and from the bytes. There was none; most findings needed overlapping faults.
- I thought that finding 1 would lose a tick if all were killed at that instant. The same tick came back every time.
- I thought that a third of the witnesses wiped at once would halt the world for good. It resumed in 4 s, and asking how it could led to finding 2.
- I first blamed finding 4 on the fix for 2. It is a race, and three clean tries on the older program show nothing.
- Recoveries of 15 and 20 s looked like the protocol. The processes had waited that long to start, on a busy machine.
- We blamed finding 20 on the padding of headers, then on a page, and finding 21 on a lock in the storage library, and shipped two fixes without having reproduced either.
  Aimed at the instant that mattered, each showed within three minutes.
- I expected the new door, the cap or recalls at wiped nodes to break under faults. Every failure of that pass was the audit's own.
- One story took two witnesses away and expected ticks. With 4 witnesses that is a halt; it now refuses to run with fewer than 7.
