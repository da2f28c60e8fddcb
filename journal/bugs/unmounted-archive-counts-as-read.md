# An archive whose disk was not mounted counted as read

**Fixed, but for one form.** An independent test of the fixes for forks showed it on real processes.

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

**What no tag can show.** A backup of a folder bears its tag. That belongs to the [unseen restores](../unseen-restores.md#forks).

**What remains.** A witness that has once rejoined on a bare mount point has tagged the folders there. If its disk is late again, and its log is wiped or on that disk too, those folders pass, and an uncounted reopening can fork the world.
A second independent test showed this on real processes. A fix would keep the newest tag beside the key too. There was no time to build it. `a_mount_point_that_was_once_used_does_not_pass_beside_a_wiped_log` is expected to fail.

**Tests.** `an_archive_that_is_not_mounted_is_unknown` and the two after it in `crates/witness/src/driver/disks/tests/swapped.rs`,
`a_missing_folder_keeps_only_an_uncounted_member_from_signing_even_if_it_waives` in `crates/witness/src/reopening/tests.rs`,
and `a_word_counts_without_the_last_archive_only_once_that_is_given_up` in `crates/hollowmere/tests/disks/known.rs`.
For a wiped log: `a_witness_that_has_lost_its_log_takes_no_mount_point_for_its_folder` and the next in `swapped.rs`, `an_untagged_folder_keeps_an_uncounted_member_from_signing`, and `a_world_with_one_state_and_no_record_left_…` in `crates/hollowmere/tests/disks/reopening.rs`.
