# Bugs that the simulator found

A seed repeats its run exactly on one commit. On a later one it draws the same faults, but the
timing shifts, so it may no longer hit the same spot. Each entry names a commit on which it fails or,
failing that, the commit before its fix. The seeds stay in `crates/lab/tests/simulator.rs`.
Those that cheats found are in [cheats.md](cheats.md).

None of these gave a wrong answer. Three would have stopped a witness or the whole world for good.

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

## Still open

Of the new seeds 40000..50000, 15 fail at 39ceda1 ([report](../bench/results/sim/2027-01-01-39ceda1.json)).

- **41075 and 47927: the engine panics as it starts,** on a journal with a vote to finalize and a vote to nullify in one view. Adopting
  the votes that peers recall had joined two lives of one key. Since 4098bc2 only the first is adopted, and both seeds pass. How the key came to sign both was not traced.
- **Thirteen are late ticks or late recoveries,** and none is diagnosed. Five are halts of 13 to 37 s (41049, 42018, 43020, 44065, 49842), and in 48269 and 49650 a witness was
  not signing again when the run ended. That is more than the seven below, on other seeds: the stricter rules for forgetting, made in between, may be why.

Earlier, the seven of 10,000 that failed at bc0a32a. All are late ticks or a late recovery. They were looked into on a slightly later build, on which five fail again. The fixes named are untried.

| Seed | Witnesses | What fails | Why |
| --- | --- | --- | --- |
| 4050 | 64 | a tick of 3.3 s | After many restarts at once, a dozen leaders who were up but not yet voting were skipped, a hop each. Each skip counted as a failed term of a live leader, so within a second some timeouts had grown elevenfold. A term that ends sooner than a timeout says nothing of a slow network, and should not count. Since 531a103 only a leader that proposed counts, and the seed's four late ticks are the known miss of faulty leaders in a row. |
| 6576 | 7 | a tick of 2.3 s | Two equivocating leaders in a row. Both were caught, but one cut was notarized all the same, so the voters entered the next view and waited out its timeout. A convicted leader's later views should be given up too. |
| 2150 | 64 | a tick of 3.9 s | Two equivocating leaders, at 400 and 1,000 ms as in 6576, and then three more failed terms. Why those three failed is not known. |
| 5000 | 64 | a tick of 2.07 s | A leader was replaced while many were down and 0.1% of packets were lost, and two dead ones followed. Probably a resend that a bare quorum could not spare. |
| 3738 | 4 | a halt of 60 s | A wiped witness was needed for the quorum on its side of a 3/1 split. It was shown votes that it had forgotten, and waited for the heal, as designed. The allowance counts the witness beyond the split as up, so by the letter the ticks are late. The check was left as it is. |
| 1977 | 9 | signing again 0.8 s over the allowance | A twin, a full disk and a halt together. It does not fail on the later build, and was not diagnosed. |
| 7250 | 64 | a tick of 2.7 s | About 15 s after a loss of power on most machines, with 0.1% loss. It does not fail on the later build, and was not diagnosed. |

## In the checks

A check that fails wrongly is replaced by one as strict. Each change was read by somebody who had not made it.

- **Seeds 3, 6, 9 and 20 more of the first 187: "the history lacks the last tick".** The run cut all power and read the
  history logs. But the newest tick is, by design, only in the logs of lanes and promises for 60 ms. Now all witnesses
  restart after that cut, and must come to the same hashes and move on (82c3f40). So every seed also tests a blackout.
- **Seed 226: a witness voted twice in one view.** It had been rolled back while all its peers restarted, so none
  remembered its vote. That is the unnoticed forgetter of [forgetting.md](forgetting.md), who counts among the 21. The audit now counts
  such a pair of *votes* instead of failing, but only if that witness lost its disk between the two, and the faults left a quorum
  without word of the first. Two attestations are never excused. The review found the first version too wide, since it took a slow disk or a wrong clock
  for faults that silence a witness. **A second review finds it still too wide, and that is open:** a wipe that ended up to a second *before* the first vote
  is enough, any `slow` or cheating peer counts as silenced, and it does not ask that the world was halted. It excused 46 of 10,000 seeds.
- **Seed 5821: an "honest" witness showed false scenes.** It had been told to lie, and the world halted before a true tick replaced its
  last lie. The check was right; the injection now ends with its fault (04933f3).
- **Seed 23776: a wiped witness was "overdue" while five others had full disks.** It waited, as designed, for a quorum of the others. Its allowance
  runs only while they are up, and a witness that cannot start for a full disk had counted as up. This change is more lenient, in that overlap alone.
