# After a removal, a vote against an amendment adopted it

- **Found by** an independent test of seats and keys.
- **It showed** when three of five had voted for an amendment, and a removal made three a quorum. Nothing was adopted until the next vote, which was one against.
- **Cause.** Votes were counted only in a tick that had one, a rule from before a quorum could fall. Votes on sharing had the same flaw: after a growth to 16 seats, a vote to stop could begin the deleting.
- **Fix.** [The corrected counting](../counting.md) counts both again in each epoch's first tick, and in its own first tick. Deleting the votes there was the other way, but every other vote outlasts a removal.
- **Cost.** A removal can adopt an amendment, with the usual notice. The guide says so.
- **Tests.** `a_quorum_that_a_removal_makes_adopts_at_once_…`, `a_quorum_that_the_first_counting_has_overlooked_…` and `votes_on_sharing_are_counted_again_…` in `governance/tests/governance/counting.rs`.
