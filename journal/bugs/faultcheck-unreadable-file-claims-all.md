# One unreadable history file makes a node claim every tick

**Open.** Found by reading. No test covers it.

**Cause.** While any log file is unreadable, `first_held` claims whichever tick it is asked about, even years later, since such a file is never removed.
Peers bound their wait for a false claim only once a quorum says that it lacks the tick, and such a node is never part of that quorum.

**Harm.** No answer is wrong. If these nodes, the absent ones and the cheats are more than a third together, no witness passes a destroyed tick until operators remove the files. The alert `HollowmereHistoryUnreadable` tells them.

**A fix would** claim only ticks that the file can hold.
