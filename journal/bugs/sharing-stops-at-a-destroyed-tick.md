# Sharing stopped at a tick whose record is destroyed

**Fixed.** Found by a review of the rules for deleting. If no node had the record of some tick, its chapter could not be coded, and neither could any later one. Nothing was lost, but every seat's archive grew at the full rate from there on.
Now that chapter gets a *blank* manifest and stays whole, and the chain goes on. `the_chapters_after_a_destroyed_tick_are_shared` was expected to fail, and passes.

**Cause.** Each manifest names the one before, so that a pledge of 256 bytes can name all of them.

**A wrong guess.** We thought that a quorum must vote on the blank, since a seat that skipped a chapter and one that later found the record would have different manifests for ever.
But no fragment depends on a manifest's link, so a chain can be linked anew without coding anything again. And the two sides need no referee: a seat that has coded the chapter has its ticks, and the others never stop asking for them.

| Option | Why not |
| --- | --- |
| Operators vote that a chapter stays whole | A new rule of the state, a command, and 43 operators who must act while disks fill. Seats that had coded the chapter would still have to link anew. Old votes could also add up to a quorum after the chapter was found, shared and deleted |
| Pledges carry that vote | No operators, but the rest stays |
| A seat takes a true manifest in place of its blank, once over a third of the seats name it | It would stop asking for the tick. With one honest seat that has the record, 21 cheats could leave all others with a chapter that they can neither code nor repair |
| **Each seat decides, and only its own ticks replace a blank** | chosen |

**Why deleting stays safe.** `verdict` lets no copy of a blank chapter go. A pledge counts for a chapter only through the chain that leads to this seat's own manifest of it, so a pledge of the blank never counts for the coded chapter.
A seat whose newest manifest is of the other chain leaves its blank out of its pledge. No test reaches that last rule, since linking anew ends the state within a round, and the model checker knows no blanks.

**What it costs.** While seats move from one chain to the other, they count only their own side. The slack then reads too low, `HistoryThin` can fire, and seats may begin second fragments that they drop again.
The blank manifest is a new stored form. Earlier releases cannot decode it.

**Tests.** Also `seats_that_passed_over_a_chapter_join_the_one_that_coded_it_when_it_is_back`, `no_chapter_is_passed_over_while_fewer_than_a_quorum_lack_its_tick` and
`a_seat_without_a_state_claims_no_destroyed_tick_of_a_chapter_that_was_passed_over`. All run in simulated time: no world of processes has met a blank yet.
