# A gateway's budgets

**Decision.** Connections, memory, bytes, messages and signature checks each have a bound in all, and what is short is shared max-min fairly by network, address and connection,
through one structure (`Fair`) and one rate limiter (`Budget`). Over a rate one waits; out of room, whoever holds the most leaves.
**Reason.** A limit for each address cannot be both low enough for an attacker's 65,536 addresses and high enough for 200 phones on one. A share needs no such guess,
and never refuses a neighbour for what somebody else did.

## The problem

250 connections that followed a crowd and never read took a witness from 1.8 to 9 GB: each had its own copy of the update, and the WebSocket library a second one, in a buffer that never shrinks.
250 that followed a citizen in and out of the crowd drew 24 GB in 15 s. 72 addresses held all 18,000 places. Empty continuation frames passed every limit, and took 3.9 cores.

## The bounds

| | The bound | The argument |
| --- | --- | --- |
| Connections | 18,000, and 128 that are closing | A newcomer displaces the newest of the network that holds the most, unless that is itself. |
| Memory | 256 MB, and about 24 kB a connection | Whatever waits for a reader is counted, with 96 KiB for the kernel once the socket is full. A shared scene counts once. |
| Bytes | 100 MB a second, [since raised to 300](delivery.md#the-budget-of-bytes); 50 for an address | Paid before they are written, and whole scenes before they are made. |
| Messages | 60,000 a second; 10,000 for an address | A message may take 9 KiB from the wire, fragments' headers included, and counts once for each 256 bytes. Being cut off costs 100. |
| Checks | 30,000 a second | [fair-door](fair-door.md) |

The library still reads the WebSocket. Replies go past it in one vectored write, so a scene is copied only into the kernel.

## Wrong guesses

- **Self-clocked fair queueing is enough** (9b9f2d2). Its clock jumps to the finish of whatever was served last. With 72 networks asking for 1 MB each, the first to be served put every newcomer
  behind the other 71: a 5 kB update waited 720 ms. Advancing the clock by the cost divided among those who wait (f968aeb) fixed that, but ran fast as they left: behind 250 greedy neighbours a player waited 620 ms.
  The textbook's version counts a sender until the clock has passed it (5a00ff6). The two waits are now under 20 and 70 ms. With a clock in whole units it then starved an action of 8 units behind
  endless newcomers of 1, so the clock is in fixed point.
- **One queue for all bytes** (c05dc3c). A whole scene was charged although nobody read it, so 72 networks could use up the rate with no downlink at all, and the 200 phones on one address got 1/73 of it.
  In `never-read --from scattered` and `in-and-out --from scattered` their wait p99 was infinite. Now running streams have half of each rate to themselves, and whole scenes are paid for from the other half,
  before they are copied (3966aa9): 813 and 1,559 ms. A change to how crowds are thinned came between those runs, and has a part in that.
- **Over its address's rate, each connection gets an equal part of it** (3966aa9), which needs no queue. But 40 phones in a crowd, among 200 connections, then got a fifth of the rate, and waited 8 s.
  An address now has the same fair queue as the whole.
- **Whoever follows an area may as well be woken first.** 18,000 such streams then stood before every idle citizen, whose clients took the silence for a dead witness. Networks now take turns at delivery.
- **A displaced connection is as good as closed.** Its task has to run first, and a flood of newcomers can be quicker. A witness with 17,000 open files allowed restarted twice in 20 s of `idle`,
  because its own files would not open. Accepting now waits for the displaced, and `connections` is lowered to what the limit on open files allows.

## Not done

- **Displacing within a full address.** It would let a newcomer in beside a script that holds the address's 1,000 connections, and would let that script throw out those who are playing.
- **A goodbye in the middle of an update.** The protocol has no place for one, and its reader is not reading.
- **Counting what the kernel has sent and nobody has acknowledged.** It is capped for each stream, and not in all. The [threat model](../docs/internals/threat-model.md) has this and the other limits.

## Under attack

`hollowmere-lab attack NAME --only-attacked` with the shipped limits, one run each, on loopback and a machine with more work than cores. The attacker has a /48.
The first four are of fd5c552, and the last two of the commit that made being cut off cost 100 messages, which took them from 2.8 and 1.9 cores to 1.0 and 0.3.

| | Honest wait p99, ms | The attacked witness grew by, MB | The others, MB |
| --- | --- | --- | --- |
| `never-read` | 768 | 801 | 703 to 802 |
| `in-and-out` | 766 | 869 | 686 to 795 |
| `flood` | 1,220 | 522 | 457 to 468 |
| `idle`; 20 of 20 newcomers joined within 714 ms | 1,965 | 287 | 19 to 46 |
| `forgeries` | 836 | 134 | 6 to 40 |
| `fragments` | 644 | 42 | 29 to 48 |

What all four witnesses grow by is the cost of executing the attacker's legal actions, which no gateway bounds.
