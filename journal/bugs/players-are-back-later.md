# Players are back later after a halt, and after a rush on slow machines

**Open. Both are regressions.** No tick is late, and no answer is wrong. Found by two tests in the simulator, which had passed at 119c0249. Their workloads, seeds and limits are unchanged, and both are now expected to fail.

## After a halt beside dead witnesses

`players_are_back_within_ten_seconds_of_a_halt_beside_dead_witnesses` misses in at least three of its ten seeds, by 1 to 3 s. Waits are then 2.8 s, or a few players are 39 ticks behind.
It fails at d0540142 too, so the likely cause is [the pace of connections](late-ticks-bring-connections.md). It is not traced. [N79](N79-behind-after-a-halt-beside-the-dead.md) had shown it before, in 2 seeds of 20.

## After a rush on slow machines

`on_such_machines_players_have_caught_up_ten_seconds_after_the_rush` passed at d0540142. These are its workload's median waits in that tenth second, in ms, with three seeds.

| Program | Waits |
| --- | --- |
| 119c0249 | 870; 900; 880 |
| 01ed991a | 3,980; 880; 980 |
| 337477a5 | 11,840; 7,000; 12,320 |

The suspect is [the brake's one queue](../one-queue.md), which was merged before it had run in the simulator.
