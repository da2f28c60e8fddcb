# A relay's faults excuse nothing

**Decision.** The lab runs the shipped relay, in trials and in the simulator, and the same checker judges the run. A relay's faults are logged apart from the witnesses', so they excuse no late tick.
**Reason.** A relay has no key. If its death or its lies could harm the world, that would be a bug.
**Result.** A relay adds 26 ms, and restarts in 4 s. `box-relays` keeps its limit through the failures, since a relay passes its witness's silence on. It misses the limit for the calm phase, on a machine whose cores the lab fills.

## How it is built

- With real packets each relay has a network namespace of its own, and one more device of the lab's.
- A relay that lies, drops or stalls is the shipped one, with its `Feed` and `Upstream` wrapped. The product has no such switch.
- A player may meet a lie only at a relay that was told to lie, or whose witness was.
- The simulator's settled seconds leave out a relay's fault and the 10 s after it.

## Every run

The first three workloads ran at b3a9b7c9, on 32 cores without IFMA that ran nothing else. Waits are the p99 in ms.

**`relay-hop`.** Each pair ran side by side, on 16 cores each, and the halves were swapped.

| | Without a relay | With one | Added |
| --- | --- | --- | --- |
| 16 cores | 1,154; 1,156; 1,155 | 1,180; 1,183; 1,180 | 26; 27; 25 |
| 3 cores of a busy machine, earlier | 1,181; 1,186; 1,194 | 1,241; 1,224; 1,255 | **60**; 38; **61** |

**`box-relays`,** twice. Every promise was kept, and no tick was late. Both runs were distorted: the lab's forwarders passed 42 to 48% of the packets over 10 ms late.

| | Limit | Runs |
| --- | --- | --- |
| The wait | 1,350 | **1,366; 1,497** |
| The wait, with the failures | 2,600 | **4,175; 5,284** |
| The spectators' tick | | 854; 877 |
| The spectators' tick, with the failures | | 1,151; 1,052 |
| The restart, s | 5 | 3.9; 4.1 |

The busiest relay took at most 0.49 cores, 564 MB and about 230 Mbit/s. A witness sent about 8.5 Mbit/s to its peers, and 14 to 17 in feeds.

**`relay-limits`,** once, on loopback. Each of four relays had 4 cores. Places ran out long before cores or memory did.

| Offered to each | Served by each | Cores | MB | Mbit/s | The players' wait |
| --- | --- | --- | --- | --- | --- |
| 12,000 players | **11,072** | 0.77 | 792 | 301 | 1,251 |
| 18,000 spectators | **about 17,540** | 0.62 | 807 | 321 | 1,179, and 1,569 while the spectators rushed in |

The other spectators stood in line. They were over 1%, so the spectators' tick was "never".

## The gap after a witness dies

For about 14 s after `box-relays` killed its witness, actions waited 4 to 10 s to be included. Players got 14,000 to 22,000 refusals as `busy`, 5,000 to 14,000 as `duplicate`, and left 1,000 to 2,000 times for swallowed actions.

| Smaller runs | The wait: before; with the failures |
| --- | --- |
| The simulator, at a 13th of the size | 1,180; 1,384 |
| A trial of that size, on a machine under heavy load, distorted | 1,365; never |
| 1,000 players on a busy machine, once each: relays and 10 Mbit/s | 2,975 with the failures |
| relays and 100 Mbit/s | 2,146 |
| no relays | 1,296 |

We suspected held batches, the witness's estimate of its uplink, and the brake. Then the bots' records and each lane's share, room and pace were traced, at 7b5f6938 with the larger places.
The brake had been repaired meanwhile, and the gap was down to 4 s, with a p99 of 2,471 ms. That repair is the likely cause of the first 10 s, but the two builds were not run in turn.
The uplink's pace never moved, and the cap fell by a quarter for 2 s. What was left:

| s after the kill | |
| --- | --- |
| 0 to 2 | Both of its relays swallow actions, send heartbeats and accept hellos. Half of their players find the tick overdue, and one in seven of those picks the other relay. |
| 2.0 | The link times out, and 10,692 actions get `not_ready`. |
| 2.3 | The next heartbeat is a goodbye, and 5,667 players move. |
| 4.1 | The last of their actions have receipts. 6,099 have waited over 2.6 s, nine in ten of them sent at those two relays. |

| Option | |
| --- | --- |
| Say goodbye after 600 ms of silence | Not built. Every stall of a witness would empty its relays, past the clients' budget of connections. |
| A TCP connection or an ICMP error that tells of the death | Not built. It would save a second more after a kill, and nothing after a loss of power or a partition. |
| **Pass the silence on:** no heartbeat, and no new stream | Players treat the relay as they would a paused witness: they keep it, and try a second gateway. |

In the simulator, with a paused witness, the wait's p99 is 1,704 ms without relays. With them it fell from 2,635 to 1,838 ms, and the last player doubts its relay after 1,039 ms, where it doubts a witness after 1,027.
The first form of that test allowed relays 100 ms more than witnesses, which they miss by 34. A move to a relay also fetches each missed tick from its witness.
The simulator had not shown the gap because a dead witness's link failed at once there. It now falls silent for 2 s.

## The calm phase

50,000 streams get each tick at once, so the lab's forwarders, the relays and the bots need about 10 core-seconds within a third of a second. The witnesses share those cores.
They execute a tick in 60 to 220 ms, and in about 20 when a round is missing. Their closing batches must leave 170 to 205 ms before the boundary, where the distance explains 110.

**A wrong guess:** that each relay's one forwarder was the bottleneck. 80d86b71 spreads a relay's packets over all 16, apart from those for witnesses. In one run that took 5.6 cores in place of 4.4, 40% of the packets were still late,
and the waits were 1,738 and 1,911 ms. It was taken out again.

## A relay's places

They were reckoned with a witness's 3.75 kB an update. A relay's 12,000 players really took 2.1 kB each, and an update has 2.7 kB with 250,000 online. Players are now reckoned like spectators, at 3 kB on three quarters of the link.
That gives 18,750 streams, and two thirds of them or more for newcomers. A relay whose rounds are too long still offers fewer.

## A line beside free places

The spectators of `relay-limits` had not run out of places. 18,000 reach each relay within 2 s, and the link takes 10,700 logins before the rest are told to wait. Each of those asks three gateways, so each line grew to 25,000.
A waiter returns after a millisecond for each that is ahead, and a turn that nobody comes back for holds a place until it lapses. So 7,500 places stood empty at first, and 39 s later 17,882 were taken.
The workload measured from 18 s on, and now does from 50 s. The line was not changed.

## Still open

- That line.
- The calm phase of `box-relays`.
