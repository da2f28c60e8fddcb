# An export that went on from a copy lacked actions for good

**Fixed.** Each file says where it ends, and an export goes on from its shortest table. Found by a tester (model).

**How it showed.** `rsync` copied a following export, `actions` first and `ticks` last. The same command went on in the copy and ended well, but `actions` had no rows for 17 ticks that `ticks` counted.

**Cause.** The export went on after `ticks`, and checked only that no table reached further. Rows cannot show where a table ends, since a tick may have none.

**Fix.** The Parquet metadata has `hollowmere.last_tick`. A short table gets a file that begins where it ended, and no other file changes. A table without any file may have been moved away, so that is named and not written again. Comparing with the counts in `ticks` would not have covered `entities`.

**Cost.** A following export writes a table's newest file again even if it has no new row. Files of 0.2.0 have no such entry, and count as whole.

**Tests.** `an_export_that_goes_on_from_a_copy_fills_the_tables_that_were_copied_first` in `crates/hollowmere/tests/export/mod.rs`. Seen failing without the fix.

**Still open for files of 0.2.0,** which do not say where they end, and count as whole. A tester (a model) copied `actions` before the new build's first file and `ticks` after it, and 8 ticks stayed without rows. Going on from the last tick that has a row should end that. It was not tried, and has no test.
