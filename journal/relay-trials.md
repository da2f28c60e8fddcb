# A relay's faults excuse nothing

**Decision.** The lab runs the shipped relay, in trials and in the simulator, and the same checker judges the run. A relay's faults are logged apart from the witnesses', so they excuse no late tick.
**Reason.** A relay has no key. If its death or its lies could harm the world, that would be a bug.
**Result.** A relay adds 26 ms, and restarts in 4 s. `box-relays` misses both limits on the wait, and the cause of the larger miss is not known.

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

So relays seem to be part of it, and the simulator lacks whatever it is. None of these suspects was tested:

- A relayed batch is held until the door has decided all its actions, and only so many batches are under way.
- A batch that cannot pay its rate at once is refused as `busy`.
- The witness's estimate of its uplink may fall beside a dead peer.
- The brake may lower the cap.

## Still open

- That gap, and the forwarders' bursts, which may hide or cause a part of it.
- A relay's default places are a witness's, although it has no peers to leave room for.
- `full-night` has not been run.
