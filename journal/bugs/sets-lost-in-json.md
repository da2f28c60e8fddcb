# `social.hidden` did not survive JSON

**Fixed: a set is written as a list, in TypeScript and Python.** A tester (model) got `{}` from the one and a `TypeError` from the other.
TypeScript's result was not marked as savable, nor was the verb of a letter, and Python's `to_json` knew no sets.

`test_to_json_writes_a_set_as_a_list` and the new line of `web/test/social.test.ts` were seen failing without the fix.
