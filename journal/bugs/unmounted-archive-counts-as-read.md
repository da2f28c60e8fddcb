# An archive whose disk was not mounted counted as read

**Fixed.** An independent test of the fixes for forks showed it on real processes.

**How it showed.** All logs and states were put back, and only one archive had the newest ticks. Its witness started while that folder was an empty mount point.
It signed a reopening with the older base, with no veto and no waiver, and the world forked. The operators had approved an uncounted draft. A state folder had the same fault.

**Cause.** An empty folder is also what a new one looks like, and nothing elsewhere said that this witness had another.

**Fix.** A witness gives its archive, its state folder and its log folder one random tag, in that order. A folder that lacks the tag of a later one is not the one that was last used, and the true one is missing.
Then an uncounted witness signs no statement, and without its archive no vouch counts. That ends when the folder is back, the world moves on with the witness, or its operator runs `reopen give-up-folders`.
In the last two cases the folders get a new tag, so a mount point that was once used does not pass later. Folders of earlier releases have no tags, and get one at their first start.
An archive that is [swapped under a running witness](archive-away-for-a-moment.md) has a rule of its own.

`reopen stop --waive` does not serve for this. It also gives up the witness's attestations, and after a power cut a lost archive would then force a reopening where a vouch will do.

**Cost.** A few listings at each start, and three a minute. In a halt, the operator of a witness that has really lost a folder may have one more command to run. `status` names it.

**What no tag can show.** A witness that has lost its log has no note of its state folder, and one that has lost both has none of its archive: it looks like a new machine.
A backup of a folder bears its tag. Both belong to the [uncounted reopenings and unseen restores](../unseen-restores.md#forks).

**Tests.** `an_archive_that_is_not_mounted_is_unknown` and the two after it in `crates/witness/src/driver/disks/tests/swapped.rs`,
`a_missing_folder_keeps_only_an_uncounted_member_from_signing_even_if_it_waives` in `crates/witness/src/reopening/tests.rs`,
and `a_word_counts_without_the_last_archive_only_once_that_is_given_up` in `crates/hollowmere/tests/disks/known.rs`.
`a_witness_that_has_lost_its_log_and_its_state_misses_its_archive` in `swapped.rs` is expected to fail.
