# A world that is founded under the service unit needs vouches

**Fixed** in the guide, whose order of steps was wrong. The program is unchanged.

**Who found it.** An independent test of the shipped files.

**Cause.** `found endorse` vouches for the first start by a mark in its user's folder. The service unit runs under another user, with another mark folder. The guide also moved the folder afterwards, which breaks the mark's seal if it crosses file systems.
So every witness started unsure, and the world waited for a quorum of vouches.

**Fix.** A founder now [hands the folder to the service first](../../docs/founding.md#under-the-service-unit), and endorses as its user, into its mark folder.

**Cost.** Five more commands. Whoever endorses under another user, or reboots before the first start, still needs a vouch.

**What we weighed.** A note on disk that the key has not voted yet would survive a restore, so restoring a quorum's disks to the founding would fork the world. The clock can say only that the first tick is not due yet, and a witness that starts later learns nothing from it.
A start before the first tick is due could count as vouched. That trusts the wall clock for safety, which nothing else does, so it was not built.

**Test.** `a_world_that_is_founded_under_the_service_unit_starts_without_a_vouch` in `crates/hollowmere/tests/deployments/service.rs` runs the guide's commands, and then the unit's, with its user, folder and variable. It needs root, and does not run systemd itself.
