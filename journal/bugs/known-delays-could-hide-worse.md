# Three checks of the lab could hide a failure

**Fixed,** in the lab. The product is unchanged. A review of the tests suspected all three, by reading.

| How it could show | Cause | Fix | Test |
| --- | --- | --- | --- |
| A wrong fate passed as a delay | A seed's failure quotes the first case of each broken promise, and the tests of known issues excuse one that says "got no fate". The judge's own excuses go by counts, and hid nothing. | Cases that a halt can excuse come last. | `missing_fates_do_not_hide_a_wrong_one` in `crates/lab/src/check/verdict.rs` |
| An expected failure passed beside a fork or a panic | The search of seeds took the first failure that any thread found. Others looked for their words anywhere in a report. | Seeds are judged in whole groups of 16. `play` and that search first insist that only time was lost, with a message that no test expects. | None of its own. It is `assert_only_time_is_lost` in `crates/lab/tests/known_issues.rs`. |
| A tick that was shown before its sync passed, if a removed file once had it | The check kept each file as it was opened, also after its removal. | A removal forgets it. | `a_removed_file_no_longer_counts_as_synced_by_its_opening` in `crates/lab/src/sim/process.rs` |

**Cost.** Two expected failures play up to 15 seeds beyond their first miss. No seed's course changes.

**What is left.** Expected failures that assert one figure of a report still look at nothing else. A file that is truncated still counts as it was opened.
