# A full world: what a client concludes, and who gets the shares

**Decision.** Once a second door has delivered and refused, a client holds the world to be full, through moves and stalls. It then resends nothing, and late actions no longer make a door shut.
A door serves an action last if a later one of its key is already in. A gateway is crowded by what its lane carries, and not by what it once demanded.
**Reason.** At full size an overload cost six moves for each player, and much of what was certified was old. **Cost.** After an overload, refused actions wait up to 10 s for their next try.
**Still missed.** An overload still costs about one move for each player, and over two if the cap is a fifth of the load. No format changed.

## Reproducing it

In the simulator: 13 witnesses, `tick_work = 420`, `gateway_skew = 0.5`, and players who act as in `full-record` for 45 s. Each figure is one run. cfabe5d2 has the workloads, and a switch for each rule.

| Story | Players; offered a second | Besides |
| --- | --- | --- |
| Half | 1,400; 1,120 | The cap certifies about 530 |
| A fifth | 3,000; 2,400 | The same cap |
| Late | 1,400; 1,120 | `scale = 170`, `work_ms = 150`, a pause of all for 2 s, and one of four witnesses for 8 s |

The report calls every move for blame `Swallowing`. These were the rules behind them, before the change:

| Moves, by the rule | Half | A fifth | Late |
| --- | ---: | ---: | ---: |
| The first door refused three times, and delivered nothing | 649 | 2,331 | 456 |
| So did a door after a shut one, with fewer chances | few | 3,551 | about 100 |
| A door had shared, and then delivered nothing for six ticks | 224 | 820 | few |
| **Actions missed ticks at a door that had said `busy`** | few | few | **1,095** |
| All | 1,236 | 7,017 | 1,929 |

The last is the loop. An action waits at a full door, and its refusal comes with the next update. In a late world that makes two misses. If no receipt had come for three ticks, which is usual for a light player, the door counted as shut, and that reason has up to eleven free tries.
A stall or a move also erased what the client had learned, and made it send its whole backlog. "Late" never recovered.

**Why admitted actions were old.** A full door serves whoever has gone longest without. The client sent its newest action again in every tick, however old that was. So the copy that met a player's turn was mostly a repeat.

## The rules, one after the other

The last 30 s of the rush: actions in time, of those certified, and then connections. All are per second.

| | Half | A fifth | Late |
| --- | --- | --- | --- |
| Before | 381 of 533; 16 | 361 of 558; 11 | 0 of 102; 310 |
| "Full" outlasts moves and stalls, and excuses misses | 379 of 531; 14 | 366 of 561; 4 | 86 of 198; 70 |
| And no repeat in a full world | 418 of 534; 14 | 460 of 568; 5 | 108 of 199; 68 |
| And none at a door that has shared | 448 of 537; 11 | 456 of 570; 6 | 106 of 196; 69 |
| *Or* repeats until a new door has delivered (dropped) | 444 of 525; 12 | 463 of 570; 6 | 48 of 149; 112 |
| *That, and* no backlog for a new door (dropped) | 447 of 534; 12 | 456 of 564; 7 | 83 of 183; 74 |
| *Those, and* 12 ticks for a door that has shared (dropped) | 454 of 544; 10 | 447 of 564; 19 | 85 of 181; 72 |
| *Those, and* room only after 16 ticks (kept) | 466 of 531; 11 | 483 of 560; 7 | 107 of 198; 70 |
| The client as shipped | 460 of 532; 12 | 480 of 564; 7 | 97 of 191; 79 |
| And the door's stragglers | 481 of 532; 12 | | |

In the first 15 s, "half" has 44 connections a second where it had 50, and "a fifth" 407 where it had 439. **Those moves remain.** A door that always says `busy` must be left within three ticks, and eight of them within an action's life.
Honest doors can refute that only by delivering, and a fifth of the room needs nine ticks to reach everybody once. Refusals that a third of the witnesses have signed would end it, and need a new message in three clients.

Counting the 16 ticks from any refusal was a wrong guess. A player who had stopped acting sent its backlog, one action got in, and the refusals of the rest began the wait anew, until four of twelve expired. They now count from the last refusal of a new action.

## A door that refuses at random

A check from outside found that a door which refuses half of all copies, in an idle world, made 20 to 30% of its players' actions expire. It passes for a full door, and nothing was sent again.

| Option | |
| --- | --- |
| Ask a second door, by a move or a courier | One connection for each player in every overload. A fair door lets a newcomer in first, so the answer is always "there is room" |
| Send each action again at its last call | At an honest door the repeats take the shares of fresh actions |
| **Send old actions right behind a new one** | The new one has used the share, so an honest full door refuses them. They go on while a third get through |

On pretend clocks, 94 of 502 actions expired before, 12 of 523 with four such copies to begin with, and 1 of 525 with eight. At doors that serve whoever comes first, such copies get through often enough to go on: six times the load brought 11,606 refusals, where it had brought 1,750. So none rides while most held actions wait for credit, which gives 2,183.
A door that refuses over two thirds still makes actions expire, until it is left after 24 to 48 s.

## Stragglers

After a rush in the simulator, what it had refused kept the world full for the 12 s that actions live, and pushed fresh ones out. The door can tell most of them: their number is below one that it has admitted from that connection.
Ranking them last in the one queue would not do. A player's old actions would stand before its fresh one, which as the newest of the heaviest sender is dropped first. So they have a queue of their own, and at most half of the room.
That also holds for clients of 6df7ebea.

## Full links

`box-overload-link` had fallen from 2,500 to about 2,000. Taking the brake's three suspects out did not bring it back: 2,123 with all, 2,351 without the round's fixed part, 2,003 with trailing streams counted once, 2,161 without the limits for cores and delay, and 1,974 without any. Each is one run.

Every run had about 320 moves for `Crowded`, with players spread evenly and before any refusal. In a traced run one gateway went from 213 players to 78, and four others to about 270. The cap follows the third fullest link.
We infer that its door had been full for a moment. A lane then demands several times its load, which fades over more ticks than the gateway's patience. Now only what the lane has lately carried counts, unless its door is still full.
