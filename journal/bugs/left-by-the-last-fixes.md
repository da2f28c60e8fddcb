# What independent tests of the last fixes found

**Open** in part. Each was shown on real processes.

| How it showed | Cause | Fix and cost | Test |
| --- | --- | --- | --- |
| Old copies beneath mount points were reopened without a waiver, and the world forked | The ceremony does not read the [tick beside the key](restores-that-spared-the-key.md) | Open. In 621862f3 it vetoed like the mark, which stopped this fork. Two older tests of reopenings then failed, untraced, so that was undone | `the_tick_beside_the_key_vetoes_a_reopening_from_restored_folders` is expected to fail |
| A sentry lost 6 of 7 actions that its witness had admitted just before a kill | [Orphans](N39-lost-behind-a-follower.md) were sent at once, to a source that was down | They wait in memory for a source that is up. The finder's script still fails, untraced | `what_the_only_source_has_lost_waits_until_that_is_up_again` |
| A waiting witness started on the bare mount point | It took the folder above a dead mount for its place | It does not wait then, and so exits. The finder's script still fails | `a_folder_that_fails_is_not_taken_for_the_one_above_it` |
| A [start afresh](exit-when-a-disk-failed-again.md) exits on an XFS that has shut down | The old process's places are not passed on, and the error is "File exists" | Not tried | None |
| The true disk counts as missing after `give-up-folders` on a bare mount point | The key's tag moves before anything is signed there | Not tried. A second give-up ends it | None |
| A sentry stays `no_quorum` if its witness stops right after `retire` | It asks every 2 s | Not tried | None |
| Twelve readers of a hung segment delayed another's by up to 29 s, in one run of two | By reading, they hold all turns of `serving_archived` | Not tried | None |

## Leads

- After a lazy unmount of its archive's disk, a running witness wrote history beneath the mount point, and the remount hid that. Nobody checked for a loss.
- Just after an approval, `status` briefly called the archive unread, and once advised a draft without all members.
- By arithmetic, the probes of 125 busy followers on one address use up its messages.
