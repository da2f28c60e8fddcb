# N9: in a halt, nobody downloads past a record whose every copy is destroyed

**Open.** It is the price of the fix of [S1](S1-skipped-ticks.md), which lost saved ticks with no disk harmed, and so was worse.

**How it showed.** All four witnesses were stopped. One of the last 128 records was damaged in every log, and two state folders were emptied.
Those two witnesses stayed in their download, and the world stayed halted, although the other two had whole states.

**Cause.** A witness takes a state only if it has the records up to it, or knows a certificate 128 ticks later. A halted world makes no later certificate.

**What was tried.** Only on paper: to give the record up after a long wait, once more than a third of the peers are past it.
But a downloader cannot tell a destroyed record from one that a cheat withholds and an honest peer is late with. That is S1 again, behind a timeout.

**Cost.** None, since nothing was changed.

**Tests.** `a_halted_world_goes_on_although_every_copy_of_a_recent_record_is_damaged`, on real processes, is expected to fail.
