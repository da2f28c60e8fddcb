# A test of reopening waited for ever, one time in twenty

**Fixed, in the test.** The world was not stuck: approving that draft resumes it.

**Who found it.** The whole suite: `a_wiped_leaver_retires_and_a_successor_that_is_wiped_in_a_halt_can_end_it` failed now and then, and was suspected to show a halt.

**Cause.** If the wipe falls between a cut's finality and its certificate, the other two members have attested that tick, and it becomes the base. The wiped member executes it from its peers' batches and can sign. But a stop names only the ticks that its sender owes, so `base_holders` omits it, and the test waited until that list had everybody.
We moved a wipe through one tick in the simulator, in six steps. One step gave such a draft, and the world resumed on it in time.

**Fix.** The test now also takes a draft without holes at which every member's own step is `approve`. That step means that the member has checked the base against its own state, which is more than its word in the list.

**What we did not do.** A member could name every tick that it has executed. The newest such tick would then become the base, though nobody owes it, and members that lack its batches could not sign.

**Cost.** None, since only the test changed.

**Test.** `a-wiped-member-signs-a-base-that-only-its-peers-attested` in `crates/lab/tests/regressions/`.
