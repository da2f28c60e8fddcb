# A7: a client's own record was older than its receipts, under a newer tick's number

**Fixed.** Every record comes with the tick that proved it, and a witness must prove it anew in every tick.

**How it showed.** A bot that caught up from a witness's history was told that its deposit had applied, while `tick.me` or `tick.record` showed the old bag, at times for over 20 ticks.
With two connections, the Python client's record could even go back to before an action that it had reported. A witness could also leave out the record after another citizen had accepted an offer.

**Cause.** History holds receipts and no records, and the clients carried the last record forward under each new tick's number. In Python each connection carried its own.
A change by another citizen leaves no receipt, so nothing demanded the record.

**Fix.** In TypeScript and Python, a tick from history has no record, `recordTick` (`record_tick`) says which tick proved the last one, and the newer of two connections' records wins.
`act` reports an applied action only once a record from that tick or later has come.
In Rust, `Seen::is_record_behind` marks a record that a tick from history has passed, a `Bot`'s calls go on to a tick that brings it, and `Bot::record_tick` names its tick.
A tick with surroundings and no record is a lie. Clients ask for that by version 2 in their hello.

**The first fix fell short.** It compared the record's sights with the scene, and demanded the proof in every 16th tick. So a cheat could show a change that alters no sight, such as another's claim of a plot
whose rent has run out, up to 15 ticks late. A proof in every update had been tried and undone, since at the simulated peak it filled the busiest gateway's link. [Packed updates](../packed-updates.md) pay for it.

**Cost.** `tick.me` can be undefined and `tick.record` None, so a bot should read `client.me` or `client.record`. An applied action is reported later while the client catches up.
Clients of version 1 keep their bound of 15 ticks. A gateway of an earlier build tells today's clients that it does not speak their version.

**Tests.** "a tick from history has no record…" in `web/test/client.test.ts`, "a witness cannot keep quiet about an offer that was accepted" in `liars.test.ts` and in `python/tests/test_cheats.py`,
and `test_a_second_witness_cannot_turn_the_citizen_s_record_back`. Of a change that alters no sight: "a witness cannot keep quiet about a change of the record that changes no sight",
and `…_cannot_keep_quiet_about_the_record_for_one_tick` in Python and Rust. All three clients must refuse the vector `lies_after_the_second_update`.
In Rust: `a_bot_that_catches_up_through_history_has_no_record_from_before_its_receipts` and `a_gateway_cannot_keep_quiet_about_an_offer_that_was_accepted`.
