# N66: `look fate` called an action rejected that had applied in its own world

**Fixed.** The command refuses an action that was signed for another world.

**How it showed.** Found by reading. A deposit was signed with `act --sign-only` and sent. `look fate action.json`, with the citizen file
or the address of another world, then said that it expired unused, and exited with 0. A player who believes that deposits twice.

**Cause.** The command never compared the action's world with the one that it asked. Any world can prove that a stranger's action had no receipt in it.
The TypeScript and Python clients did compare them.

**Fix.** `look fate` fails with "the action is for another world".

**Cost.** None.

**Attack.** A second reader looked at every use of a proof of fate in the Rust. `GET /v1/fate`, which the playing guide calls with `curl`, still said `expired`. It now answers `not_found`.
A third read that against the OpenAPI document, the clients and the audit. The document lists the 404, and none of the others asks for the fate of another world's action.

**Tests.** `an_action_of_another_world_is_not_called_rejected` and `a_witness_gives_no_fate_for_an_action_of_another_world` in `crates/hollowmere/tests/players/stale.rs`.
