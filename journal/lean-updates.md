# Lean scenes

**Decision.** A client may ask for long scenes as tables of bit-packed columns, against the scene that it holds. The gateway makes each once for all who see that area. Trees, proofs and the rest of an update stay as they were.
**Reason.** With 250,000 online, a third of an update was changes in sight, and nearly all of those were in a few dozen crowded areas. An update now has 22% fewer bytes there, one in a crowd of 7,000 has 71% fewer, and a login 68 to 75% fewer.
**The price.** A round takes about 7% more of a gateway's processor and a login three times as much. A client in a crowd works 25 to 60% longer on its proofs. With 40,000 online an update is only 8% shorter.

All times are from 3 cores of a virtual Xeon whose other cores were busy with compilers. Bytes are exact. Nobody walks into another area in these worlds.

## Bytes and the gateway's processor

`round_cost 250000 3000000 11000000 0 3200` shows the same ticks to gateways with 3,200 players each on loopback. Its time includes the kernel's. Loopback has packets of 64 kB, so the third packet that an update no longer needs is not credited.

| Three runs of 8 ticks, in turn | Bytes | µs for each player |
| --- | --- | --- |
| Packed | 3,461, 3,447, 3,460 | 24.1, 23.9, 23.9 |
| **Lean from 1 KiB** | **2,710, 2,711, 2,715** | **24.9, 25.7, 26.5** |
| Lean from 512 bytes, beside packed at 21.7, 23.2 and 21.3 µs | 2,694, 2,697, 2,700 | 24.7, 26.6, 24.3 |
| A login, plain; lean | 44,628; 14,154 | 161, 182; 410 to 495 |

So 100,000 logins in 30 s take each of 64 witnesses 0.025 cores and 6 Mbit/s, where they took 0.009 and 19. The scheduler still prices a login by its plain length, which bounds that processor time.

Where the deltas' bytes were, in one such tick and for 4,000 players:

| An area's delta, in bytes | Such areas | Bytes for each player: packed | Lean | ms to make them all lean |
| --- | --- | --- | --- | --- |
| under 128 | 10,811 | 120 | 107 | 28 |
| 128 to 512 | 659 | 40 | 22 | 8 |
| 512 to 2,048 | 166 | 75 | 29 | 5 |
| longer | 36 | 863 | 207 | 4 |

Hence the threshold. The bots have only twelve phrases, which flatters any method that finds repeats. With random pieces of English of the same mean length, the last row is 922 and 289 bytes, and the saving from 512 bytes up is 20% of an update in place of 21%.

## The clients

`update_bytes` and the clients' `bench/updates`, without the signature. One run each, and two for TypeScript.

| Packed; lean | 40,000 online | 7,000 in one area |
| --- | --- | --- |
| An update, bytes | 2,431; 2,227 | 19,023; 5,505 |
| A login, bytes | 34,046; 9,608 | 389,439; 97,462 |
| Rust, µs | 44; 50 | 563; 911 |
| TypeScript, ms | 1.0 to 1.1; 1.0 to 1.1 | 9.4 to 10.0; 14.7 to 15.0 |
| Python, ms | 7.0; 7.1 to 7.4 | 56 to 76; 77 to 81 |

Expanding lists every held entry, which is most of its cost in a crowd. A trie's nodes count citizens and not entries, so a place cannot be found by descent.

## The options

- **Against the verified scene, not the connection's.** A lean delta is expanded where a delta is applied. So it works in a plain update too, for spectators and thinned crowds, and a tick that the other connection has brought is never expanded.
- **Not built: columns without the held scene.** That would have stayed a layer below all checks. By our count a step would take 3.75 bytes in place of under 2, and an update would shrink by 15%.
- **Not built: zstd,** as in the first prototype (21% with the roots left out). Each client would need a library, and a general coder does not see that a walk's start is the negative of its goal's change.
- **Not built: leaving out roots and the own key** (about 2.5%). Unpacking would have to hash, for a second form of the whole update in three languages.
- **Not built: half nodes** (another 8%). A gateway could then choose BLAKE3's chaining value, which needs a review that nobody has made, and Python's library does not expose it.
- **A request before the hello, not version 3.** A released gateway says goodbye to an unknown version, but only refuses an unknown request.
  **Wrong guess: that the extra frame is free.** In the simulator's rush of logins 400 players opened 441 connections in the first second, where they had opened 405, and two tests of a pause failed. Each frame queues for the readers there, so we infer that every hello waited twice. The first `Lean` now takes no turn, which has not yet been run in the simulator.

## The other ways in

Small worlds only, on the same cores. A follower and a large history were not timed.

| | |
| --- | --- |
| `replay` of 179 ticks and 70,000 actions; with `--export` | 1.2, 1.2, 1.1 s; 2.1, 2.3, 2.9 s |
| One lookup over HTTP in a development world | 1 to 12 ms |
| TypeScript, a tick among 7,000: signature; proofs; things | 54; 15; 34 ms |
| **Python, `nearest` among 7,000** | **530 to 541 ms, now 80 to 100** |
| Python, `nearest` with 40,000 online | 38 to 42 ms, now 4.4 to 4.6 |

The worst was the Python bot, which decoded every sight at every look, and so could barely keep up with a crowd's ticks. It now keeps what it decoded last, and places only the things that pass the test.
