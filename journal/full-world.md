# A full world: what a client concludes, and who gets the shares

**The client's guesses here were replaced by [a proof](a-proof-of-fullness.md).**

**Decision.** Once a second door has delivered and refused, a client holds the world to be full, through moves and stalls. It then resends nothing, and late actions no longer make a door shut.
A door serves an action last if a later one of its key is already in.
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
We infer that its door had been full for a moment. A lane then demands several times its load, which fades over more ticks than the gateway's patience. 
**Counting only what the lane has lately carried (64885ed6) was reverted.** Over 200 of those moves remained, so that is at most a part of the cause. And it left 147 players at a witness where `a_crowded_witness_sheds_players…` allows 140.

## Results

At 3e2db94f, which still has that rule, on a quiet AMD EPYC of 32 cores without IFMA. The three overloads had 8 cores each, side by side, and the seeds 9103 to 9105. No earlier build ran in turn with them.

| In the rush, per second | Goodput: limit | Runs | Connections | One run of 7b5f6938's rules |
| --- | --- | --- | --- | --- |
| `box-overload-link` | 2,700 | **2,154; 2,433; 2,163** | 8; **13; 11** | 2,123 |
| `box-overload-cores` | 2,500 | **2,213; 2,060; 876** | 11; 20; **98** | 1,968 |
| `box-overload-crowd` | 4,700 | 8,487; 8,464; 8,495 | 5; 3; 4 | |

The third run on one core had **two late ticks,** which were not traced. Of 201 random rushes, 7 failed: 500000016, 108 and 164 with a late tick, and 44, 83, 110 and 134 by players who were late or behind. 7b5f6938 passes the first of those, and was run only on the first 60.

[`box-cheats`](../bench/results/box-cheats/2027-01-10-3e2db94f-excerpt.json) had 79.7% in time, **13 late ticks** and an overdue recovery. Its time was lost mostly in the waves of `equivocate` and `flood`, and its bots were short of cores.
In 70 s of it with the earlier rules, the shared cores were 60 to 90% busy, and a witness's limit for them held its cap at 6,000 to 14,000 units. Doors refused at about 60% of that, and we infer that the lanes' headroom reserves the rest.
A simulated third of that world, with only `withhold`, had a wait of 2,641 ms at the p99 under a large cap, and lost 2% of its actions under a third of 11,000.
The same limit [holds back](#the-limit-for-cores-in-box-peak) [`box-peak`](../bench/results/box-peak/2027-01-10-3e2db94f-excerpt.json), which certified 6,539 of 7,500 a second, and is the suspect in [`box-outage`](../bench/results/box-outage/2027-01-10-3e2db94f-excerpt.json).

## The limit for cores in box-peak

These ran in turn on that machine, with a measured phase of 20 s and the seeds 2 to 4. c24711b0 has the switch.

| | Certified, of 7,500 a second | In time, % | Wait p99, ms | Late ticks |
| --- | --- | --- | --- | --- |
| 6df7ebea | 6,878; 7,500; 7,500 | not reported | never; 2,137; 1,804 | 7; 0; 0 |
| The limit for cores | 6,110; 6,670; 6,658 | 63; 84; 83 | never | 0 |
| With room for the lanes' headroom | 7,314; 6,970; 7,480 | 95; 85; 99 | never; never; 1,788 | 0 |
| No limit for cores, first seed only | 7,500 | 99.96 | 1,677 | 0 |

So that limit refuses a load which the machine bears. It counts work that was done, while a cap also has to hold what 64 lanes demand and do not use. 3e612c15 leaves room for that while ticks are early, which wins back a part.
**It is not in the product,** since it has no test, and was not run in `box-overload-cores`, where it raises the cap by up to a half while ticks are early.
