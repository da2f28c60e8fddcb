# A whole export of 0.2.0 was refused if its last action was a seat's

**Fixed.** Only a player's action shows that `entities` lacks rows. Found by a tester (model). It came with [the fix for copies of such exports](copied-export-lacked-actions.md#files-of-020).

**How it showed.** A seat voted, and no player acted afterwards. After the upgrade, `replay --work replayed --export export` said at every run that the export lacked that tick. It lacked nothing.

**Cause.** Every action that `ticks` counted after the last row of `entities` was taken for a missing row. A seat's vote, pledge or upload changes only ids from `IDS_MAX` on, which that table leaves out.

**Fix.** For `entities`, the seats' rows in `actions` are subtracted from each tick's count. Looking only for players' rows there would have passed an export whose files of `actions` were moved away.

**Cost.** If `entities` ends before `actions` in files of 0.2.0, the first run reads the last files of `actions`.

**Test.** `so_does_one_whose_last_actions_were_those_of_seats` in `crates/hollowmere/tests/export/mod.rs`. Seen failing with the earlier program.
