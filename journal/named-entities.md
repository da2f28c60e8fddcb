# Following what is far away

**Decision.** A stream names up to 64 records and pages. A frame just before each update proves all of them with one Merkle proof, and says only how that proof and the values differ from the last frame's.
**Why.** Only a proof in every tick shows that nothing changed, so a gateway can neither hide a change nor pass an old value off as new. One joint proof, as a difference, takes 3.0 kB a tick for 35 order books, where a proof for each takes 27 kB.
A frame of its own leaves the usual update alone, so a stream that names nothing gets the same bytes as before.

## The problem

A guild, a board or a book is in no scene, so clients polled over HTTP. Each poll counted as ten messages, and a set of answers could mix two ticks.

## Figures

`named_bytes 100000 500000 3000000`, an example of the gateway crate: 45,000 actions a tick, 20 ticks, no network, 3 cores of a busy AMD EPYC. The example itself was built at `opt-level = 1`.
Times are the range of three runs. They are for one stream with cold caches, and leave out the socket.

| For each tick | 1 book | 35 books | 3 scattered ids | 64 scattered ids |
| --- | --- | --- | --- | --- |
| Bytes: a whole proof for each entity | 895 | 27,231 | 3,670 | 66,200 |
| One joint proof, and all records | 968 | 4,315 | 3,620 | 50,957 |
| **Only what differs** | **739** | **2,973** | **2,006** | **22,045** |
| Of that, records | 123 | 2,492 | 4 | 177 |
| µs: proving, once for all streams | 20-23 | 71-78 | 18-20 | 248-266 |
| Joining and encoding, for each stream | 15-16 | 19-20 | 10-11 | 99-114 |
| The Rust client | 16-17 | 31-38 | 12-16 | 161-168 |

The joint proof is the gain for neighbouring ids, and the difference for scattered ones. Neither helps a single name much, because the top of the tree changes in every busy tick.
A stream that names anything is woken for each update, and is not served by the round. What that costs a gateway on which every player names something has not been measured.

## Options that were not built

- **Send only changes.** Silence proves nothing, so a gateway could withhold.
- **A field of the update.** Every stream would pay a byte, and the packed path would have to wait for pages from the disk.
- **A frame after the update.** Receipts would never wait for a page. But `act` could return before the bank showed the deposit, and a missing frame would need a timeout.
- **Differences within a record.** Records are 84% of the 35 books' bytes, so this is the next gain. The page shows one book at a time.

## A wrong guess

A new name first had 5 s of grace, since updates may be on their way. Tests with a cheating proxy failed in Python and in TypeScript: within those seconds it proved the name, withheld one tick's change, and kept its player.
Now a name is due as soon as it has been proved. The exception is one that the client dropped in the last 5 s, since an honest gateway may still act on that list.
