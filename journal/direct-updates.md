# Updates straight from the trees, and rounds that know their limit

**Decision.** A round copies each usual update from the tick's trees, by one table of the nodes that changed, and gives a stream all the ticks that it lacks in one write. Nothing is made ahead of the certificate but that table and the order.
Rounds have threads of their own, and their duration sets how many streams the gateway takes. Threads that read sockets, the bots' too, nap between bursts.
**Reason.** A stream that was one tick late cost more than a timely one, and logins shared the rounds' threads, so an overload fed itself.
`box-city` no longer collapses, but its p99 is 1.6 s against a limit of 1.3. `box-deep` takes 0.65 of 93ed34e's processor time, where we want 0.5.

## The problem

In one run of `box-city` at 85da0921 with IFMA, players were up to 7 ticks behind for 28 s, and opened 263,000 connections. A gateway's threads took 2.1 cores for 25,000 updates and 18,750 actions a second.
The roofline is about 0.35 cores: 8 µs for a write on loopback, 2 for a read, and 4 to copy an update out of cold memory. Waking threads was 12% of a witness, and building, comparing and freeing proofs about 20%.

## The design

- **A packed proof needs no old proof.** A sibling differs from the last tick's exactly if a leaf below it changed. So a session keeps only its record, unchanged siblings are never read, and every tick in memory costs the same.
- **Sharing by centre went.** Most areas have one player or none at a gateway. Only deltas of over 2 kB are still packed once.
- **[Making updates ahead](delivery.md) went too.** It touched each session twice, and we reckon that it would now save about 4 ms. That was not measured.
- **A new tick cuts a round short**, after half a tick at the least. If rounds ran to their end, the heaviest network's streams would delay everybody's next tick.
- **Clients** hash the nodes of their three proofs side by side, and unpack in place. **Bots** read into one buffer for each thread, once for each burst, on at most two threads a core.

## Figures

32 quiet cores without IFMA, modelled links, 3 GB of state, phases of 22 and 18 s, in turn. The new build had one thread of bots for each core, and not yet the last three fixes under "Overload".

| | 85da0921 | New |
| --- | --- | --- |
| `box-city`: wait p50 / p99, ms | 3,436 / 24,829; 4,813 / never | 1,199 / 1,676; 1,140 / 1,569 |
| Late ticks | 31; 60 | 0; 0 |
| Connections; witnesses' cores | 423,000; 15.7 | 64,000; 11.9 and 11.3 |
| `box-deep`, one run each: wait; witnesses' cores | 1,008 / 1,286; 7.11 | 1,013 / 1,261; 6.02 |

Frames now lie unread at the bots for up to 335 ms (p99) in `box-city`, and 126 in `box-deep`. So the queue has moved to them. Two threads a core are meant to even that out, and were not measured at that size.

Each change, with 15,000 players and as many actions a second on 8 cores of a busy machine, one run each. The last column does the same work in every row, and shows the noise.

| Cores | Bots | Gateways' threads | Rest of the witnesses |
| --- | --- | --- | --- |
| 85da0921 | 3.23 | 1.40 | 1.13 |
| Direct updates, proofs side by side, the bots' one buffer | 3.02 | 1.27 | 1.16 |
| And bots nap, on 8 threads in place of 32 | 2.64 | 1.33 | 1.18 |
| And gateways nap | 2.46 | 1.06 | 1.28 |

We expected the direct path to gain most and the naps least, since [an earlier nap](door-costs.md) had shown no gain. We also expected napping bots to make the gateway's writes cheaper, which this does not show.
In a quieter minute the last row took 1.50 and 0.63 cores: 25 µs for an update and 0.6 actions, about twice the roofline. No symbol of the gateway has 2% of a witness.
Two earlier runs got only 4 cores' time of the 8, probably beside other work, and both failed. 85da0921 had 59 late ticks. The new build had none and sent 910 players away, but its bots left frames unread for 20 s.

## Overload

[gateway.md](../docs/internals/gateway.md#overload) has the rules. In a model on a pretend clock (`gateway/tests/places.rs`), twice what a gateway bears leaves 90% of that on time in every tick, by processor or by link. Three first forms failed:

- **Sending the newest away is not enough.** Those who stayed were behind by then, and with 5% of slack only 832 of 2,000 were on time six ticks later. Streams beyond what a round has proved now come last.
- **A share of the link is not enough.** A round has nothing queued while it writes, so by reading, a long answer could get between any two of its pieces. Its turn is now kept for 2 ms.
- **Timing the round is not enough.** In a trial, streams that wanted whole scenes left the round, which was then quick, and nobody was sent away. A round now lasts while those streams wait for the link.

That trial is the first with `link_mbit_s`: 4 witnesses at 100 Mbit/s, 2,600 players and 3,000 actions a second. All walk into one area for 15 s, which needs about twice the players' half of the link. One run each.

| Wait p50 / p99, ms | In the crowd | 5 to 13 s after it | Connections | The checker's findings of skipped ticks |
| --- | --- | --- | --- | --- |
| 85da0921 | 10,499 / 26,551 | 2,640 / 9,905 | 25,430 | 101 |
| Before those three fixes | 7,235 / 17,071 | 1,112 / 8,374 | 21,105 | 25 |
| With them, twice on a quiet machine | 5,924 / 16,443; 6,475 / 16,955 | 1,090 / 8,128; 1,086 / 8,044 | | 26; 30 |

The trial was not run again with the fixes. The skips are real: the gateways let streams fall 16 ticks behind and told nobody, and the checker excuses a skip only after a halt or where doors refused.
So those fixes gained next to nothing here. Pacing did its job in both: no tick took over 650 ms. Before the crowd the p99 of most seconds was 1.2 to 1.3 s. [Trailing](trailing.md) later ended the skips.

## Questions that were open

- **Half of the players move in `wire-peak`,** and that is no fault. In a copy with modelled links and 3,000 actions a second, 1,393 of 6,000 moved for crowding and 1,339 because their witness was killed, and none for another reason.
  At that skew, 1,433 are beyond 1.4 times an even share.
- **Half the bytes** cannot be had by packing: [the changed hashes alone](packed-updates.md) are more. Nothing was tried.
- **The median wait of `box-deep`** is still about 20 ms above 93ed34e's. We did not find out why.
- **Those in line** still ask every 2 to 8 s. Longer pauses would keep the turns of those who have left for longer, and so keep places empty after a rush.
