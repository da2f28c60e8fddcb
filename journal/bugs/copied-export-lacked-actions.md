# An export that went on from a copy lacked actions for good

**Fixed.** Each file says where it ends, and an export goes on from its shortest table. Found by a tester (model).

**How it showed.** `rsync` copied a following export, `actions` first and `ticks` last. The same command went on in the copy and ended well, but `actions` had no rows for 17 ticks that `ticks` counted.

**Cause.** The export went on after `ticks`, and checked only that no table reached further. Rows cannot show where a table ends, since a tick may have none.

**Fix.** The Parquet metadata has `hollowmere.last_tick`. A short table gets a file that begins where it ended, and no other file changes. A table without any file may have been moved away, so that is named and not written again. Comparing with the counts in `ticks` would not have covered `entities`.

**Cost.** A following export writes a table's newest file again even if it has no new row.

**Tests.** `an_export_that_goes_on_from_a_copy_fills_the_tables_that_were_copied_first` in `crates/hollowmere/tests/export/mod.rs`. Seen failing without the fix.

## Files of 0.2.0

**Fixed,** but for timers in ticks without actions, which the command now names. These files do not say where they end, and counted as whole. A tester (model) copied `actions` before the new build's first file and `ticks` after it, and 8 ticks stayed without rows.

**Fix.** Such a table goes on after its last row. Demanding a replay from there would have refused the `--work` of every true export that ended in a quiet tick. So a later state is accepted if `ticks` counts no action in between, which proves `actions` whole.
`entities` can then lack only what timers or a migration did in those ticks. Nothing stored can show that, so the command says so. Without `--work` it always replays them.

**Cost.** The first run on such an export reads the end of `ticks`, and without `--work` may replay from the founding once.

**Tests.** `so_does_one_that_goes_on_from_a_copy_whose_files_do_not_say_where_they_end` and `an_old_export_that_ended_in_ticks_without_actions_goes_on_from_its_work`. Both were seen failing with the earlier program, the second only for its words.
