# `cold submit` said "Counted" for an amendment that came too late

**Fixed.**

- **Found by** an independent test of the votes.
- **It showed** in plain use, when the deciding ballot came back from the offline machine after the last tick in which a quorum could adopt it. Nothing was adopted, and a cold seat was never told that tick.
- **Cause.** Only `amend` checked the notice, when it wrote the ballot.
- **Fix.** Both commands share the check before a vote is sent, and the words after it. They also fail if the vote was recorded after that tick. `amend` names the tick when it writes a ballot.
- **Cost.** One more read.
- **Test.** `a_ballot_for_an_amendment_that_comes_too_late_fails` in `hollowmere/tests/deployments`.
