# H9: a passing disk error, or one bad sector, stopped a witness for good

**Fixed.**

**How it showed.** A thin volume's pool was full for 8 s. The witness ran its program anew, wrote `stopped-by-a-bug`, and never started again. With that file deleted, or with one
sector of a log giving `EIO`, it failed once a second for ever. By reading, the note of a real bug was not synced, so a power cut let that witness sign on.

**Cause.** Linux reports an old write error to the next `syncfs`, at which the runtime's start panics, and the hook for bugs was set before that. Every failed read counted as passing.
On ext4, dropping the cache after the error made the last page unreadable, with the synced votes in it. A start after a kill kept the cache, and so could see votes that no disk had.

**Fix.** The hook is set once the runtime runs. Every start first writes the end of each log again as the cache shows it, and takes the old error of `syncfs` itself.
A segment that fails five reads in four seconds, while the disk writes and reads another file, counts as damaged. So does an unreadable file of hand-overs.
At a bug the logs stop confirming, so that nothing more is signed, and the note and its folder are synced.
A log that is lost because of such a segment does not record that verdict: until an admission the journal writes nothing, its segments are kept, and nothing is attested. The segment is read again at each start and every 10 s.
It then counts only if it has no flaw at all, since a repair may have zeroed or removed votes. An empty file beside it makes later starts remember that.

**Cost.** A start writes about 30 MB again at most, unless one tick is larger. It fails while a disk that has room takes no writes. A bad sector delays a start by 4 s. If it lies among recent votes,
the log counts as lost until it reads again. A segment that then has a flaw, be it only a torn end, is a lost log like any other. One that a repair has emptied, or cut between two entries, looks like an old disk, and only the rules for those catch it.

**Attack.** Four witnesses were started *while* their thin volume was full. The new write failed, the start dropped the cache after all, and all four logs counted as lost: a halt for good.
Now a copy takes the file's place, or the start fails and leaves the cache alone. A disk on which no read worked lost a log too, as did any outage while a new epoch inherited its log. Both are errors now.
A second reader, by reading only, found no vote on a suspended journal, no loop of restarts and no log that grows. A new epoch's log that is begun while the old one is unreadable is lost like any other.
See also [N4](N4-unreadable-votes-counted-as-whole.md).

**Tests.** `witnesses_on_one_thin_volume_come_back_by_themselves_after_its_pool_was_full` (real ext4 errors), `a_bad_sector_in_a_log_or_in_the_hand_overs_keeps_no_witness_down`,
`a_sync_that_fails_at_a_start_is_not_taken_for_a_bug`, `a_log_folder_that_fails_at_a_start_is_not_taken_for_a_bug`, `the_note_of_a_bug_is_synced_before_the_process_ends`,
`witnesses_that_are_started_while_their_thin_volume_is_full_keep_their_logs`, `a_segment_is_given_up_only_if_it_stays_unreadable_on_a_disk_that_works`, `an_outage_of_the_disk_as_a_log_is_inherited_does_not_lose_it`.
For logs that read again: `logs_of_votes_that_read_again_end_the_halt`, its twin for attestations, `a_log_is_whole_again_if_its_segment_reads_again_before_any_further_vote`,
`a_suspended_journal_leaves_no_trace_until_it_is_made_whole`, `awaited_segments_stay_while_later_ones_go…` and `an_unreadable_segment_that_a_repair_has_zeroed_or_removed_stays_unreadable`.
