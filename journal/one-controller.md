# One controller: how much may a tick hold, if players are to get it in time?

[Busy cores](busy-cores.md) has since replaced the sum of the stages and the stage of ordering, and has today's figures.

**Decision.** A witness times three stages of every tick (ordering, execution, delivery), fits a time for each unit of work, and demands the cap that fits into one tick.
Below the least cap, all doors hold back by the same figure from the final cut. A lane's room opens in thirds, and a queue that stands at a door is cut to half a tick.
This replaces `for_processor`, `for_evidence`, `for_quorum`, `below_least_cap` with its memory of late certificates, and the door's "overloaded" timer. No format changed, and voters accept what they did.

## The problem

The brake let execution alone fill a tick, and execution is a fifth of what a witness does. Nothing limited actions by the updates that they cause.
With 6df7ebea's rules, `box-overload-cores` served 441 to 1,436 of 6,000 actions a second within 2 s, while most of the rest were certified late. An action could also wait 900 ms at a door before its usual wait began.

**Goodput** is actions verified within 2 s, per second. Each figure is one run, with real packets. "Busy box" is a machine that others used too, and "quiet box" a 32-core EPYC with six or seven trials side by side, whose cores are slower.

## The signal

| Option | Result | |
| --- | --- | --- |
| A valve at each door: cut by a fifth when a round ends over 950 ms after its boundary, else grow by 2 to 8% | An earlier prototype. It halved the crowd's goodput, and lost 10% at capacity | It starts low, cannot tell a dead leader from an overload, and hands what one door gives up to the cheats |
| Execution and the round's time (4ddaf04a) | cores: 59, busy box, old client | Wrong guess. Rounds took 0 to 3 ms while actions lay 19 s in their sockets: the threads that read yield to all others, and starve first |
| The same, plus the readers' lag, timed by a task among them | cores: 1,586, busy box, old client | Kept |
| The same with the new client and delivery, all within 1.25, 1.0, 0.8 and 0.62 ticks (ff9f20b9) | cores: 420 and 442; 789 and 1,279; 847 and 1,523; 2,180 and 2,334. Crowd: 3,375 and 3,488; 3,248 and 3,308; 2,410 and 2,496; 1,609 and 1,627. Quiet box | No one budget suits both. With the first three, 3 to 13 ticks were late in each run on one core |
| The same, plus the delay of ordering (ba0d2a22) | cores: 3,613, busy box | Kept. A short processor delays checks and votes, which a full link to the players does not. So this stage tells the two apart |

Ordering is the one stage that others can delay at will. So it counts for at most twice the machine's own execution, and an idle machine ignores it.

The readers' busy time, or their wait for a core, would have been a sharper signal. Neither was built: a flood of refused messages would drive the first, and any busy neighbour the second.

## The rule

A fixed step of a fifth needs six cuts of three ticks each to undo a fourfold load. A fit needs one or two ticks, and foretells the limit before a rush comes.

| Tried | Result |
| --- | --- |
| Mean time over mean work | Five ticks of logins with no actions took the cap from 5,900 to 2,000. Least squares gives an empty tick no weight |
| Rounds of up to 60 ms ignored | At 1,400 units the cap stood at 24,000, six times the truth. The rush began with ticks of 1.7 s and a storm of connections: goodput 2,780. Dropped |
| Vouch for four times the work seen, not 30 (b4228343) | The first second of a load at half the cap met refusals, and a flooding cheat's test lost its bite. Dropped |
| Ordering counts three times | A leader whose checks take 150 ms caused refusals at a third of the cap. Now twice |
| Half of the *founding* cap as the first figure | An amended cap never took effect in a quiet world. A test caught it |
| Rounds after a halt count | They are long because players are behind. The wait was normal 15 to 16 s after `two-gateways-replay-a-halt`'s fault, against 10 s now that up to 16 are skipped |
| Peers are told the demand with delivery in it | With two of eight dead, two full gateways set everybody's cap. They are now told what the machine can sign: 16 s became 15 s |
| Every late round counts | `box-overload-link` met 1,285 refusals where the old door gave none, probably since each pause of the pacer cut the cap. Now the first surprise counts a quarter |
| Execution within 0.7 ticks | `the_cap_follows_the_slowest_of_a_quorum…` got about 305 units of the 320 that it demands |

Doors below the least cap follow the cut and not their own machine, since one slow machine gains nothing by refusing its own players. But a third of liars and one slow witness could then hold all doors at a 64th of the cap.
So a door goes no lower than half of what its own machine bears. The floor that voters share is unchanged, so no upgrade was needed.

## The door

A wait of half a tick is unfair while room opens once a tick: whoever acts in the wrong half never meets any. So room opens at three of the lane's seals, which costs no action its tick.

"Newest first" was not built. A queue that holds half a tick's work is fresh anyway, and the order is better spent on whoever has gone longest without an admission, which keeps clients from moving.

A test found that among players with one action each, the dearest action was always the one to be dropped, and the last to be served. Key changes would never have got in. Costs of up to 8 units now tie.

The old door called itself overloaded from its first refusal. With a shorter queue that would feed itself, if players act in step. It now asks how long the queue has not been empty.
A tick and a half was too short: a busy lane's share needs three ticks to grow, and three tests of players met up to 224 refusals in their first second. So it is five ticks, and a tick and a half only soon after an overload.

## Results

With the rules as they are, on a busy box. Other work used the same cores, and the lab marked the runs on one core as distorted.

| Workload | Certified; goodput | Connections a second | Wait normal after | Its header asks |
| --- | --- | --- | --- | --- |
| `box-overload-crowd` | 4,971; 4,568. 5,052; 4,564 | 32; 34 | 2 s; 2 s | 4,700, and 90% of the certified. **Missed by 3%.** The old rules gave 5,134, and were normal after 21 s |
| `box-overload-cores` | 2,169; 1,156. 3,243; 1,859. 4,248; 3,044 | 153; 103; 60 | 8 s; 3 s; 1 s | 2,500, and 25 connections. **Missed** |
| The same with 3,600 players, at 3,500 a second | 3,144; 2,141 | 88 | 1 s | |
| And at 12,000 | 3,147; 434 | 260 | 6 s | The only one of these with a late tick |

With delivery allowed 0.95 ticks the crowd had 5,163 of 5,845, which is 88%.

On one core the cap stands at about 10,000 units before the rush, three times what the core bears. The first heavy ticks make rounds of over a second, clients open connections, those starve the readers, and the cap falls to 700 before it recovers.
The best run, 3,613 with 13 connections a second, had no such storm, and an earlier form of the rules. That form failed the simulator's tests of a load that starts at half the cap.

An earlier form also ran on a box whose host took away about half of the processor. It gave 608 to 1,015 at 6,000 a second, and 317 to 341 at 12,000 with 430 to 680 connections a second. One of those runs had a late tick.
So **goodput does not yet stay at four fifths of its best** on a short processor. `box-deep` and `box-full-house` were not run with these rules.

## What remains

- The storm of connections as a rush begins on one core. Logins should give way before actions are read, or their time should not count as the work's.
- Watchers of a crowd from many networks can fill the links of over a third of the gateways, and the cap then falls until their updates fit. There is no test.
- A cheating leader that delays each tick by 300 ms lowers the cap of machines whose execution takes over a quarter of a tick to about the load that they carry.
- An action's age counts from when it is read. The readers' lag lowers the cap, but refuses nothing.
