# An unfinished archived state kept the disk full

**Fixed.** Found by an independent test of recovery, on the unchanged program.

**How it showed.** With 50 MB free and a state of 66 MB, each seat wrote parts until its disk was full. The parts stayed, the logs ran out of room, and the world halted. A restart did not help.

**Cause.** A state could take all the room. Its parts were removed only just before the next try, which needs a current tick and the seat's turn.

**Fix.** A state never takes or keeps the log's room. No part is written that would leave less than 1 GiB free, or a tenth of a small disk.
Unfinished states are removed after a failure, at each start and after each run of the driver, by a task that the driver does not wait for.
A writer holds a shared lock on its state's folder. A folder stays if it is locked or has any `head`, [even a damaged one](damaged-head-hid-earlier-states.md).

**Cost.** A state that would fit only within the margin is not archived. One that does not fit is written in vain at each try of that period. A state that is being copied in by hand has no lock, so a node may remove it until its `head` has arrived.

**Unchanged.** A bucket has no locks and fills no disk. Its unfinished states are still removed only before the next try, whoever writes them.

**Tests.** `a_start_removes_an_abandoned_state_and_no_other`, `a_state_that_does_not_fit_leaves_nothing_behind`.
