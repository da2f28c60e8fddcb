# What a gateway wakes for

**Decision.** The threads that read players take turns, so a burst wakes one. A round reads ahead what its next 16 updates are made of.
A door fills its fair queue many actions at a time, and that queue touches only the orders that a change moves. The links stay as they are.
**Reason.** Beside the kernel's writes, a gateway's time went into waking threads and waiting for memory.
Its threads now take about **0.9** of their time. We wanted half, and [the kernel stands in the way](#what-stands-in-the-way).

## The count

In `box-record` at 3ed6f90e, a gateway with 3,900 players makes one write for each player and tick, and one read for each action. Hardly any ends in `EAGAIN`. So there were no calls to save.

| µs for each action of the world | |
| --- | ---: |
| The kernel's write, with the receiving end of the loopback | 0.48 |
| Making updates | 0.34 |
| Reading, and the connection's task | 0.19 |
| The door's checks, queue and lock | 0.17 |
| Sleeping, waking and `epoll` | 0.16 |
| The rest | 0.18 |
| The links: 0.32 in `sendmsg`, of which 0.19 wakes the receiver | 0.83 |

The floor of this design is the write, the read and `epoll`: about 0.6 of the gateway's 1.52.

## What each change gained

The machine had 80 to 150 runnable threads on 32 cores, and `box-record` and `box-city` mostly collapsed on it, with main too. So these trials give one real witness the players of `box-record`,
3,906 with 2,969 actions a second, among 6 phantoms and in a world of 1.5 million entities. The builds of one table ran at the same time, three times. No tick was late. Their waits did not differ beyond the noise.

| The gateway's threads | ms a tick | Times on a core, a tick |
| --- | --- | --- |
| All changes, with two workers | 97, 108, 106 | 177, 172, 167 |
| without turns to wake | 113, 121, 114 | 335, 313, 291 |
| without reading ahead | 100, 112, 107 | 158, 169, 172 |
| with all eight workers | 97, 113, 101 | 165, 210, 170 |

| | ms a tick | Times on a core, a tick |
| --- | --- | --- |
| 3ed6f90e, built as the two below | 112, 106, 102 | 276, 330, 192 |
| 3ed6f90e, not built incrementally | 109, 99, 100 | 287, 319, 195 |
| What ships | 101, 90, 94 | 172, 171, 146 |
| Making 16 frames before writing any | 102, 87, 99 | 176, 169, 146 |

With more players at that witness, among 3 phantoms. The last three pairs have the share of `box-city`.

| Players | ms a tick, before and after | Wait p50 / p99 in ms, before and after |
| --- | --- | --- |
| 8,000 | 215, 195 | 968 / 1,210; 918 / 1,191 |
| 8,000 | 224, 202 | 955 / 1,202; 913 / 1,177 |
| 15,000 | 407, 367 | 980 / 1,205; 996 / 1,232 |
| 15,000, on a starved machine | 433, 313 | 4,302 / never; 4,247 / never |
| 15,000, on a starved machine | 426, 374 | 2,299 / never; 4,480 / never |

We did not find out whether the last row is chance. Fewer threads that are awake may get less of a starved machine.

One short `box-record` did hold, in a quieter minute: the gateway took 0.99 µs an action, where main had taken 1.52 an hour before. That overstates the gain.
The links and the signatures, which are unchanged, took 0.89 of their time, and only main's door was ever short of room.

No door was short of room in the trials that held. So the door's queue was timed alone, with bursts of 24 actions, cold caches, and room for 95% of them.

| µs an action | |
| --- | --- |
| Before | 2.24, 1.62, 1.98 |
| Children by hash, and unmoved orders left alone | 1.46, 1.46, 1.52 |
| And filled many at a time | 1.33, 1.23, 1.43 |

## What failed

- **A batch's first 48 datagrams in one call** (cb045342). QUIC's pace lets ten leave at a time on a long path, and each ten cost a waking, a call and an acknowledgement.
  With 63 peers at 200 ms and the record's bytes (`examples/cost.rs`, 5.3), the links' thread took 96 and 91 ms a tick in place of 121 and 127.
  But on an uplink of 0.5 Mbit/s a witness then sent 0.79 in place of 0.59. Bursts only on paths without a queue did not mend that, and a second test of congestion failed.
  The links of `box-record` have no such round trip, so we expect no gain there.
- **Two workers for a round that the link paces** (41d3f636), who call more when they do not have to wait. We took the wakings during a round for the workers'. They did not fall.
- **Making frames in groups** (88ca9d7f), so that the kernel would not drive the code out of the caches.
- We expected 6% from reading ahead. The loops cost most of what they save.

## What stands in the way

After these changes, 44% of the gateway's time is the one write for each player and tick, and no function in it has a tenth of that. About two fifths of it is the receiver's, which only loopback charges to the sender.
Making updates is 23%, and reading 17%, both in many small waits for memory. Reading without a task for each connection might halve the latter.

Acknowledgements are half of the links' sends, and [holding them has failed](cost-of-a-peer.md). The rest is QUIC's work for each datagram of 1,200 bytes.
`sendmmsg` was not tried: entering the kernel is 2% of a send, and each peer's receiver would still have to be woken.
