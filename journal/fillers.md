# Fillers, and the size of packets

**Decision.** On a line that has lately lost a packet, a gateway follows each update that has receipts with a tiny packet, and the client then does the same for its actions. The witnesses' datagrams stay at 1,200 bytes.
**Reason.** TCP notices a lost last packet only by a timeout of over 200 ms, and any other in one round trip. Fillers remove about 85% of what 1 or 2% of loss adds to the slowest waits, and a line that loses nothing gets none.
Larger datagrams saved no processor time that we could measure, and failed four tests of congestion.

## Fillers

`workloads/wire-lines.toml` with real packets: 900 players with round trips of 60 ms, on three kinds of line in one world, and 49,000 measured actions in each run. Old and new ran in turn with the seeds 1 to 3, on 3 cores of a busy machine.
The lab called five of those six runs distorted: the old ones for late forwarding, and two new ones for bots that once left updates unread for up to 384 ms. Each row is therefore given against its own run's clean lines.

| Wait p99, ms | No loss | Added by 1% | Added by 2% |
| --- | --- | --- | --- |
| 85c30fe4 | 1,253, 1,272, 1,250 | 86, 77, 71 | 165, 163, 171 |
| Lean scenes alone, one run | 1,251 | 92 | 183 |
| **With fillers** | 1,244, 1,246, 1,248 | **12, 7, 11** | **35, 26, 37** |

A released client gets only the gateway's half, which was not measured here.

**The cost.** If every line is lossy, 37% of the updates get a filler, which is one more packet of about 70 bytes, and perhaps its acknowledgement. In `round_cost` that took a player's update from 24.9, 25.7 and 26.5 µs to 27.1, 28.3 and 29.1.
For 4,000 players that is at most 10 ms of each tick. Reading a client's filler took from nothing to 6 µs, within the noise. A clean line costs one look at the kernel's count for every fourth update with receipts.

- **The gateway decides for both ends.** A browser cannot see its losses. A lost acknowledgement makes the gateway resend too, so its count also shows loss on the way up.
- **None while the link is full.** All lines then lose packets, and more packets would be work that lateness had created.
- **None after an idle update.** Nobody waits for a fate there, and those are two thirds of all updates.
- **Not a `Status` or a `Pong`.** The clients take a status that names their own tick for a sign of a halt, and a ping would be answered.
- **Behind a proxy** the gateway sees only its own leg, so such players get no fillers.

## Lost: finding each path's packet size (de36f66b)

Parity is up to 142 bytes longer than the datagrams that it protects, and a witness of 6df7ebea drops anything over 1,400 bytes. So each of QUIC's probes travelled as a repeat, padded to the length of the longest parity.
A link then found up to 1,330 bytes on Ethernet, and less towards an old peer or through a tunnel. After a path narrowed, one batch took 0.9 s.

That is a tenth fewer packets and half a percent fewer bytes. The links' thread in `examples/cost.rs 6` took 134, 142 and 140 ms a tick, against 134, 143 and 149 before, in turn.
Four tests of narrow links and of the players' pace failed: a download got 4.4 of 10 Mbit/s where 5 are required, and one lane's window fell to a tenth. We did not find out why, since there was nothing to gain.
Jumbo packets would save more inside one data centre, but paths between regions do not carry them, and a group of two or three datagrams needs far more parity.
