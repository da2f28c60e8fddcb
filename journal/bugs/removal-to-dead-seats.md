# A removal handed the world to dead seats

- **Found by** an independent test of seats and keys. A second reading had noted the same flaw for shared history.
- **It showed** with seven seats. Two voted to remove three others, and died. The other five voted too, and the world halted at the removal's first tick, for good if the two keys were gone.
- **Cause.** Votes stand for 30 days, and need no running witness. They were taken for proof that those who stay are alive. The slack of shared history was likewise checked only when a vote was cast.
- **Fix.** The witnesses who stay consent to an elected removal, as newcomers do, and only while they sign. The accepting tick needs a quorum of consents that are at most 16 ticks old, and pledges that would outlast the smaller committee's cheats.
  Consents repeat, so a removal that waited goes ahead with no new vote. This is part of [the corrected counting](../counting.md).
- **Not enough by itself:** a check in `nominate`, since a cold ballot is cast days later. It remains for worlds with the first counting.
- **Cost.** A removal is accepted a few ticks later. One that waits adds an action for each staying seat in every eighth tick. Seats that die in the 200 ticks after the acceptance can still halt the world, as at any hand-over.
- **Tests.** `old_votes_of_dead_seats_hand_them_no_world` and `a_removal_waits_while_the_pledges_…` in `governance/tests/governance/removal.rs`, and `a_removal_waits_while_too_few_of_those_who_stay_are_running` on real witnesses.
