# Letters stayed shut after an interrupted `replace-key`

**Fixed.** `look letters` also tries the keys that may have replaced the file's own. Found by a tester (model).

**How it showed.** `act replace-key` was interrupted, and applied. Until the next `act`, a new letter was shown as "not written to this key", although the file held that key.

**Cause.** Only the present and past keys were tried, and not `next_keys` or the spare file.

**Test.** `a_letter_to_the_key_of_an_interrupted_replacement_opens` in `crates/hollowmere/tests/players/interrupted.rs`. Seen failing without the fix.
