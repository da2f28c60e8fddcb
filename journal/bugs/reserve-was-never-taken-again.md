# A witness that once started on a full disk never took its reserve

**Fixed.** A lacking reserve is taken whenever the world moves and there is room, whatever it lacks for. Found by a tester (model).

**How it showed.** Long after such a start the disk filled again, and `reopen stop` was not confirmed.

**Cause.** Only a reserve that had been released was taken again.

**Fix.** It is tried every 5 s, and only with 4 MiB free, so that the try never takes the log's last room.

**Cost.** None.

**Tests.** `a_reserve_for_which_a_start_had_no_room_is_taken_once_there_is` in `crates/hollowmere/tests/disks/full.rs`. Seen failing without the fix.
