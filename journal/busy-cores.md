# Busy cores: seeing a limit before anything is late

**Decision.** The brake has four separate limits: execution, the round, the share of the time for which the cores are busy, and how late ticks are saved. The times are no longer added.
Each of a network's first streams has its own share of a full door, and a client stays at a second door that delivers and refuses.
**Reason.** [The first controller](one-controller.md) was three times too high on one core, and far too low on real machines that were two thirds idle. Most connections in an overload came from players for whom honest doors really were shut.
No format changed.

## The problem

| Where | What the sum of execution, round and ordering gave |
| --- | --- |
| Seven witnesses on one core | A cap of 12,000 units before the rush, where the core bore about 2,400. In a traced run it then swung between 5,400 and 700, with three late ticks. |
| 16 machines of 8 cores, `share-steps` | The cap fell from 208,000 to its floor of 52,000. 25% of 190,000 actions a second were in time. |
| 64 machines, `full-record` | A cap of 60,000 to 110,000 where 190,000 were needed, and 1.5 million moves in 135 s. |

One sum cannot serve both. On one core it leaves out signatures, reading and packing, and times are short until the core is full. On eight cores a round that waits for the link takes nothing from execution.

## The cores

The busy share is nearly linear in the work, so half a load foretells the limit. The first entry dismissed it, since any busy neighbour drives it. That is so, and most of the rule is about neighbours.
Each figure is one run of `box-overload-cores` on a busy machine, whose host also took time.

| Tried | Result | |
| --- | --- | --- |
| A fit to 90% busy, and at least what six times the execution allows | The cap stood at 2,300 throughout, and no tick took over 0.91 s. Goodput 2,602 | In `box-overload-crowd`, bots and compilers kept the cores 90% busy at any load. The fit said 1,400 where 3,500 were in time |
| And at least the heaviest recent tick, with up to 30% more while ticks are early (2ec80445) | 1,961, and 2,302 if "early" is 240 ms and not 450 | In a model with a plain queue the cap swung between 45% and 150% of the capacity, for good |
| The same from what the cores got done, with 8% more, which grows to 40% only while busy cores stay early | In that model 98% to 102%, and a queue of 0.3 s | Kept |

- A cap binds three ticks after it is asked for. A gain of 0.8 for each tick of queue was unstable, and 0.16 is not.
- Full cores show 100% whatever is asked of them. The growth of the lateness is the rest of the demand.
- The soonest saving was forgotten by 1 ms a tick, so a standing queue grew by that much. It is now forgotten only while the cores rest.
- Execution's own time is a poor bound. Before the rush it was a 15th of the cores' time, and in the rush a fifth. Six times let the cap stand at 5,000 to 8,000, so it is twelve.
- The simulator's gateway has cores of its own. Counting half of its time as busy held `the_cap_follows_the_slowest_of_a_quorum…` just under its 320 units, for a contention that the model does not have.

Two more faults showed only on larger runs, of 0f094403:

- **16 machines at 30,000 actions a second** had 2.8 of 8 cores busy, mostly with logins and streams, and lost 1 to 1.5 to their hosts. The fit took all but the least share that it had seen for work, and foretold 55,000 to 86,000 units. A step to 75,000 actions then met refusals for 15 s.
  Stolen time no longer counts, and the first 40% are taken as fixed.
- **`box-cheats`,** with 64 witnesses on 32 cores, certified only 1,470 to 1,730 of 2,000 actions a second. We infer that the cores were full and the ticks late whatever the work, so that the cap fell without end.
  The cores now refuse the present load only if four times its execution, and its delivery, take over a tick.

## Ticks that are late for other reasons

Dropping the stage of ordering was a wrong guess. At 2b0eb7c5, `full-record` on 64 machines kept a cap of 180,000 to 208,000 while ticks took 0.8 to 2.4 s: nine were late, and 7% of the actions in time. Before, no tick was late and 27% were in time.
The cores were only 60% busy. The queue was in the links and in the slowest machines of the quorum, which no local time shows. While the cap was about 135,000, the world served 105,000 to 119,000 actions a second in time.

So ticks that are saved 240 ms late take the cap to 85% of their work, and it grows back by 2.5% a tick. A leader can cause that too, so the limit stops at the work that executes in a quarter of a tick.
That reopens a way to lower the cap: in the model, from 40,960 to 12,288 beside a load of 20,000. Nor is the soonest time forgotten while this limit binds, so ticks that are later for good hold it until the load falls.

## Why honest doors looked shut

In the first of those runs, 939 of about 1,000 connections were for a shut door, and the same players moved again and again.
A tenth of the bots share a carrier's address. A full door gave that network one share, so about 30 players at each gateway had together what one had at home. A run with a share for each of a network's first `320 / witnesses` streams had 3.0 connections a second, where it had been 48.5.
An attacker's network gains the same factor. That is the factor which it already has for places.

That does not help where the cap leaves each player under one action in three ticks, as in `full-record`. Every door is then shut by the client's rule, and the next lets a newcomer in once, which began the rule anew.
So a door that has delivered after a shut one is now only slow. A cheat in that position keeps its player for 48 to 96 s, as it could already by rationing.
Each player still moves once. Only certified evidence that ticks are full would spare that, and a header has none. A courier as a probe was weighed: it costs the same connection.

## Full links

With 343 streams for each gateway, and so more than the 256 that are never sent away, a full link fed itself: 310 connections a second in one run, and most departures were goodbyes.
The brake held a round at 95% of a tick *beyond its fixed part*, which is over a whole tick, where the gateway sends players away. They then asked another full gateway for all that they had missed.
The 95% now include the fixed part, and a link that is short by at most half gets ten ticks before anybody must leave. That run was on a saturated machine, and was not repeated.

The [random rushes](../docs/internals/lab.md#the-simulator) found another loop. Once many streams trail, the round is short and the link is full of their catching up, so the cap stayed high. Those who are left out now count twice.

A stream's bytes beyond four usual updates no longer count, so a few watchers of a crowd cannot lower the cap. Counting only the streams of citizens who act was weighed, but one citizen can act through many connections.

## Results

[The benchmarks](../bench/README.md#where-we-stand) have all runs of 2b0eb7c5, which lacks the fourth limit. Goodput no longer collapses, and no tick was late in 45 trials, where the old rules had late ticks in 19 of 24.

**`box-overload-link` fell** to 1,892 to 2,027, from 2,501 to 2,918 in [earlier runs](uplink.md#what-it-gains-and-costs). This is not traced. It had 3 cores here, and with 4 cores and 1,900 players that load gave 2,207 to 2,249.
Suspects are the 95% that now include a round's fixed part, the trailing streams that count twice, and the cores' limit. `box-overload-cores` misses its goodput too: on that machine the core certified only 2,200 to 2,900 a second.

Of the first 200 random rushes, 13 failed before the trailing streams counted twice. Ten had links of 2 Mbit/s and players who were behind for up to 15 s after the rush, and one had a late tick beside three deaths. They were not run again.

## Not done

- `ordering/src/uplink.rs` and the links' windows keep their own measures. The gauge measures only behind players' bytes, and only the median peer. Those two guard a witness that has no players, and one peer's narrow path.
- Why `fanout`'s last write got later is still unknown.
- An action's age counts from when it is read.
