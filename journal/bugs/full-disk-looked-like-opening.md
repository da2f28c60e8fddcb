# With a full log disk, `status` said that the witness was reading it

**Fixed.** The status keeps a disk's error until the witness is back, and says nothing of a world that it cannot see. Found by a tester (model).

**How it showed.** A minute into a halt, `status` said "it is reading its disk", had no next step, and showed this witness as signing.

**Cause.** A restart from the disk kept no error, and left the rows of the last run.

**Cost.** `/status` has the new field `restart_error`. `doctor` and the webhook report it too.

**Tests.** `status_names_the_error_of_a_disk_that_takes_no_writes_until_the_witness_is_back` in `crates/hollowmere/tests/disks/full.rs`. Seen failing without the fix.
