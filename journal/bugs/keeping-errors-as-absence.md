# Failed reads were taken for absence, and sound files were overwritten

**Fixed.** [Errors are not absence](../errors-and-absence.md) has the design and its cost.

| What happened | Test |
| --- | --- |
| An unreadable checkpoint or segment did not count against an old log, which forked a world | `an_unreadable_state_is_an_error_…`, `an_archive_that_cannot_be_read_is_not_one_that_ends_with_the_log` |
| A state whose hand-overs were lost counted as damaged, and was overwritten | `a_state_whose_hand_over_is_not_known_is_kept_like_an_unreadable_one` |
| A witness whose state folder was moved aside looped until it was restarted | `an_unreadable_state_that_is_moved_aside_in_a_halt_needs_no_restart` |
| A witness told peers that it lacked ticks that it could not read, so they might give those up | the two that begin `no_peer_is_told_that_` |
| One failed read hid a tick of the open log file until a restart | `one_failed_read_of_the_log_hides_no_tick` |
| An unreadable segment was overwritten, and so was one of another branch | `an_unreadable_segment_is_fetched_anew_…`, `a_segment_of_another_branch_is_not_overwritten` |
| A bucket's unreadable segment or hand-over was overwritten by one of the same name | `an_unreadable_object_is_not_written_over_…` |
| A copied segment counted as durable at the try after its sync had failed | `a_copy_whose_sync_failed_counts_only_…` |
| `lost+found` failed every listing of an archive, so no hole was filled | `foreign_entries_do_not_stop_the_filling_…` |
| `replay` took a log folder that it could not look into for an empty archive | `a_log_that_cannot_be_looked_into_is_not_an_empty_archive` |
| A client took an unreadable hand-over for the end of its chain | `a_hand_over_that_cannot_be_read_is_not_the_end_of_the_chain` |
| A client's newest hand-over could vanish in a power cut | `the_bytes_are_synced_before_the_rename_and_the_folder_after_it` |
