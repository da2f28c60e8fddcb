# An archive on a disk with sectors over 4 KiB could not be used

**Fixed.** Found by an independent test of the system's surroundings.

**Cause.** The archive bypasses the page cache, in blocks of 4 KiB. Such a file system accepts that mode, and then refuses each call with `EINVAL`.

**Fix.** A refused call is made again through the cache.

**Cost.** On such a disk, the archive's files pass through the page cache.

**Test.** `a_segment_is_written_and_read_although_calls_past_the_cache_are_refused` injects the refusals with `strace`, and skips itself without it. The fix was not tried on such a disk.
