# N33: a cheating leader could fill the logs of a third of the honest witnesses

**Fixed.** A vote keeps its batches only for as long as its cut can still become final.

**How it showed.** By reading, and then in a unit test. A leader with 20 accomplices needs only 22 honest votes. It shows each other voter, in every tick, a valid cut that names new branches of the cheats' lanes.
That voter kept all of them: the branches of 100 ticks of 100 in the test. A cut may hold 5.6 MB of such lanes, so by arithmetic a witness keeps 2.9 GB, in memory and in a log for which the guide advises 2 GB.
In the simulator, a leader that did this with one small batch in each tick got the votes, and was not replaced. A witness whose log is full cannot vote, so the cheats could then have halted the world by falling silent. No run went as far as a full disk.

**Cause.** A batch that a vote rested on was kept for 512 ticks, unless its lane moved on, and a cheat's lane need not. [H7](H7-pinned-log.md) kept such batches from holding the rest of the log, but did not bound their number.

**Fix.** Final cuts close ever later ticks. So once the last tick of a cut is final, that cut is either final too or never will be, and its batches count as any that nobody claims: they go after 8 ticks.
A start cannot tell from its log which batches a vote rests on, and keeps all for 512 ticks, as before.

**Cost.** None for honest lanes, whose batches a witness claims. If a later cut names a branch that has been dropped, the voter fetches it again.

**Attack.** Only read: a cut that closes no tick, a child of a cut that the voter has not voted for, a lagging voter, a restart and a new epoch. No batch is dropped whose cut is final or can become so.
The bound is in final ticks, though, and cheats can make those rare: see [N34](N34-logs-fill-in-a-halt.md).

**Tests.** `a_leader_that_shows_a_voter_a_new_losing_branch_in_every_tick_does_not_fill_its_log` in `crates/ordering/src/orderer/cheats.rs`.
