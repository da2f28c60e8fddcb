# The state for a fixed build could be replaced by an older one

**Fixed.** Found by reading. Test: `a_housekeeper_that_lags_leaves_the_state_that_was_saved_for_a_fixed_build`.

**Cause.** With unstable rules, `Workers::checkpoint` writes the newest state beside the housekeeper, and the store took whichever came last.
A housekeeper that lagged by more than a second could begin its own checkpoint, of an earlier tick, after the log had said "the state is saved for a fixed build".

**Harm.** No answer was wrong. The fixed build could be unable to compute a lucky tick, and then had to download the state from a peer.

**Fix.** A background checkpoint does nothing if the disk holds a later state. The store decides that under the lock that every checkpoint holds.
We had planned to give both checkpoints to one task, but then the urgent one would wait behind all that the housekeeper has queued.
