# T9: after a quorum's clocks were ahead, the world stands still

**Partly fixed.** Neither a jump nor a run of small steps is followed while a peer's clock contradicts it. The world still waits if all clocks were ahead, or a quorum's were so from their start or for over 15 minutes.

**How it showed.** Three clocks of four were 90 s ahead and were then set right. Nothing moved for 90 s, and 105 actions expired. Separately, one witness whose clock was an hour ahead sent fresh ticks without surroundings, which failed the audit's `plain` world with the seed 580213.

**Cause.** A quorum certifies the ticks that its clocks call due, and those are final. The lone witness judged a tick's age by its own wall clock. A first fix counted each step from the highest time that was ever followed, so small steps added up, and a clock could jump to such a time again.

**Fix.** The gateway now takes a tick to be no older than certified ticks and the monotonic clock show. Ordering notices steps ahead that add up to over 2 s against the monotonic clock, and counts on from the time before the last.
It follows once more peers than can cheat go by the new time, or no peer contradicts it (as after their machine slept), or after 15 minutes. A peer's own small steps do not count for that, so witnesses cannot lift each other. A start, or a new epoch, takes the clock as it finds it.
A time that a clock has left is doubted again once no peer goes by it, and the world can move by the earlier one. Until then a jump back to it looks like a clock that is set right.

**What was tried.** For the rest, a world that was ahead went on at two thirds of its pace until the clocks had caught up. That was built, and the world did move. But each of those ticks is certified before its boundary
by witnesses whose clocks are right, which the lab's checker and the audit forbid, so it was taken out. Once a tick is final early, the next must either wait or be early too. And witnesses whose clocks all agree have nothing by which to tell that they are wrong.
Nor can those of a quorum that starts ahead tell a right clock from a liar's. Steps of up to 2 s in all are still followed, and so is a monotonic clock that runs fast.

**Cost.** `Pong` has two more fields. A witness that wakes from a suspend waits up to 5 s for its peers' answers before it follows its clock, and 15 s if all slept and one is gone. If a whole quorum's clocks were behind and are set right, one liar can keep the world behind them for 15 minutes, or until they restart.
A witness that starts in a halt refuses for about 4 s a stream that resumes just before its newest tick.

**Clocks that were behind.** It takes no liar. In the simulator all four clocks fell 20 s behind and three were set right, and every later tick took 20.4 s.
No rule can mend both this and the first case. Shift every wall clock of this run by 20 s, and it is a run in which all clocks were right and three jump ahead. Each witness reads the same steps and hears the same differences in both.
A rule that follows the quorum here thus certifies early there, and the world then stands still while actions expire. We keep the doubt, since a world that is behind still applies actions, and a restart or the last clock ends it.

**Attack.** Of the first fix: the audit's `all_clocks_stepped` and the plot `clocks_ahead` pass, and the rest was only read. No halt was found: the time that ordering goes by is never later than the wall clock, and keeps its pace.
The second fix had a new bug. Peers whose own small steps had added up to nearly 2 s could confirm no jump, so a machine that woke beside them stayed behind, and out of the quorum, for 15 minutes. It now goes by the time that more peers than can cheat go by, if that is within 2 s of its clock, and counts the last 2 s of it as small steps.
By reading, slow drift costs at most what it adds in 15 minutes, and no number of a peer's can overflow.

**Tests.** `a_witness_whose_clock_is_ahead_sends_no_young_tick_without_its_surroundings` in `crates/gateway/tests/limits.rs`, `the_world_moves_on_once_a_quorums_clocks_are_set_right` and the two after it in `crates/lab/tests/known_issues.rs`,
and those of `crates/ordering/src/steady_clock.rs`. Expected to fail: `the_world_moves_on_once_all_clocks_are_set_right` and `one_clock_that_stays_behind_does_not_hold_up_a_quorum_whose_clocks_are_set_right`.
