# A world that shared its history stayed halted once every state was lost

**Fixed.** Found by an independent test of history, on the unchanged program.

**How it showed.** Sixteen seats had deleted their first chapters, and all lost their state folders. They stayed at tick 0, and none gave tick 1, although any four archives restored it.

**Cause.** A node read fragments only for ticks that a certified state said were given up. A state from before the deletion cannot say so, and needs those very ticks to go on. For the same reason a retired witness gave no shared tick.

**Fix.** Reading takes no state. A tick without a whole copy is read from fragments whenever the archive has its chapter's manifest, and no peer is told that it is lacking. Every tick is still held against its certificate.
That alone would have every seat fetch all history whole while it replays, onto disks that are sized for fragments. So until the state has caught up, the archive's own note says which ticks are no holes.
Pledges, deletions and the answers to leavers still go only by a certified state.

**Cost.** A node whose archive has a manifest claims that chapter even if too few fragments are left, so a reopening is then needed to give its ticks up.

**Test.** `seats_without_a_state_or_with_an_old_one_read_and_claim_shared_ticks_and_fetch_none_whole`.
