# Votes after an acceptance seemed to call it off

- **Found by** an independent test of the votes.
- **It showed** in the notice of a removal. `cold submit` of a withdrawal exited with 0, and another `nominate --remove` said only that it replaces the earlier vote.
- **Cause.** Only `nominate --withdraw` compared the votes that it takes back with the accepted change.
- **Fix.** `cold submit` makes the same check and fails, and `nominate` says that the change holds all the same.
- **Cost.** A script that submits such a withdrawal now gets the status 1.
- **Tests.** `a_cold_withdrawal_that_comes_too_late_fails` and `a_withdrawal_by_name_…` in `hollowmere/tests/deployments`.
