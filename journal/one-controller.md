# One controller: how much may a tick hold, if players are to get it in time?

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
| Execution and the round's time | cores: 59, busy box, old client | Wrong guess. Rounds took 0 to 3 ms while actions lay 19 s in their sockets: the threads that read yield to all others, and starve first |
| The same, plus the readers' lag, timed by a task among them | cores: 1,586, busy box, old client | Kept |
| The same with the new client and delivery, all within 1.25, 1.0, 0.8 and 0.62 ticks | cores: 420 and 442; 789 and 1,279; 847 and 1,523; 2,180 and 2,334. Crowd: 3,375 and 3,488; 3,248 and 3,308; 2,410 and 2,496; 1,609 and 1,627. Quiet box | No one budget suits both. With the first three, 3 to 13 ticks were late in each run on one core |
| The same, plus the delay of ordering | cores: 3,613, busy box | Kept. A short processor delays checks and votes, which a full link to the players does not. So this stage tells the two apart |

Ordering is the one stage that others can delay at will. So it counts for at most three times the machine's own execution, and an idle machine ignores it.

The readers' busy time, or their wait for a core, would have been a sharper signal. Neither was built: a flood of refused messages would drive the first, and any busy neighbour the second.

## The rule

A fixed step of a fifth needs six cuts of three ticks each to undo a fourfold load. A fit needs one or two ticks, and foretells the limit before a rush comes.

| Tried | Result |
| --- | --- |
| Mean time over mean work | Five ticks of logins with no actions took the cap from 5,900 to 2,000. Least squares gives an empty tick no weight |
| No limit on what light ticks vouch for, and waits of 60 ms ignored | At 1,400 units the cap stood at 24,000, six times the truth. The rush began with ticks of 1.7 s and a storm of connections: goodput 2,780. Hence at most four times the work seen |
| Every late round counts | `box-overload-link` met 1,285 refusals where the old door gave none, probably since each pause of the pacer cut the cap. Now the first surprise counts a quarter |
| Execution within 0.7 ticks | `the_cap_follows_the_slowest_of_a_quorum…` got about 305 units of the 320 that it demands |

Doors below the least cap follow the cut and not their own machine, since one slow machine gains nothing by refusing its own players. But a third of liars and one slow witness could then hold all doors at a 64th of the cap.
So a door goes no lower than half of what its own machine bears. The floor that voters share is unchanged, so no upgrade was needed.

## The door

A wait of half a tick is unfair while room opens once a tick: whoever acts in the wrong half never meets any. So room opens at three of the lane's seals, which costs no action its tick.

"Newest first" was not built. A queue that holds half a tick's work is fresh anyway, and the order is better spent on whoever has gone longest without an admission, which keeps clients from moving.

A test found that among players with one action each, the dearest action was always the one to be dropped, and the last to be served. Key changes would never have got in. Costs of up to 8 units now tie.

The old door called itself overloaded from its first refusal. With a shorter queue that would feed itself, if players act in step. It now asks whether the queue has been empty in the last tick and a half.

## Results

RESULTS

## What remains

- Watchers of a crowd from many networks can fill the links of over a third of the gateways, and the cap then falls until their updates fit. There is no test.
- A cheating leader that delays each tick by 300 ms lowers the cap of machines whose execution takes over a fifth of a tick to about the load that they carry.
- An action's age counts from when it is read. The readers' lag lowers the cap, but refuses nothing.
