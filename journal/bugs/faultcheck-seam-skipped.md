# A failed read skipped the comparison of branches beside a hole

**Fixed.** Found by reading. It needed a world that had forked already.

**Cause.** `Shared::neighbour` gave `None` both for a hole and for a tick that could not be read just then, as when a bucket times out. The hole was then filled without the comparison, and nothing made it later.
Segments that an operator copied into a hole were not compared either.

**Harm.** A node that had downloaded the other branch's state kept a mixture of both histories, and reported no fork. A replay of that archive failed at the seam.

**Fix.** Both ends of each hole, and of each run of copied segments, are noted in the log folder as *seams*. A seam stays until both its ticks have been read and compared. The scrub also follows the chain of hashes through all segments,
which finds files that were copied in during a stop, and seams whose note was lost. Waiting for the neighbour would not have done: two unreadable segments in a row would wait for each other.

**Cost.** A hole beside an unreadable tick is still filled, so the mixture exists until that tick can be read. The node then stops, as for any fork.

**Tests.** The three in `crates/history/tests/history/seams.rs`.
