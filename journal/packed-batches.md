# Packed batches

**Decision.** An owner sends its batch to all with varints, and with a slot of its lane's own dictionary in place of each player's id and key.
An action then takes 76 of its 131 bytes, and the link is what runs out first at high loads.
The receiver rebuilds the signed bytes, so logs, digests and every rule of ordering stay as they were.
A dictionary needs no state, so a witness that is behind unpacks like any other, and no player can make a batch unreadable.
[The protocol](../docs/internals/lanes.md#packed-batches) has the rules.

**The problem.** Each action is sent 63 times. At 75,000 a second the busiest of 64 uneven lanes would send 340 Mbit/s, of a link of 500.

| Option | Bytes an action | Verdict |
| --- | --- | --- |
| Short numbers alone | about 111, by arithmetic | Too little. |
| Keys from the certified state | 79 on real sockets, in a prototype that was never committed | Lost. By reading, a witness that is still loading its state must fetch every batch whole, and a player who changes keys at the right moment can cause a fetch too. It took 2.9 µs an action at the owner, and 32 bytes for every citizen at each receiver. |
| A dictionary that repeats each key every 16 ticks | about 81, by arithmetic | Not built. A restarted witness could unpack nothing for 10 s. |
| **A dictionary that is sent on request** | 76 in a unit test with verbs of 7 bytes, and 40 more for a player's first action | Chosen. A restart or a lost entry costs one round trip. |

No checksum is needed: each batch says how many entries came before it, so a receiver knows whether its dictionary is exact. The time to pack and unpack was not measured by itself.
Batches that are sent on request go whole, and the budgets for those still count whole bytes.
