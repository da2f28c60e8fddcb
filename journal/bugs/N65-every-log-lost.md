# N65: a world in which every witness has lost its log never resumes

**Fixed** by [reopening](../reopening.md), which needs a quorum of operators.

**How it showed.** In the outside check's plot `every_log_lost`, all four witnesses lost their log folders and rebooted. Their states and archives were whole, and a follower had all 49 ticks.
They stayed `downloading`, `consent` was refused, and `status` named no step. The guide sent the operators to "the disk that has those ticks", and had no step that used the follower's.

**Cause.** The engine starts from its committee's first cut or from a finalization, and only witnesses' logs hold finalizations and cuts. A tick's record has its inputs and its certificate,
but neither the view nor the lanes' heads. From the first cut the engine would order the epoch's old ticks a second time.

**What was tried first.** No code: each way that we thought through failed.
No rule can resume alone. With every vote forgotten, a world that certified one more tick, which only a player saw, looks just like one that did not. So operators would have to name the newest tick.
With their word there is still nothing to start the engine from. To sign a made-up finalization is to vote in views in which each key may have voted otherwise, and a cheat who kept the old votes could then show two.
A new epoch would be safe from that, but only a certified tick can name one. An epoch that a quorum of operators declares would need a new kind of link in the chain of hand-overs, in every client. That was not built.

**Fix.** The wrong guess was that a new ordering needs a new epoch. Clients never see votes or cuts, so operators can begin a new generation of those within the epoch.

**Cost.** Nobody is counted, so the world forks if somebody holds a later certificate than any that the members were shown. Operators accept that with two flags.

**Tests.** With real processes, in `crates/hollowmere/tests/disks/reopening.rs`: `a_world_that_lost_every_log_resumes_with_every_tick_that_a_follower_saw`. The simulated case is in `crates/lab/tests/lost_disks.rs`.
