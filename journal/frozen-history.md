# The frozen history

**Decision.** `vectors/frozen/` holds the archive of a world that real witnesses ran, with an amendment and a hand-over in it, and a test replays it with `hollowmere replay`.
No test rewrites it or `vectors/history/`: someone has to delete the files first.
**Reason.** A build that cannot replay a world's past cannot be installed in it. Vectors that are written again whenever they fail do not notice that.

## What was there

`vectors/history/` pins the state hashes of 130 ticks with every verb, outcome and failure, and an amendment. But it has no hand-over, no certificate and no real signature, and it is not in the archive's format.
`UPDATE_VECTORS=1` also rewrote it along with the examples of bytes, which is the usual answer to a failing vector.

| Option | |
| --- | --- |
| Add a hand-over and signatures to that history | It would be made by test helpers, so it would pin what they do, and not what witnesses write |
| Commit a witness's whole folder | The log and the state are caches of the archive, and may change their format |
| **Record a dev world, and keep its archive** | 0.2 MB for about 240 ticks. Recording takes two and a half minutes, because a hand-over needs 200 ticks of notice |

The two histories complement each other. The old one reaches every rule. The new one has only what twelve bots happen to do, but pins the founding record, players' signatures, seeds, certificates of two committees,
votes, the hand-over's proof and the archive's files. For its last ticks one founder is stopped, so that no certificate is valid without the newcomer.

Each version of the rules may add a folder, and none is ever removed.
