# H8: a log disk that had filled never emptied, and a witness that lacked the rules filled it

**Fixed.**

**How it showed.** The archive was down until the log's disk was full. With the archive back, the witness restarted once a second for ever.
And a witness that had stopped for lack of an amendment's rules had 316 MB of lanes and 809 MB of memory after 100 s of load.

**Cause.** History was archived and pruned only beside a running writer, and each start failed at its first write. A stopped witness went on taking batches, and never let ordering drop any.

**Fix.** Between two starts after a disk's error, a witness whose history log is longer than usual archives its oldest 64 MiB and removes them, which writes nothing to that disk.
A stopped witness lets ordering drop the batches of the ticks that it may pass, by the rule of S1.

**Cost.** Each such restart reads the history log twice, and an archive that hangs delays it by 10 s. A disk that something else has filled still needs its operator.

**Attack.** The test's witness had voted before it stopped. One that was *started* without the rules never voted, so its journal of votes stayed in the first segment, and it had 266 MB of lanes after 100 s.
The same holds for any witness that waits to vote. Such a witness now writes its journal anew when that alone would keep a segment.

**Tests.** `a_log_disk_that_filled_while_the_archive_was_down_empties_once_it_is_back`, `a_witness_that_lacks_the_rules_waits_in_bounded_memory_and_disk`
and `a_witness_that_is_started_without_the_rules_waits_in_bounded_disk_too` on real processes, and `a_journal_that_was_written_anew_needs_no_earlier_segment`.
