# A7: a client's own record was older than its receipts, under a newer tick's number

**Partly fixed.** No client gives out a record under a tick whose receipts it lacks. In all three, a witness can still keep quiet about a change that alters no sight.

**How it showed.** A bot that caught up from a witness's history was told that its deposit had applied, while `tick.me` or `tick.record` showed the old bag, at times for over 20 ticks.
With two connections, the Python client's record could even go back to before an action that it had reported. A witness could also leave out the record after another citizen had accepted an offer.

**Cause.** History holds receipts and no records, and the clients carried the last record forward under each new tick's number. In Python each connection carried its own.
A change by another citizen leaves no receipt, so nothing demanded the record.

**Fix.** In TypeScript and Python, a tick from history has no record, `recordTick` (`record_tick`) says which tick proved the last one, and the newer of two connections' records wins.
`act` reports an applied action only once a record from that tick or later has come. In a tick with surroundings and no record, the record's sights must be those in the scene, which exposes a hidden acceptance.
In Rust a record always named its tick, but `Bot::me` did not. `Seen::is_record_behind` now marks a record that lacks a receipt's effect, and a `Bot`'s calls go on to the tick that brings it. The sights are compared too.

**What was tried.** That comparison cannot show a change that alters no sight. In this game that is one thing: another's claim of a plot whose rent has run out. The record then stays old, under its true `recordTick`,
until the citizen's next receipt. Closing that needs a proof of the record in every update, which is a change of the protocol and was not made.

**Cost.** `tick.me` can be undefined and `tick.record` None, so a bot should read `client.me` or `client.record`. An applied action is reported later while the client catches up.

**Attack.** The Rust half was only read, for an honest tick that the comparison of sights would turn down, as for a citizen who rests. None was found.

**Tests.** "a tick from history has no record…" in `web/test/client.test.ts`, "a witness cannot keep quiet about an offer that was accepted" in `liars.test.ts` and in `python/tests/test_cheats.py`,
and `test_a_second_witness_cannot_turn_the_citizen_s_record_back`. Expected to fail: "a witness cannot keep quiet about a change of the record that changes no sight".
In Rust: `a_bot_that_catches_up_through_history_has_no_record_from_before_its_receipts` and `a_gateway_cannot_keep_quiet_about_an_offer_that_was_accepted`.
