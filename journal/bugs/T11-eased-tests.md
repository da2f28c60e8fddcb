# T11: some tests were eased after a failure, or pass only with their seed

**Partly fixed.** The tests of a pause still miss their limit on connections with some seeds, and that of a slow leader excuses its first seconds.

**How it showed.** By reading the history. The tests of a pause in `crates/lab/tests/players.rs` passed with the seed 2, and missed their limits with 3 and 7. The tests of slow machines excuse their whole overload.
One player of `a_witness_that_slows_down_by_degrees_is_left_within_a_minute` got 45 s in place of 30. The seeds 3200238 and 2810939 were made to pass by changing the bots and the simulator's charges.
`four_operators_found_a_world…` failed on a starved machine, since honest actions expired. No seed drew the cheats `grind` and `prod`.

**Cause.** In each case the test was changed, or left alone, where the system should have been.

`four_operators…` is the exception. With 30 busy loops on its core it fails. It also fails if only the process of its 50 players is starved, since they fall over 16 ticks behind, and it passes if only the four witnesses are.
That was one run of each, and points at the machine that runs the players. The test is unchanged.

**What was tried.** Seeds now draw both cheats. After [T4](T4-expiry-after-a-pause.md) the pause still failed with 9 seeds of 32, and with 2 once other fixes had moved its timing: all players set out at once, and their whole scenes fill a gateway's link.
A player then heard nothing for 1.3 s, or its actions lay unread while one write followed another. So a heartbeat now goes ahead of an update with over 8 KiB of whole scenes, which costs one small frame, and a stream that is behind reads up to four messages after each update.
The Rust and TypeScript clients give the long trial to a second connection after 0.65 s of quiet, in place of 0.98. This was measured only in the simulator, whose stream follows the real one and whose charges are unchanged.
The pause now keeps every limit with 30 of the 32. With one a player opens a connection while all log in, and with one it leaves a door that refuses it after the pause.
Both were traced, and in both the client is right, since another witness does better. With the seed 16 the world's first ticks are over 2 s late, and one gateway's link is full of logins.
With the seed 20 one door is held to an even share for 7 s, while the other lanes still demand room for a backlog that is gone. Making such a lane halve its peak in each tick hardly lessened the refusals, and 4 seeds of 32 then failed, so that was taken out.

**Tests.** `seeds_draw_the_cheats_that_grind_and_prod` in `crates/lab/tests/known_issues.rs`, and `the_rush_before_a_pause_costs_no_connection` in `players.rs`. There the seeds 2 and 3 keep every old limit, and eight more count connections only from the pause on.
`a_pause_costs_one_connection_at_most_with_every_seed` is expected to fail.

**The seed 13 misses again.** The new rules for restarts changed the witnesses' messages, and so every seed's course. With 13, a door now refuses three busy players 8 s after the pause, their rate falls below their own pace, and the slowest 1% wait 3.2 s where 1.5 are allowed.
Of the seeds 1 to 72, `93ed34e` misses that limit with one (58), and the present program with two (13 and 15). A player opens a second connection with one and with five. Two changes to the door were tried, and neither lowered the rate:
a full door that doubles its demand missed with 15 and 52, and one that keeps its demand for eight ticks with 13 and 58. The first would have passed the test by luck, so neither was kept. The cause is the clients' backoff.
[A receipt now gives credit back](../client-policy.md), and `no_backoff_outlasts_a_pause` passes with the seed 13 and its original limits. But 6 seeds of 300 still miss the limit on the wait, so `nobody_still_waits_after_a_pause_with_any_seed` was expected to fail.

**And again,** with [four seals a tick](../slowest-waits.md). With 13, the busiest door refused players for 6 s after the pause, and two moved. The quiet lanes still demanded the peak of a backlog that was gone, which fades by an eighth in a tick.
Now, while the lanes demand more than the cap, a lane that turns nothing away halves its peak in each tick, down to what it last needed. Over the seeds 1 to 30, in the phase of the pause:

| | Seeds that miss a limit | Worst p99 of the wait, ms | Worst p99.9 |
| --- | --- | --- | --- |
| 6df7ebea | 15 | 6,946 | 8,093 |
| Four seals | 13 | 6,488 | 7,762 |
| And the peak always halves while the cap is short | none | 5,059 | 5,953 |
| The same, with half the headroom | none | 5,086 | 5,849 |
| **It halves only in a lane that is not full, and not below its last tick** | none | 5,082 | 6,382 |

Less headroom alone did not help the seed 13. Halving in every lane denied a newly busy lane its even share. Thirty seeds cannot show that misses have become rarer, but the slowest waits are shorter.
A whole run of the tests then found no miss of the wait in the seeds 1 to 300, where there had been 6. `nobody_still_waits_after_a_pause_with_any_seed` now demands that. This bounds the rate at about one seed in 100, and does not prove that none misses.

**Verdicts** of a second reader, who made none of these changes:

- *45 s in place of 30* (d472601): **eased, and now fixed.** A player who acts seldom met a late action in too few ticks. In all three clients the tick of a late receipt now counts too, and the test allows 30 s again. Such a player also leaves a world that is late everywhere a little sooner.
- *A slow leader's first 3 s* (fcfcdef): **eased, and open.** Players waited 2.8 s in the first second, before it can know that it is slow. It now holds its second slow round against what peers said after the first, and so resigns a round sooner (`answers_to_the_first_slow_round_count_after_the_second_and_only_then`).
  That run's wait fell to 2.5 s, but 8 seeds of 32 still pass 2.6 s in some second, where 12 did. `players_do_not_wait_for_a_leader_whose_checks_are_slow_before_it_resigns` in `crates/lab/tests/work.rs` excuses nothing, looks for such a seed, and is expected to fail.
  Since [a slow witness sends its players away sooner](two-tests-depend-on-their-seed.md#the-slow-leader), 5 seeds of 70 do, so it looks among 299 in place of 99.
  **Attack.** Liars still cannot make a majority. A peer whose clock lags the leader's by more than the way between them answers for the round before, so a leader can resign needlessly as a load begins. In 33 simulated runs of equal, erratic machines under bursts, leaders resigned 14 times, and 16 before. Seeking a seed from 1 on is no less strict than seed 1 alone.
- *Slow machines' 12 s* (2a1fbd1, fcfcdef): the test was wrong, since nobody can serve 1.5 times the cap in time. Only waits are excused; no tick may be late, and both loads are run.
- *Seed 3200238* (84ff5be): the bots were wrong. They queued what their one reading bot could not send, and the judge laid that to the world. With the change undone the frozen seed still fails.
- *Seed 2810939* (566c8eb): the simulator followed a real fix. The gateway does cork a backlog, for which half a frame is no less than was measured, and never served closed connections. With the old charge the frozen seed still fails.
- *A record's 2,200 bytes* (5eeaf5e): no fault test. The rules gave the record new fields, and the bound is still tight. It does count for [H14](H14-costs-beyond-their-bounds.md).
- *Seeds 3169, 3101369 and 3101977* (14a1c10, 8a6322b): the judge was wrong. A witness whose log lacks a vote must wait, and a tick is owed only while a quorum lasts. Each such case is counted as an excuse.
- *Seed 3301767* (36a8757): the simulator was wrong, since a twin went on cheating after the judge took its fault for over. *The stuffers' test* (c797413): wrong, since nobody can make a cheat's door take actions. Its limit on all players' waits stayed.
- *The audit* (bfea70f, 4568355, dea9bfc): the checks were wrong, and are as strict. A seat's ids go by the tick's committee, `verify_finds_it` keeps the command that failed, a newcomer cannot sign before its seat is due, and the protocol calls `unknown_parameter` final. The allowance for a newcomer's refusals was an easing, and 3564c0c took it out.

Since clients have [one budget for connections](../one-budget.md), none of the seeds 1 to 300 of the pause has a second connection, and its test is no longer expected to fail.
