# `--json` passed controls to the terminal, and plain output garbled many scripts

**Fixed.** JSON escapes U+007F to U+009F, and plain output keeps the marks and joiners that words are written with. Found by a tester (model).

**How it showed.** A name with U+009B, which some terminals take for the start of a command, came raw from `watch` and `look` with `--json`. Without `--json`, Hindi, Thai, Persian and the red heart were full of escapes.

**Cause.** JSON need escape nothing above U+001F. Rust's `{:?}` escapes every combining mark.

**Fix.** `inert_json` and `quoted` in `crates/hollowmere/src/output.rs`. `replay --entity` and `status --json` use the first too. The JSON's value is the same. Marks that turn the direction are still escaped in plain output.

**Cost.** Two names can now differ by an unseen joiner in plain output. Names were never unique.

**Test.** `a_name_in_any_script_is_shown_as_written_and_steers_no_terminal` in `crates/hollowmere/tests/players/friends.rs`. Seen failing without the fix.
