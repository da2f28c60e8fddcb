# A6: lookups went back behind what the client had shown

**Fixed.** No answer about the present is older than a tick that the client had verified when it asked. On the command line that holds across runs.

**How it showed.** With one witness cut off, or lying, `world.tick()`, `world.entity()`, `world.header()` and `world.record()` gave ticks from before an action that the same program had seen confirmed,
and showed a citizen's id as vacant. In TypeScript, a witness that said `pending` hid an applied action's fate on every call.

**Cause.** A lookup took the first answer whose proof held, and then stayed with that witness. A proof says that an answer was true once, and `pending` has no proof at all.

**Fix.** In TypeScript and Python, the founding record notes the newest tick that any stream or lookup has verified. An older answer about the present is passed over, and so is an older first tick of a new stream.
Witnesses that were only behind are asked up to four times, 300 ms apart. Every answer about the present needs a quorum's [proof of the present](../the-present.md). `look` instead prints the newest answer that it can get, and says on stderr what its tick and age are.
A vacancy, and a record that lacks the key that `rejoin` was given, need a second witness's answer if there is one. `pending` is believed only when eight witnesses, or all, have no proof.
The command line saves the newest tick that it has shown, beside the citizen file and in `~/.local/state/hollowmere/`, and refuses an older present. For `pending`,
or a record without its key, it asks all other witnesses, waits up to 2 s, and prints the newest. `pending` is also checked against the citizen's proved record.

**Cost.** A lookup of a vacant id costs two requests, and one of a pending action up to eight. A program's first lookup of the present also costs a proof.
A lookup fails, where it used to give an old answer, if no witness in reach is as far as the client.
On the command line a look fails after 3 s if nobody in reach is far enough, and every command writes to the user's home.

**Attack.** The command line's tick was at first kept under the name that was given for the citizen file. Through a link, a copy or no citizen, a liar could show a tick from before a confirmed action. That is mended: all share the file in the home. Reading found no way behind the floors in TypeScript and Python. Their lookups gave up too early once A5 was fixed, which has a file of its own.

**Tests.** In `web/test/liars.test.ts`: "no lookup is older than what the client has shown", "a new client asks another witness…" and "a witness that says pending…". In `client.test.ts`: "a second client does not start before…".
In `python/tests/test_cheats.py`: `test_no_lookup_is_older_than_what_the_client_has_shown` and `test_another_witness_is_asked_before_an_old_tick_or_a_vacancy_is_given`.
On the command line: `a_look_does_not_go_back_behind_a_confirmed_action`, `no_look_goes_back_behind_an_earlier_run` and `no_look_goes_back_under_another_name`.
Of the proof: "an old tick passes for the present only with a quorum's proof…" in `liars.test.ts` and `test_cheats.py`, and `a_first_look_calls_an_old_tick_old_…`.
Of a clock that is behind: "nor does a clock that is behind…" in `liars.test.ts`, "nor is it if its clock is 30 s behind too" in `client.test.ts`, and `a_clock_that_is_behind_lets_no_old_tick_pass_for_the_present`.
Of a hidden hand-over: `a_witness_that_has_signed_its_committees_last_tick_helps_it_prove_no_present`.
