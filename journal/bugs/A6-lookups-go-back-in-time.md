# A6: lookups went back behind what the client had shown

**Fixed.** No answer about the present is older than a tick that the client had verified when it asked.

**How it showed.** With one witness cut off, or lying, `world.tick()`, `world.entity()`, `world.header()` and `world.record()` gave ticks from before an action that the same program had seen confirmed,
and showed a citizen's id as vacant. In TypeScript, a witness that said `pending` hid an applied action's fate on every call.

**Cause.** A lookup took the first answer whose proof held, and then stayed with that witness. A proof says that an answer was true once, and `pending` has no proof at all.

**Fix.** In TypeScript and Python, the founding record notes the newest tick that any stream or lookup has verified. An older answer about the present is passed over, and so is an older first tick of a new stream.
Witnesses that were only behind are asked up to four times, 300 ms apart. An answer that is over 4 s old by the clock is held while up to three more are fetched, and the newest wins.
A vacancy, and a record that lacks the key that `rejoin` was given, need a second witness's answer if there is one. `pending` is believed only when eight witnesses, or all, have no proof.

**Cost.** A lookup of a vacant id costs two requests, and one of a pending action up to eight. With a clock that is over 4 s ahead, every lookup of the present costs four.
A lookup fails, where it used to give an old answer, if no witness in reach is as far as the client. A new program has no floor, so it can still be given an old tick if all whom it asks are behind.

**Tests.** In `web/test/liars.test.ts`: "no lookup is older than what the client has shown", "a new client asks another witness…" and "a witness that says pending…". In `client.test.ts`: "a second client does not start before…".
In `python/tests/test_cheats.py`: `test_no_lookup_is_older_than_what_the_client_has_shown` and `test_another_witness_is_asked_before_an_old_tick_or_a_vacancy_is_given`.
