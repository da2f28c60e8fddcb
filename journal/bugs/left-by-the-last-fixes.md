# What independent tests of the last fixes found

**Open** in part. Each was shown on real processes.

| How it showed | Cause | Fix and cost | Test |
| --- | --- | --- | --- |
| Old copies beneath mount points were reopened without a waiver, and the world forked | The ceremony does not read the [tick beside the key](restores-that-spared-the-key.md) | It vetoes, after the folders' vetoes. In 621862f3 it vetoed before them, so `status` said "waive" where it must say "mount the disk", and two tests failed. Other tests had hidden the fork, since an empty tick gets the same hash again | `the_tick_beside_the_key_vetoes_a_reopening_from_restored_folders` |
| A sentry lost 6 of 7 actions that its witness had admitted just before a kill | [Orphans](N39-lost-behind-a-follower.md) were sent at once, to a source that was down | They wait in memory for a source that is up. The finder's script still failed, for [what came after the kill](followers-in-a-ring.md) | `what_the_only_source_has_lost_waits_until_that_is_up_again` |
| A waiting witness started on the bare mount point | It took the folder above a dead mount for its place | [Mount points are noted beside the key](../one-judge-of-folders.md) | `no_start_begins_a_log_on_a_bare_mount_point_until_its_disk_is_given_up` |
| A [start afresh](exit-when-a-disk-failed-again.md) exits on an XFS that has shut down | The old process's places are not passed on, and the error is "File exists" | After any error it tries a write to both disks, and waits if that fails. So it also waits for a folder that it may not write to. The test has a file in the folder's place, and no XFS | `so_it_does_if_that_disk_fails_with_an_error_that_names_no_disk` |
| The true disk counts as missing after `give-up-folders` on a bare mount point | The key's tag moves before anything is signed there | A give-up keeps the key's tag | `an_archive_that_returns_after_it_was_given_up_in_a_halt_is_not_missing` |
| A sentry stays `no_quorum` if its witness stops right after `retire` | It asks every 2 s | Without an answer it goes by the hand-overs and the clock. Its own last tick would not do, since a slow leaver never has that | `a_sentry_retires_with_its_witness_and_reports_no_halt` |
| Twelve readers of a hung segment delayed another's by up to 29 s, in one run of two | By reading, they hold all turns of `serving_archived` | [They are refused at once](H10-hung-archive.md), but for the first 10 s | `a_segment_that_hangs_keeps_no_other_from_being_read` |
| With the archives' disks away for 20,000 ticks, 4,000 saved ticks ended on no mounted disk | The archive goes by its path. Each witness wrote beneath the mount point, read that back, and pruned its log | An archive fails while its mount point is none | `an_archive_whose_disk_is_unmounted_fails_and_gets_every_tick_once_that_is_back` |
| A witness began a second log when two nested mounts went away | It knew only the first other device above the folder | It asks whether its own mount point still is one | `a_running_witness_waits_for_a_log_disk_that_went_away_with_the_mount_above_it` |
| Peers advised a cancel that was refused | A notice did not say that a stop is final | One more byte, for a peer that asks for it | `beside_a_stop_that_is_final_status_names_the_witness_whose_return_ends_the_halt` |
| Just after an approval, `status` called the archive unread | Holes restart the driver, and a listing under way passed for a failed one | `status` says "wait" for up to 30 s | `a_world_with_one_state_and_no_record_left_resumes_from_that_state_with_named_holes` |
| `status` advised giving up ticks for a base that no member could reach | Any hole hid the veto, since a state beyond a hole is fetched only after the approval | Only if a member has such a state, and the ticks after it | `status_asks_for_a_followers_log_before_any_approval_if_only_an_old_state_is_left` |

## Leads

- By arithmetic, the probes of 125 busy followers on one address use up its messages.
