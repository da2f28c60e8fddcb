# A bucket that hung stalled a witness's followers

**Fixed.** Found by an independent test of the operator's tools. d66bea8a has it too.

**How it showed.** While a witness's bucket gave no answer, one `replay` through it kept its follower from every new tick for the 40 s that were watched. With three such buckets, a restarted witness needed 54 s to sign, or over 90.

**Cause.** A read kept one of the four turns at the log while it waited up to 10 s for the archive. [The fix for fragments](shared-reads-stalled-followers.md) had mended only its own example.

**Fix.** Only a read of the log holds a turn at the log. One that turns to the archive, or asks for an archived state, takes one of four other turns.

**Cost.** Twelve answers can be in the making at once, where there were eight.

**Test.** `readers_who_wait_for_a_bucket_that_hangs_hold_up_no_answer_from_the_log`.
