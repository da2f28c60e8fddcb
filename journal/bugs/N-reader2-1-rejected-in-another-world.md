# N-reader2-1: `look fate` called an action rejected that had applied in its own world

**Fixed.** The command refuses an action that was signed for another world.

**How it showed.** Found by reading. A deposit was signed with `act --sign-only` and sent. `look fate action.json`, with the citizen file
or the address of another world, then said that it expired unused, and exited with 0. A player who believes that deposits twice.

**Cause.** The command never compared the action's world with the one that it asked. Any world can prove that a stranger's action had no receipt in it.
The TypeScript and Python clients did compare them.

**Fix.** `look fate` fails with "the action is for another world".

**Cost.** None. `GET /v1/fate` still answers for its own world, whatever the action names.

**Tests.** `an_action_of_another_world_is_not_called_rejected` in `crates/hollowmere/tests/players/stale.rs`.
