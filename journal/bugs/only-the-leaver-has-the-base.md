# Stopped members did not ask the leaver, who alone had the base

**Fixed.** An independent test of the disks showed it on real processes.

**How it showed.** All lost their logs and states soon after a switch. The leaver's archive reached furthest, to its epoch's last tick. The members learned that certificate, and never fetched the ticks.

**Cause.** A stopped witness asked only the committee of the first uncertified tick, which lacks the leaver.

**Fix.** While it lacks the newest certified tick, it asks that tick's committee and the next in turn: for 4 s, then 8, 16 and so on.

**Cost.** In the old committee's turns it hears no newcomer's stop. A leaver that comes late waits for its turn, for up to as long again.

**Test.** `a_stopped_witness_that_lacks_the_base_asks_each_committee_in_ever_longer_turns` in `crates/witness/src/driver/signing.rs` pins only the turns. No test in the tree plays the whole case.
