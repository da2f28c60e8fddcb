# `verify` called an honest witness's entities false

**Fixed.** In another game's world, `verify` checks the proof and the account, prints the proved bytes, and says that it could not check their description. Found by a tester (model).

**How it showed.** In any own game with a `describe`, `verify` refused a true entity or page with the words that it has for a lie.

**Cause.** It described the proved bytes by the program's own game, which gives hex for any other, and compared that with the witness's words.

**Cost.** In such a world a forged description no longer fails the command. It failed only because every description did. `look` fetches the module, and describes the proved bytes itself.

**Test.** `verify_does_not_call_false_what_only_another_game_s_rules_can_read` in `crates/hollowmere/tests/replay.rs`. Seen failing without the fix.

## Words of other rules

That left two faults, found by reading. In another game a forged description still ends with success. In Hollowmere's own world a true one is refused, once a vote has changed `describe`.

**No offline check can mend both without the rules.** A true and a forged file differ only in words that the proof does not cover, so a program that lacks the rules must give both the same verdict. A module's hash in the answer would not help, since the forger writes that too.
So `verify --module FILE` takes the rules from its user, as it takes the founding record. It then accepts just the words that some version of that module gives. Both messages name that flag.

**Test.** `verify_checks_words_by_the_module_that_it_is_given`, for Hollowmere's world and another's. It fails with the earlier program, which lacks the flag.

## What remains

Without `--module`, both faults are as they were. Failing on unchecked words would bring the first bug back.
