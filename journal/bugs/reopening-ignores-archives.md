# A reopening ignores the certified ticks in its members' own archives

**Fixed.** A review of the code and an independent test of the operators' tools found it at d66bea8a, each on real processes.

**How it showed.** All logs were lost or put back, and one member's archive ended later than every log and state. The draft took the older tick for its base, and named archived ticks as holes.
All four signed, the world forked, a confirmed citizen vanished, and every `status` said that all was well. Later the only copy of the true ticks was renamed to `.replaced`.
With all four archives ahead, each member was lost again right after entering, so the world stayed halted.

**Cause.** What a witness knew to be certified lay in six places, and each decision read other ones. The archive's newest certificate was verified at each start, cut down to a tick, and given to ordering alone.
History ended with its log, so it neither executed nor served later archived ticks. Nothing compared a new segment with those that it overlaps.

**Fix.** See [one home for certificates](../known-certificates.md). History now reaches into a witness's archive, so those ticks are executed, served and counted as held.
The archive refuses a segment or a hand-over of another branch, and the node reports the fork. The search for the newest certificate also covers the middle of a damaged segment, archived states and hand-overs, and goes on past an unreadable file.

**What was rejected.** A veto alone turns the fork into a halt. Copying the archived ticks into the log would hide from the next start that the log is old.
Followers do not reach into their archives, since one with an old state would then replay all that was copied in, and not download.

**Cost.** A member signs only once its archive is listed, or after a waiver. Each new segment costs one listing of its chapter, and one read of each segment that it overlaps.

**Tests.** `a_world_that_lost_every_log_and_state_resumes_from_the_one_archive_that_is_left` in `crates/hollowmere/tests/disks/known.rs`, `a_reopening_resumes_from_the_ticks_that_only_one_archive_has` in `crates/lab/tests/lost_disks.rs`,
and `a_log_of_another_branch_is_reported_and_never_joins_the_archive_under_any_name` in `crates/history/tests/history/seams.rs`.

**What an independent test of the fix found.** A damaged last record counted as no record, so one flipped bit still forked the world. The archive now counts as unread then, which only a waiver ends (`crates/history/tests/history/archive.rs`).
And a state was archived before its tick's record, so its certificate could bind a reopening to a tick that nobody could reach. Its head now waits for that record: `a_state_counts_only_once_the_archive_has_the_record_of_its_tick`.
An independent test of the operators' steps forked a world through the fragments of a chapter whose last ticks were only in the logs. Coding now waits for that record too: `no_chapter_is_coded_whose_last_tick_a_reopening_would_not_find_in_the_archive`.
