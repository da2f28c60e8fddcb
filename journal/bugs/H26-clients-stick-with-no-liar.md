# H26: clients stuck although nobody lied

**Fixed.** A slow clock, a dead connection, a silent host and a citizen with no area no longer stop a client.

**How it showed.** With a slow clock, a sleep or outage of 12 s left the TypeScript and Python clients behind for good: every action expired, or never returned. A Python client with one address never replaced a connection
that had died unseen. A reload of the page hung while its host took connections and answered nothing. The Python client could not follow a citizen that has no area, which other games allow.

**Cause.** A tick from history is accepted only once it is six ticks old by the client's clocks, so with slow clocks every honest witness seemed to withhold surroundings.
The Python client never tried its own address again, and demanded surroundings for every record that was not empty. The page waited for its host without a limit.

**Fix.** No tick is certified before its boundary, so a client that finds ticks withheld fetches the newest certificate and counts the time on from that. This also covers a lag that is too short for a skip.
The Python client dials its own address if it has no other, and excuses any record that has no area. The page uses its stored copy after 4 s of silence, and gives up on `world.json` after 10 s.
On the command line, `--at` replaced the citizen file's addresses, and a look waited 15 s for each silent node. Commands now go on to the file's addresses and those that the status names, and ask the next node after 1 s.
A Rust client that has turned down 12 ticks in a row for lack of surroundings starts again at the newest, and reports a skip. One that wants every tick asks for the newest only to tell the time by, and then goes on where it was.

**Cost.** One more short connection or request for each tick that seems withheld, in TypeScript from the second in a row, and in Rust for each twelfth. On a very slow line the page may start from an older copy of itself.
A command with `--at` makes one more request.

**Attack.** A second reader read the telling of time, which takes only a verified certificate, and found no break.

**Tests.** `web/test/sleep.test.ts`, "with slow clocks, ticks from history are taken…" in `client.test.ts`, and "a reload works while…" in `returning.test.ts`.
In `python/tests/test_cheats.py`: `test_with_a_slow_clock_…`, `test_a_connection_that_died_unseen_…` and `test_a_citizen_that_has_no_area_can_be_followed`.
In Rust: `commands_go_on_from_a_witness_that_is_cut_off_though_no_other_was_named`, `a_look_asks_the_next_witness_while_a_silent_one_still_has_its_question`,
`a_slow_clock_does_not_keep_a_client_in_history` and `a_slow_clock_does_not_keep_a_client_in_history_that_wants_every_tick`.
