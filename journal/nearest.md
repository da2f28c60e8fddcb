# Finding a near witness

The thresholds and the number of probes have [since changed](cheats-under-load.md#who-moves).

**Decision.** A client logs in at a random witness, as before, and searches while it plays: one probe at a time, in its own random order, until its witness answers a ping within 60 ms
or it has probed 16. It moves to a witness that is over 30 ms nearer once that has also kept up with a tick. After trouble it tries the nearest that it knows, once, and never seeks the one that it left.
**Reason.** On a map of seven regions a random witness costs 200 ms of the median wait, and 160 ms at the 99th percentile. Stopping at the first near witness gains as much as measuring all 64,
for a ninth of the connections, and it leaves a witness nothing to gain by being nearer than its neighbours. The rules are in [client-policy.md](../docs/reference/client-policy.md#near-and-uncrowded-witnesses).

## The problem

No workload had players with a distance, so choosing at random looked free. `box-atlas` has them. [`sim-atlas`](../bench/workloads/sim-atlas.toml) is the same map and the same 64 witnesses
with 600 players, and takes about three minutes in the simulator: `hollowmere-lab sim bench/workloads/sim-atlas.toml --out DIR`.

## The options

One simulated run of each. The wait includes the player's distance. Connections are for each login, 45 s into the run; the witnesses' players are counted then too, and are 9.4 on average.

| Design | Wait p50 / p99 | The same without Europe | Connections | The most for one search | Players of a witness |
| --- | --- | --- | --- | --- | --- |
| Random, no search | 969 / 1,342 ms | 1,157 / 1,563 ms | 1.0 | 0 | 4 to 18 |
| Probe all 63 | 753 / 1,188 ms | 1,050 / 1,500 ms | 54, and not done | 63 | 3 to 17 |
| Probe 8, take the best | 787 / 1,194 ms | 1,068 / 1,501 ms | 8.9 | 8 | 3 to 17 |
| Stop at the first within 60 ms | 753 / 1,189 ms | 1,046 / 1,421 ms | 6.2 | 63 | 3 to 19 |
| **The same, or after 16 probes** | **770 / 1,183 ms** | **1,045 / 1,401 ms** | not counted | **16** | not counted |

The fourth is 4582db9. The second and third are that commit with the stop at 60 ms taken out, and for the third no probe after a client's ninth connection.
All are as even as chance is. Over the whole run the last made 5,908 connections, against 6,096 for the fourth, 5,968 for the third, 41,051 for the second and 837 for the first.
Without Europe, its players go to Virginia, whose witnesses then have about twice the others' players (14 to 34, in the fourth run).

**A wrong guess:** that the 99th percentile needs nearly every player in its own region, which for a region of 7 witnesses takes some 30 probes. Eight were enough, probably since the slowest 1% are in regions far from the leader
whichever witness they use. So the search got its limit, which matters most to a player whose own line takes over 60 ms, and for whom no witness is ever near.

Not built:

- **Probing before the login** would delay the first update, and put all probes of 40,000 players into the same 2 s. The ticks pace the search instead, and it stops by itself while they are late.
- **Witnesses that state their place or load, or name their neighbours.** That would save probes, but every such word is a way to draw players.
- **Timing the hello** needs no new message. But a witness can send its status before the hello has come, and one sample at a login measures the queue of logins as much as the distance.

## On real processes

`box-atlas`, on 32 AMD cores without IFMA. At 3226ee9 the wait's p99 was 1,208 and 1,198 ms in two runs, and 1,395 and 1,392 ms without Europe, with no late tick.
An earlier run, between ef22b43 and that commit, had **1,626** and 1,544 ms. Its slowest tick with Europe took 893 ms, where the later runs' took 407 and 383, and one such tick is over 1% of the phase's actions.
That host kept the machine waiting for a core for 105 s in all, against 29 s and 1 s. We did not trace the tick, so the host is only the likely cause.

## What a cheat can do

A ping carries 64 random bits, so no answer can be early. But a relay beside the players can answer it, and signing the answer would not help, since a cheat can put its key in the relay. So the design assumes that all 21 cheats are near everybody.

- **They get no more than an even share** of the near witnesses' players: 21 of 28 in a small region, where chance gave them 21 of 64. That is the price of preferring near witnesses at all.
- **Nearest first would try all 21 in a row**, at about 2 s each, and an action lives for 12 s. So only one try in a row goes by nearness, and the others follow the random order.
- **The search would lead back to them**, one after another. So each departure doubles the rest before the next search. `gateway/tests/nearest.rs` has 21 near censors and 43 far honest witnesses:
  in 100 s no action is lost, no player leaves more than 7 witnesses, and at least 80% of the actions have the usual wait.

An attacker who read the code found no way to draw more than that even share. A pong with a wrong number closes the probe, and a new tick from a rival is verified. One nuisance was found by reading, and not run:
a near accomplice that is on trial can take 3 s to answer the hello and 3 s more to bring no tick, and no other rival is opened meanwhile. So if the own witness fails just then, the player leaves it up to 6 s later.

## What is left

- A client cannot tell an honest restart from a cheat's closed connection, so it does not return to a region that comes back, unless there are witnesses that it has not tried. Nor does it measure again when the device changes networks and stays connected.
- Load is seen only as slow pongs, late ticks and refusals. A region with many players and few witnesses fills those until they refuse.
- A client that is given one address first stays there if that is near. Callers must shuffle.
- 40,000 players who log in at once make up to one probe each in every tick, for 16 ticks: about 1,000 connections a second at each witness. That was not run on real machines.
- Where a workload has no regions the lab turns the search off, so that `gateway_skew` still says where the bots are. A real client in such a world sends one ping, and opens no connection.
