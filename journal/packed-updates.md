# Packed updates

**Decision.** An update leaves out what the update before it on the same connection has said: most of the header, unchanged siblings, the unchanged bytes of the record, and the proof of no receipt when the record is unchanged.
A scene's entry is sent as the bytes in which it differs from the last entry of its length. Unpacking gives an ordinary update, which is verified as before.
**Reason.** [Proving the record in every tick](bugs/A7-a-record-older-than-its-tick.md) adds 28% to an update, and a witness's link runs out before its processor.
Packed, and with that proof, an update has 0.53 to 0.77 of its former bytes. The goal was half. Outside a crowd it is missed, because most of what is left are hashes that change in every tick.

## The problem

At the peak an update had 3,119 bytes, of which 641 were changes in sight. With the record in every tick and no packing (398bc0b2), two of the simulator's tests of a pause failed: players opened a second connection. With packing they pass.

## Bytes

Means from `crates/gateway/examples/update_bytes.rs`, with the real rules, 64 witnesses and no network. Its players never leave their area.

| Online; citizens | Version 1 | With the record in every tick | Packed | Share |
| --- | --- | --- | --- | --- |
| 40,000; 400,000 | 3,119 | 3,984 | 2,388 | 0.77 |
| 100,000; 2 million | 3,804 | 4,691 | 2,822 | 0.74 |
| 3,000 in one area; 20,000 | 17,045 | 17,768 | 9,086 | 0.53 |

In trials with 2,400 bots, the median player got 20 kbit/s where it had got 29, in each of three runs.

| Part, at 40,000 online | Plain | Packed (40 players) | What saves it |
| --- | --- | --- | --- |
| Certificate | 271 | 193 | the world's id, tick, epoch and `previous` follow from the last header |
| Receipts and their proof | 699 | 295 | an unchanged record proves that there is none |
| Record and its proof | 1,423 | 30 + 794 | unchanged bytes and siblings |
| Proof of the scenes | 895 | 734 | unchanged siblings |
| Deltas of those 40 players | 418 | 265 | masks of columns |

**The floor.** A busy tick changes every node from the third level of a tree upwards. So the three proofs need about 1,800 bytes of new hashes, and the certificate 90 bytes: more than half of 3,119 with no news at all.
Only a tree with two children to a node would cut that, by a third, and it would change every state hash.

## The options

- **Packing against the connection, not against what the client has verified.** A client may have two connections, and take each tick from either. A base of the connection's own needs no rule for that, and makes packing a layer below all checks.
- **Not built: deltas against the scene that the player holds, then zstd.** A prototype made dense deltas 0.32 times as long, where ours are 0.5 to 0.63. That would be about 350 bytes at 100,000 online.
  It cost a gateway 13 µs a player, and needs zstd in the browser. Deflate on top of our form saved 27 bytes of 265. Look at it again at 400,000 online, where deltas are two thirds of an update.
- **Not built: leaving out the roots that the proofs yield** (about 75 bytes). Unpacking would have to hash, and every false proof would show as a forged certificate. An own action's id and key are about 30 bytes more.

## The clients' cost

Processor time for one update, on a shared AMD machine that was fully loaded, so times vary by a third. One run each unless a range is given.

| | 40,000 online | A crowd of 3,000 |
| --- | --- | --- |
| Rust without the signature, 3,000 to 4,000 clients in turn; of that, unpacking | 47 to 53 µs; 6 to 9 | 363 µs; 24 |
| TypeScript: the signature | 27 ms, now 23 to 24 | the same |
| TypeScript: reading, plain; packed | 0.05 ms; 0.16 | 0.08 ms; 0.3 |
| TypeScript: proofs and scenes; decoding things | 0.6 ms; 0.6 | 2.4 to 3.7 ms; 7 to 9 |
| Python: verifying a plain update, before; now | 4.6 ms; 3.8 | 36 ms; 14 |
| Python: reading, plain; packed | 0.25 ms; 0.4 | 0.2 ms; 1.3 |

- **TypeScript** no longer checks that a sum of checked keys is in the subgroup, and keeps the generator's pairing lines. That saves 3.7 ms, so a phone's tick is cheaper than before.
- **Python** rebuilt all nine scenes' tries in every tick. It now keeps them.
- **Lost: reading the tries ahead** in Rust, so that cache misses overlap (cdb6ba10): 49.1 µs against 49.7. The time is spread over hashing, and allocating and copying cold leaves. No cheap gain was found there.
- **Removed: sharing the scene that a delta leads to** among a process's clients (5eca34b6): 36 µs against 49. Bots that measure the system may share only a certificate's check, so nothing used it.
