# Waits beside cheats, hurried terms, and who moves

**Decision.** A client is *wary* of the successor of a witness that ignored its actions. A term that begins late has shorter deadlines. Only a client whose witness is over 160 ms away searches, and it moves once.
**Reason.** Late actions began at a cheat's door, or in a lane that a censoring leader left out, and most met a second bad door. A spoiled term cost as long as its deadlines allowed.
**Cost.** In a world that is suddenly two ticks late everywhere, a player opens 7.4 connections in a minute, where it opened 3.4. On a map of seven regions the median wait is 80 ms longer.
**Still missed.** [`box-cheats` with its hostile players](#hostile-players-change-the-picture), and the share of late changes of leader on round trips of 200 ms.

Unless said otherwise, each figure is one simulated run. "Before" is 85c30fe4. 84dc957d has a switch for each experiment.

## Where the time went

22 witnesses, of which the leader and six others cheat for 9 s, with 600 players who act as in `box-cheats` and no hostile ones. About 3,600 actions fall into a wave.

| Waits of over 3 s | Before | After | Where they began, before |
| --- | --- | --- | --- |
| `equivocate` | 10 | 6 | at a cheat, whose forks made its lane miss cuts |
| `withhold` | 50 | 16 | at a cheat. The change of leader had earned that door a slack of five misses |
| `censor` | 149 | 38 | at a cheat, or in an honest lane that the leader left out for 3.9 s. Only a third of the doors work meanwhile |
| `lie_to_clients` | 3 | 2 | at a cheat |
| `flood` | 125 | 21 | at a cheat that says `busy`, in half the cases followed by another |

No tick was late. The next table has three waves (`censor`, `withhold`, `censor`) and 26,000 actions, with the seeds 1 and 2.

| | Over 3 s | Wait p99, ms | Connections |
| --- | --- | --- | --- |
| Before | 430; 390 | 3,598; 3,566 | 2,448; 2,475 |
| Only no doubling of the slack at a first blame | 392 | 3,545 | 2,397 |
| Only two couriers in each tick without a receipt, after a blame | 208 | 2,965 | 2,718 |
| Both | 189; 190 | 2,910; 2,953 | 2,721; 2,939 |
| Both, with three couriers | 192 | 2,898 | 3,483 |
| **Wary, as shipped** | 181; 181 | 2,910; 2,928 | 2,610; 2,756 |

**Couriers alone were a trap.** They rescued each action, so the bad door was never blamed, until the budget was spent and 36 actions of one player expired. So wariness also moves the player. It ends after two witnesses, since a late world looks the same.
Two ticks that come together now earn no slack. That rule was not measured alone. Leaving at the first `busy` while wary took `flood` from 95 to 21, with other work merged between the two runs.

**The record night's failure,** with 64 witnesses and 600 players: 16 lose power and five withhold. The phase's p99 was 2,807 ms before, 3,096 without the rule on `busy`, and 2,786 now. The p99.9 went from 6,792 to 4,373 ms.
Before, actions expired on the lines of 180 ms: a rival got four times the own witness's greeting, which after a probe is one round trip of the three that a rival needs.
Three quarters of the late actions are sent as the cheating begins, and take two misses, a connection and two more ticks. Only a standing second connection would save those. The simulated loss of power closes connections, so real, silent ones will take longer.

## Hostile players change the picture

We measured without them for too long. With the hostile load of `box-cheats`, one wave of `withhold` had 210 late actions of 5,600 before and 171 now, and some expired. The p99 was 8.8 and 8.4 s.
All began at a cheat. Its lane fills and says `busy`, and some receipts still come, so it passes for an honest door in an overload. We infer that hostile copies through other doors bring some of those receipts.

On real processes it is far worse, before and after. These are 29 s of `box-cheats` with its `withhold` and `censor`, on 32 AMD cores without IFMA, in turn.

| | In time, % | Certified, of 2,000 a second | `busy` | Connections a second | Late ticks |
| --- | --- | --- | --- | --- | --- |
| 0f094403 | 46; 66; 61 | 1,471; 1,725; 1,649 | 115,000; 86,000; 99,000 | 225; 196; 186 | 0 |
| 0efbd5ea | 48; 66; 57 | 1,530; 1,730; 1,599 | 114,000; 91,000; 110,000 | 283; 281; 295 | 0 |

Every promise was kept, and over 1% of the actions never applied. That is too many for the cheats' doors alone. We suspect that the brake lowers the cap on a machine that 64 witnesses fill, and did not trace it. The first pair's bots were short of cores.

## Changes of leader

A spoiled term costs its deadline and a hop, whatever else happens. `hollowmere-lab leaders spoil --at-random --counts 5 --witnesses 16` gave these slowest ticks. In the last row `spoil` is tuned to the new deadlines.

| Spoilers in a row, ms | One | Two | Three |
| --- | --- | --- | --- |
| Before | 1,160 | 1,950 | 2,735 |
| Bids leave two hops before the deadline, and a draw backs at once | the same | over 1,800 | over 2,600 |
| Every first view gets 2.3 hops | the same | under 1,600 | under 2,000 |
| **A late term gets until 12 hops after the boundary, and at least 3.3** | the same | under 1,800 | under 2,400 |

- **Beginning the next term beside a doubtful one** saves 114 ms behind mute leaders, and nothing against spoilers. Early bids cannot be vetted either: a cheat voids them all by completing a notarization late.
- **2.3 hops** fit three spoilers only until they are tuned again, which by arithmetic gives 2,060 ms. They leave an honest heir no slack, also after a plain death.
- **[The bar](bugs/T7-spoiled-terms.md)** was not built. It cannot help at the first change of leader, and needs a list in every cut.

| Changes with a late tick | Before | After |
| --- | --- | --- |
| round trips of 200 ms | 4 of 120 | 4 of 120 |
| round trips of 220 ms | 34 of 120 | 4 of 120 |

So a late tick now takes three spoilers on round trips up to about 220 ms, where two sufficed from about 205. In the model, the longest term of a cheat with the best bid fell from 11 hops to 6.6.
With 3 of 10 dead, 40 runs had 40, 40 and 58 changes of leader at 3%, 8% and 15% loss before, and 40, 40 and 59 now. With three spoilers, 60 runs had 60 and 125 at 3% and 15%, and now 60 and 123.
Only local timers changed, so witnesses of 6df7ebea need nothing. A mixed committee was not run.

## Who moves

In `sim-atlas` nearly all moves were the search's, and not the blackout's. Of 639 logins:

| | Moved at all | For nearness: players; moves | Lost their witness | Connections; most by one | Wait p50 / p99, ms | The same without Europe |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 89% | 558; 927 | 140 | 5,956; 33 | 757 / 1,186 | 1,050 / 1,459 |
| From beyond 160 ms, once, with 8 probes | 62% | 352; 365 | 130 | 3,187; 20 | 838 / 1,214 | 1,092 / 1,521 |

Those who still move gain at least 60 ms, and over 100 if they find a near witness. A first witness is random, so most players of such a map have that much to gain.
