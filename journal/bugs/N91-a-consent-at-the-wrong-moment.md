# N91: a test gave a consent while its witness asked for none

**Fixed.** The test was wrong.

**How it showed.** `three_lost_disks_of_four_resume_by_consents_that_name_the_newest_tick` failed once: its second consent was refused with "this witness needs no consent; it is no_quorum".

**Cause.** The one witness that had kept running still held votes from before the others lost their disks. With those, the first consent was enough for a quorum in one view. By the logs and the code, a last cut then became final. A witness that sees a new cut takes the world to be moving, and asks for a consent again only 2.5 s later. The test did not wait for that.

**Fix.** A consent that follows another is given once its witness asks for it. It must still be taken, and any other refusal, or a witness that signs without it, fails the test.

**Cost.** None.

**Attack.** A second reader found, by reading, that the tests still need every consent to be taken and the world to go on. They no longer demand that a witness asks for it without a break, also before the first consent.

**Tests.** That one, `three_lost_disks_of_four_resume_by_plain_consents_…` and `operators_who_cannot_vouch_…`, in `crates/hollowmere/tests/operators/mishaps.rs`.
