# The state for a fixed build can be replaced by an older one

**Open.** Found by reading. No test covers it.

**Cause.** With unstable rules, `Workers::checkpoint` writes the newest state beside the housekeeper, and `Store::save` takes whichever comes last.
A housekeeper that lags by more than a second may begin its own checkpoint, of an earlier tick, after the log has said "the state is saved for a fixed build".

**Harm.** No answer is wrong. The fixed build may be unable to compute a lucky tick, and must then download the state from a peer.

**A fix would** give this checkpoint to the housekeeper, so that one task writes them all.
