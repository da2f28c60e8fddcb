# No vouch counted beside a bucket that refuses absent keys

**Fixed.** An independent test of the operators' tools showed it on real processes, with a proxy before the bucket. No release has it.

**How it showed.** The bucket answered 403 for a key that was not there. Archiving worked, but after a power cut the world stayed halted, and `status` said to make the archive readable. The log named no error.

**Cause.** Each start asks the archive for the next hand-over, which is usually absent. The refusal made the archive unknown.

**Fix.** An object that a bucket refuses is absent if the bucket's listing lacks it. The log names the first error that makes an archive unknown.

**Cost.** One listing for each refused read.

**Test.** `a_refused_object_is_absent_only_if_the_bucket_does_not_list_it` in `crates/history/tests/history/cold.rs`.
