# Players are back later after a halt, and after a rush on slow machines

**Open. Both are regressions.** No tick is late, and no answer is wrong. Found by two tests in the simulator, which had passed at 119c0249. Their workloads, seeds and limits are unchanged, and both are now expected to fail.

## After a halt beside dead witnesses

`players_are_back_within_ten_seconds_of_a_halt_beside_dead_witnesses` misses in at least three of its ten seeds, by 1 to 3 s. Waits are then 2.8 s, or a few players are 39 ticks behind.
It fails at d0540142 too, so the likely cause is [the pace of connections](late-ticks-bring-connections.md). It is not traced. [N79](N79-behind-after-a-halt-beside-the-dead.md) had shown it before, in 2 seeds of 20.

## After a rush on slow machines

`on_such_machines_players_have_caught_up_ten_seconds_after_the_rush` has seed 3. A world either recovers at once, or its players still wait 4 s and more, and actions expire. We played its workload with the seeds 1 to 24.

| Program | Still behind |
| --- | ---: |
| 119c0249 | 0 |
| 01ed991a, with [the proof of a full world](../a-proof-of-fullness.md) and [one brake for the slowest](idle-doors-refused-beside-a-dead-third.md) | 3 |
| 337477a5, with [the brake's one queue](../one-queue.md) among other changes | 12 |
| The same without that queue | 5 |

So we undid the queue. The rest came with one of the two earlier changes, and is not traced. The test passed at d0540142, probably by luck.
