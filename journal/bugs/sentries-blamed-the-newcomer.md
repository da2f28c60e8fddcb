# In a halt, sentries ended a join with a false reason

**Fixed.** A sentry whose witness does not answer says `not_ready`. Found by a tester (model).

**How it showed.** With the witnesses down for a join's life, the clients gave up with "no more newcomers from your network".

**Cause.** The sentry said `join_elsewhere`, which clients count as a shut door.

**Cost.** Such a join moves on by the client's rules for a door that is not ready, and no longer at once.

**Tests.** `a_sentry_whose_witness_is_down_does_not_blame_the_newcomer` in `crates/hollowmere/tests/disks/sentry.rs`. Seen failing without the fix. `a_private_witness_takes_players_and_joins_through_its_sentries` had demanded the false answer, and now demands the true one.
