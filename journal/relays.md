# A batch that a quorum claims needs no relays

**Decision.** A leader owes relays only for what no quorum claims. Of one lane, voters may have to sweep for 1.6 median lanes, but for no more than half of what one peer serves in a tick: 276 kB among 64.
**Reason.** While some voters caught up, the old limit of 149 kB covered a busy lane's whole tick, and such lanes missed cut after cut ([the target](the-target.md)).
Without the upper bound, cheats could make an honest leader's term fail from about 200,000 actions a second.
**The price:** above about 225,000 actions a second, a median lane again misses cuts while voters lag.

## The attack

Each of 21 cheats gives a full lane to 22 honest witnesses, the leader among them, and all cheats claim it. That is a quorum of claims. The cheats then do not vote, so the view needs the 21 honest voters who lack those batches. They have six hops, which is one quiet try and one sweep.

The limit matters only where more than 8 voters can be left out, so from 28 seats on, and at a load that no simulation of that size can carry. The test is therefore a model in `cuts/backlog.rs`: the shipped `Proposer`, `Wants` and `Serving` for 64 seats, with hops of 100 ms and no loss. The voter is no relay.

## Options

What the leader names of the cheats' lanes, and when the voter holds it all. The cheats' batches have 20, 45, 70 or 120 kB, and the cap is 320,000 units.

| Honest load, actions a second | 149 kB a lane (6df7ebea) | 1.6 median lanes (ceaecdf8) |
| --- | --- | --- |
| 30,000 and 75,000 | 2.5 to 3.0 MB in 500 ms | the same |
| 120,000 | the same | 2.5 to 4.7 MB in 500 ms |
| 200,000 | the same | 7.4 to 8.0 MB, in 500 ms, or 780 with the largest batches |
| 400,000 | the same | 13.5 to 16.2 MB in 780 to 1,060 ms |

With **1.6 median lanes and at most 276 kB**, at most 5.8 MB are named, and the test's four cases take no more than six hops. A batch with further holders [now counts for less](the-night-again.md#up-to-the-peak).

A leader whose ticks are late names a quarter as much, so ceaecdf8's rule would have cost a term now and then, and not every term. The gain on 64 machines was measured without the upper bound, at a load at which that bound does not apply.
