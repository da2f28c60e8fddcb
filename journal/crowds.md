# Sending a tick to 15,000 players, and to a crowd

**Problem.** Whatever passes between a certificate and a player's verified update is added to the wait, which has about 200 ms to spare in all.
One gateway has up to 15,000 connections. And 7,000 may stand in one area, each allowed 2 Mbit/s, with a median of 100 kbit/s for all.

**How it was measured.** `cargo run --release --example fanout`: the real gateway, and real clients in a second process that verify every update. Ticks are full size and
uneven (18,000 actions, 40,000 online, 2.8 million entities), executed beforehand. Players also send signed actions at the peak's rate. 25 ticks a run, one run each.
The 32 cores were shared, at a load of 80 to 160, so **bytes are exact, processor time is fair, and latencies are rough**:
the first run of all, without actions and at a load of about 65, verified receipts after 24 ms at the median and 84 at p99.

## Whole scenes or deltas

2,800 players on 2 threads, about 500 of them in a crowd of 7,000.

| | Median player | In the crowd | Gateway's processor, a tick | Client's, a tick |
| --- | --- | --- | --- | --- |
| Each scene that changed, whole (f770c55) | 214 kbit/s | 5,836 kbit/s | 238 ms | 132 µs |
| **Deltas** | **36 kbit/s** | **558 kbit/s** | **119 ms** | 116 µs |

Whole scenes need no memory of the last tick at either end, and miss both limits. Deltas leave so much room that compression was not tried.
On real machines (8 witnesses, 5ea5005) the figures were 36 kbit/s at the median and 478 in the crowd.

A delta is encoded once, when the tick is executed, and copied into each frame. I had planned a cache of finished surroundings by centre, and left it out:
copying nine deltas costs no more than copying one cached block, and the scenes' proof was a tenth of the profile. So a session holds a tick number and an area,
and no queue. A slow reader falls back on history instead of filling memory.

## Who is served when

15,000 players on 4 threads. Milliseconds from the tick until verified, and from sending an action until the door admitted it.

| | With a receipt: p50, p99 | Idle: p50, p99 | Action: p99, longest | Processor, a tick |
| --- | --- | --- | --- | --- |
| Receipts first, all woken at once (28cbc0a) | 55, 162 | 164, 322 | 158, 270 | 618 |
| and proofs read a family at a time (240c978) | 57, 191 | 162, 365 | 167, 379 | 567 |
| **and woken 32 at a time** (6a74a32) | 52, 158 | 138, 267 | **18, 57** | 578 |
| the same, with the test for receipts switched off | 149, 616 | 150, 616 | 46, 87 | 542 |

About a third of the players have a receipt in a tick, and serving them first cuts their median to a third. (The last row's p99 is partly the machine.)

The surprise was on the way *in*. A task that waits its turn to write does not read, so for the length of a fan-out the gateway was deaf to most players.
A fan-out begins 400 ms after a boundary, and an action must leave by 500 ms to make the next: those held up were exactly the ones that then waited a whole tick more.
Nothing showed it until the benchmark sent actions too. Now each thread wakes 32 players, serves them and looks at its sockets.
In the crowd's run, with fewer players, the same change took actions from 17 to 8 ms, and the last write was later (median 41 to 58 ms), though at twice the machine's load.

## What is left

- An update costs the gateway about 24 µs: a third in the kernel, a fifth for proofs (before 240c978, which saved 8% of the whole). 15,000 players therefore need four threads or more to be served in 100 ms.
- A client spends 55 to 65 µs a tick, over a third of it on hashing and on applying deltas, because a scene is hashed whole. That is nothing to a player, but a bot machine
  with 2,500 bots to a thread needs 150 ms for a tick, and the measured wait includes it. A tree inside each scene would make this follow the changes; it came later, in [scenes](scenes.md).
- Entering a crowd costs its whole scene, some hundreds of kB. When 7,000 arrived within seconds on only 8 witnesses, ticks reached the slowest 1% of players after up to 4.8 s (5ea5005).
