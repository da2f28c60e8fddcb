# A folder whose label cannot be read is not checked

**Open.** Found by reading. No test covers it.

**Cause.** `Label::check` accepts a label that cannot be read, like one that is missing, so that a bad sector keeps no witness down.

**Harm.** A start misses swapped folders, or the log of another key or world, if the label is unreadable just then, as after a copy by another user.

**A fix would** refuse the start, and say that the label may be removed.
