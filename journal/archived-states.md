# States in the archive

**Decision.** Once in a million ticks a certified state is archived as plain entities. Seats take turns, four of 64 for each week, and followers keep all. `replay --since` starts from one.
**Reason.** A peak year takes months to replay, and ranges can run side by side. A state can be computed again, so it needs neither coding nor mending:
if all four keepers fail, the auditor starts a week earlier.

| For a state of 64 GB each week, by arithmetic | A seat's year | Why not |
| --- | ---: | --- |
| Every seat keeps each | 3.4 TB | two thirds of what its shared history takes |
| Erasure-coded like history | 0.2 TB | all 64 would hold and read the very same tick's state at once, and a seat that restarted would miss it |
| **Turns** | **0.2 TB** | |

Checkpoints were not copied: they name slots and patches in the page file, and their format has already changed once. The archived form holds only what the entities' hashes cover.

The witness holds the old world while it writes, at 32 MiB/s over history's growth: about 25 minutes for 64 GB. That keeps one old copy of each entity that changes meanwhile. Neither that memory nor the effect on ticks was measured at that size.
In a trial with four witnesses, a state of 300 MB, 6,000 actions a second and round trips of 200 ms, on 8 cores, a state was archived every 40 ticks. No tick was late, and the slowest took 468 ms against a median of 444.

An unfinished replay resumes from its folder, which would have hidden that it never began at the founding. So the folder notes where it began, and a replay that asks for more is refused there.
