# `verify` called an honest witness's entities false

**Fixed.** In another game's world, `verify` checks the proof and the account, prints the proved bytes, and says that it could not check their description. Found by a tester (model).

**How it showed.** In any own game with a `describe`, `verify` refused a true entity or page with the words that it has for a lie.

**Cause.** It described the proved bytes by the program's own game, which gives hex for any other, and compared that with the witness's words.

**Cost.** In such a world a forged description no longer fails the command. It failed only because every description did. `look` fetches the module, and describes the proved bytes itself.

**Test.** `verify_does_not_call_false_what_only_another_game_s_rules_can_read` in `crates/hollowmere/tests/replay.rs`. Seen failing without the fix.

## What remains

In Hollowmere's own world, a description that differs from the program's is still refused. By reading, that would hit a true one after a vote that changes `describe`.
