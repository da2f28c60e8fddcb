# A world that is founded under the service unit needs vouches

**Open.** The world starts once a quorum of operators has run `hollowmere vouch`, as `status` advises.

**Who found it.** An independent test of the shipped files.

**Cause.** `found endorse` vouches for the first start by a mark in its user's folder. The service unit runs under another user, with another mark folder.

**What we weighed.** A note on disk that the key has not voted yet would survive a restore, so restoring a quorum's disks to the founding would fork the world. The clock can say only that the first tick is not due yet, and a witness that starts later learns nothing from it.
A start before the first tick is due could count as vouched. That trusts the wall clock for safety, which nothing else does, so it was not built.

**Test.** `a_new_world_starts_although_its_witnesses_have_other_mark_folders_than_their_endorsements` in `crates/hollowmere/tests/deployments/process.rs` is expected to fail.
