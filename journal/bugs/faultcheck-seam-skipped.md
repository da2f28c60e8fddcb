# A failed read skips the comparison of branches beside a hole

**Open.** Found by reading. No test covers it, and it needs a world that has forked already.

**Cause.** `Shared::neighbour` gives `None` both for a hole and for a tick that cannot be read now, as when a bucket times out. The hole is then filled without the comparison, and nothing makes it later.
Segments that an operator copies into a hole are not compared either.

**Harm.** A node that has downloaded the other branch's state keeps a mixture of both histories, and reports no fork. A replay of that archive fails at the seam.

**A fix would** remember each seam until it has been compared. Waiting for the neighbour will not do: two unreadable segments in a row would wait for each other.
