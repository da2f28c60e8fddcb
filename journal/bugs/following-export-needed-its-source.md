# A following export ended if its source was away at its start

**Fixed.** With `--follow`, the start says once that it waits, and asks again every 2 s. Found by a tester (model).

**How it showed.** After a reboot of the machine of both, `replay --export --follow` ended with status 1, although the guide says that it waits.

**Cause.** Only the rounds waited. Opening the source was shared with a replay that has an end.

**Cost.** A mistyped URL no longer ends the command. Its message says what to check.

**Test.** `a_following_export_waits_for_a_source_that_is_away_at_its_start` in `crates/hollowmere/tests/export/mod.rs`. Seen failing without the fix.
