# No witness loaded an archived state, so a world with holes could halt for good

**Fixed.** An independent test of [an earlier fix](reopening-ignores-archives.md) showed it on real processes.

**How it showed.** A reopening gave up some ticks. Later every witness lost its log and its state, and kept its archive. One held a state from after the hole and every later record, and `replay --since` verified them.
But the draft said that the base's state "is with nobody", and offered nothing to approve.

**Cause.** If no peer had a state, a witness could only [make the first one and replay](H18-every-state-lost.md), and no replay crosses a hole.

**Fix.** If no peer has a state that would do, a witness loads the newest sound one in its own archive, checks it against its certificate, and serves it like any other.
The first state is put off for up to ten minutes while a peer [shows a later state in its archive](earlier-state-comes-first.md), or the witness's own archive cannot be read.

No witness loads a peer's archived state. Its parts can be checked only all together, so a cheat could send false ones for ever.

**Cost.** If every state is lost, a cheat can put the replay off by those ten minutes.
If a holder needs longer to load, the others make the first state. Should they then stop at a hole, they take the holder's state once it is served.

**Tests.** All in `crates/witness/src/driver/disks/tests/holes.rs`.
