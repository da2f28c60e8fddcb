# An archive's alarm outlasted a failed refill

**Fixed.** The mender ends the alarm that it raised, with its next round or segment that succeeds. Found by a tester (model).

**How it showed.** 45 s after a full archive had room and was whole, `status` and the metric still said that it failed.

**Cause.** The mender noted only errors, so only the next sealed file or listing cleared one.

**Fix.** A new listing after each error was the other way. That would clear the alarm every second while the disk is still full, and list a whole bucket as often.

**Cost.** None.

**Tests.** `an_archive_that_failed_a_refill_is_not_said_to_fail_once_it_is_whole` in `crates/history/tests/history/errors.rs`. Seen failing without the fix.
