# A thief who held a seat's links could adopt a cold key

- **Found by** a second reading of seats, by reading.
- **It showed** on real witnesses: after the owner's restart the thief's copy had the links, and the owner's call-off never counted.
- **Cause.** The call-off went only into the seat's own lane, and a witness without links saw no announcement.
- **Fix.** The witness also asks the others' public ports for the proved record, and posts each step to all their doors, where it has an allowance of its own. [The entry on cold keys](../cold-keys.md#a-thief-who-has-the-links) says what failed first.
- **Cost.** A witness without a moving state asks one public port every 16 ticks' time.
- **Tests.** `the_owner_calls_off_a_thiefs_cold_key_…` in `hollowmere/tests/deployments/cold_keys.rs`, and `a_thiefs_votes_do_not_use_up_the_allowance_…` in `gateway/tests/door.rs`.
