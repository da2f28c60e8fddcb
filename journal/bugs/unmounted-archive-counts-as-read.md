# An archive whose disk was not mounted counted as read

**Fixed.** An independent test of the fixes for forks showed it on real processes.

**How it showed.** All logs and states were put back, and only one archive had the newest ticks. Its witness started while that folder was an empty mount point.
It signed a reopening with the older base, with no veto and no waiver, and the world forked. The operators had approved an uncounted draft. A state folder had the same fault.

**Cause.** An empty folder is also what a new one looks like, and nothing elsewhere said that this witness had another.

**Fix.** A witness gives its archive, its state folder and its log folder one random tag, in that order. A folder that lacks the tag of a later one is not the one that was last used, and the true one is missing.
Then an uncounted witness signs no statement, and without its archive no vouch counts. That ends when the folder is back, the world moves on with the witness, or its operator runs `reopen give-up-folders`.
In the last two cases the folders get a new tag, so a mount point that was once used does not pass beside the true log.
An archive that is [swapped under a running witness](archive-away-for-a-moment.md) has a rule of its own.

A wiped log has no tag to ask for, and a witness that has lost its log and its state looks like a new machine. It cannot know, so it does not guess: no folder without a tag passes for the true one.
Such a folder holds up an uncounted witness's signature in the same way, and gets no tag until the world moves on or the operator has answered. The first fix tagged it at once, so a wiped witness still forked the world.
No vouch waits for an untagged folder, since founders and earlier releases have those too.

`reopen stop --waive` does not serve for this. It also gives up the witness's attestations, and after a power cut a lost archive would then force a reopening where a vouch will do.

**Cost.** A few listings at each start, and three a minute. In a halt, the operator of a witness that has really lost a folder may have one more command to run. `status` names it.
So has, in an uncounted reopening, one whose witness has not signed since a wipe of its state or since the upgrade.

**What no tag can show.** A backup of a folder bears its tag, and a backup of the key's folder names the folders of its time. That belongs to the [unseen restores](../unseen-restores.md#forks).

**A mount point that was once used.** A second independent test showed on real processes that this was not enough. A witness that has once rejoined on a bare mount point has tagged the folders there.
If its disk was late again, and its log was wiped or on that disk too, those folders agreed with each other and passed, and an uncounted reopening forked the world.
Folders cannot say which of them came last. Only the key is there at every start, so the tag now goes beside the key as the last step, and no folder is in place without that tag.

| Beside the key | Folders that agree with each other are |
| --- | --- |
| their tag | in place |
| another tag, or one that cannot be read | missing, so no vouch counts for the log beside them. They are untagged if the log has no tag. |
| no tag: after an upgrade, a move or `move-out`, for a rotated key, or in a read-only folder | untagged |

The file lies with the seal, so under the service unit it is in the writable state directory. Earlier releases ignore it, and so a run of theirs on other folders leaves no trace in it.
It costs one more `give-up-folders` in two cases: in an uncounted reopening if the key has no tag, and before a vouch if the true disk returns in the very halt in which its operator gave it up.
A witness whose key's folder is read-only tries again every 5 s, with three listings.

**Tests.** `an_archive_that_is_not_mounted_is_unknown` and the two after it in `crates/witness/src/driver/disks/tests/swapped.rs`,
`a_missing_folder_keeps_only_an_uncounted_member_from_signing_even_if_it_waives` in `crates/witness/src/reopening/tests.rs`,
and `a_word_counts_without_the_last_archive_only_once_that_is_given_up` in `crates/hollowmere/tests/disks/known.rs`.
For a wiped log: `a_witness_that_has_lost_its_log_takes_no_mount_point_for_its_folder` and the next in `swapped.rs`, `an_untagged_folder_keeps_an_uncounted_member_from_signing`, and `a_world_with_one_state_and_no_record_left_…` in `crates/hollowmere/tests/disks/reopening.rs`.
For a used mount point: the four tests in `crates/witness/src/driver/disks/tests/beneath.rs`, and on real processes `crates/hollowmere/tests/disks/beneath.rs`.
