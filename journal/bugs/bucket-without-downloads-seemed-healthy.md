# A bucket that refused every download passed for healthy

**Fixed.** Found by an independent test of the operator's tools. d66bea8a has it too.

**How it showed.** Listing and uploads worked, and each download got a 403. `doctor` called history whole and no alert fired, while the log grew without end.

**Cause.** A log file whose name in the bucket holds something unreadable stays in the log, so that later files go on. That counted as a success, which cleared the archive's error.

**Fix.** The archive counts as failing for as long as such a file stays.

**Cost.** None.

**Test.** `a_bucket_fails_for_as_long_as_a_log_file_cannot_be_read_back_from_it`.
