# The target on 64 machines

**Finding.** 100,000 players wait 1.23 to 1.25 s at the p99 on an ordinary network, where the floor is 1.09 and the limit 1.35. The busiest witness uses 2.2 cores, where 2 are allowed. At 250,000 the world gives way.
**Decisions.** A batch that a quorum claims needs no relays. A witness that is behind asks for no batches. An old tick's pieces come from one peer.
**Reason.** Each of those faults showed only with 64 real links at the full load.

All runs are of the work that ceaecdf8 holds, and so are their result files: `git show ceaecdf8:bench/results/WORKLOAD/2027-01-08-COMMIT.json`. Main took that work piece by piece, and not all of it.

## The question for many machines

32 cores carry the target's actions on 4 witnesses (`box-city`), or 64 witnesses at a tenth of the actions (`box-peak`), and each fills the machine. Neither shows where the wait goes when every witness has 63 peers,
all 75,000 actions a second and a real link of 500 Mbit/s that its players share, nor whether it then stays within 2 cores. A smaller committee has other lanes and gateways, so this needs `full-city` as it is written.

A second run asks whether the first one's faults are gone, since only 64 real links had shown them. `full-record` asks at what load the world gives way, and why: 32 cores cannot even sign and verify its players' messages.
`full-internet` asks whether its closing batches now make their cuts, which one machine never showed them to miss. `full-peak` asks whether a machine of 2 cores is enough, which no share of a larger one can say.

## The runs

All had IFMA, CUBIC and tunnels that use the machines' own cores. `full-city` had packets of 1,500 bytes, 0.3% loss, and a cap of 500 Mbit/s on each witness's machine. 93ed34e was not run beside them: it collapses on this network at two fifths of the load.

| `full-city` | Bots' machines | Wait p99, ms | Busiest, cores | The sixteen sign again |
| --- | --- | --- | --- | --- |
| Limit | | 2,000; 1,350; 2,000; 1,500 | 2 | in 50 s |
| 8865396e | 14 of 8 cores | 4,130; 1,405; 2,367; 1,700 | 2.29 | ten in 20 to 29 s, six never |
| 4688f767 | 28 of 4 | lost, since judging did not end in time | 2.18 | in 18 to 25 s. One stalled again for 10 s |
| a403d36e | 28 of 4 | 1,242; 1,225; the rest not judged | 2.18 | in 16 to 30 s |
| c5e73613 | 24 of 4 | 1,275; 1,251; 1,713; 1,254 | 2.22 | in 16 to 27 s |

No judged run had a late tick. **Neither of the last two reports is clean.** In the third, three of 28 judges gave up fetching tick 190, and so called `saved` and `exactly_once` broken. A replay beside them gave up too.
Resumed alone, it got all 350 ticks, and every hash was the certified one: 14 million actions in 36 s on 8 cores.
In the fourth, one bot of 100,000 was shown tick 255 after tick 187, which breaks `certified_only`. Its gap began with the power cut, and some player opened 25 connections. We did not trace it.

`full-internet` at a403d36e waited 1,254, 1,266, 1,255 and 1,238 ms. That misses the first limit by 4 ms. We did not repeat it. Its lanes lead by about 170 ms, and the leader already checks without pooling.

## What the first runs showed

The changes went in together, so only the split of the wait says what each gained.

- **Actions missed their cut,** and a round's order had nothing to do with waits: [slowest waits](slowest-waits.md). The certificate now comes after 448 to 466 ms, where it took 493.
- **Returning witnesses filled their own links.** Six received 45,000 datagrams a second, six times the usual, while their downloads got nothing. They asked again for batches whose copies still stood in queues.
- **Lagging voters held back the busiest lanes.** A leader named at most 149 kB of a lane that any voter lacked. While some caught up, that was all of it, and four lanes missed cut after cut. We first blamed probation, which needs 22 askers.
  Now the 149 kB apply to what no quorum claims, and the whole may be 1.6 median lanes. The wait until the boundary fell from 1,100 ms to 740 at the p99 of that phase. The price: beyond the target's load, cheats can withhold more. [That is now bounded](relays.md).
- **The bots' machines were too few.** The slow logins were on eight of 14 machines, and the later hump on one, while no gateway had a queue. We infer that their tunnels were full. So part of the gain, in those two phases probably most, comes from more machines and not from the product.
- **The lab capped each link a second time,** on top of the real cap. It no longer does.
- **A piece of an old tick cost its peer the whole tick,** which must be unpacked, and the pieces came from as many peers. Readers used up every witness's budget. Now the first peer that is asked keeps the tick unless another is three times as quick.
  In a test with six peers, ten ticks are unpacked 25 times, and were 75. Two dozen readers at once still need over three minutes for 350 ticks. A reader now gives up only after 30 s without any piece.

## Where it gives way

`full-record` ran once, with large packets, no loss and caps of 1 Gbit/s. It certified 80,000 of 200,000 actions a second. 78 ticks were late, the worst by 3.9 s after its boundary. 106,286 actions had no fate at their players, who opened 7.5 million connections.
No hash differed. It was so from the first phase, in which all log in at once.

The processor was not the limit: a witness took 3.5 to 4.1 cores, and executed a tick in 110 to 190 ms. A closing batch took 270 to 600 ms to arrive, where it takes 122 at the target, and some windows of every witness were near their floor.
A round of 4,300 updates took 200 to 300 ms. We infer that it fills the link or the tunnel for so long, that batches and votes queue behind it, and that late ticks then lower the cap, so that refused players move and fetch whole scenes again.
The next try should pace rounds by the delay that the links measure, and not by `link_mbit_s`, and should raise the load in steps from 100,000 players.

**Machines of 2 cores give way at the brief's peak, and sooner than [an earlier build's did](full-size.md#the-peak-on-two-cores).** `full-peak` certified 17,500 of 30,000 actions a second, with 67 late ticks, where that one had 7.
A witness took only 0.8 cores. The hosts took away 0.2, and the tunnel and the kernel used about 0.7.
That earlier run used TCP with packets of 60,000 bytes, and QUIC's have 1,200 on any network, so we infer that the tunnel now costs more. The two were not run in turn.

## On one machine

`box-city`, whole and with IFMA, waited 1,279 ms in one run. The rest is of c5e73613 on 32 cores without IFMA. The two `wire-` workloads ran side by side, with real packets.

| Host | `wire-peak`: 1,300; 1,300 | `wire-harsh`: 1,350; 2,600; 1,450 |
| --- | --- | --- |
| quiet, 93ed34e | never | never |
| quiet | 1,188; 1,345 | 1,194; 1,201; 1,192 |
| starved | 1,976; 1,856 | 2,230; never; never, and 45 late ticks |
| starved | 1,841; 1,943 | 2,037; never; never, and 74 late ticks |

A starved run waited 1,700 s for its host's cores, and got 2,100. There the wiped witness took 75 and 92 s to sign again, against 11, so no quorum was left when five others died. The seeds differed too, and we did not trace it.

`box-growth` reached 64 seats twice, with no late tick. The first time one bot skipped 45 ticks, since clients tried newcomers in the order of their seats, and 21 in a row were dead. With that mended, every promise was kept.
`box-outage` at eaeed6c0 had 63 late ticks on a host that was short of cores, and 93ed34e had 128.

`box-deep`, with 3 GB and phases of 25 s, took 5.38, 5.75 and 5.29 cores, in turn with 93ed34e's 9.10, 9.72 and 10.33. Only the first pair had a quiet host, and its ratio is 0.59. Its medians were 977 and 979 ms, so the 40 ms that had been lost are back.
In `box-cheats`, on a fairly quiet host, 14 of 168 recoveries missed their allowance. We did not trace its late ticks, and did not run 93ed34e beside it.
