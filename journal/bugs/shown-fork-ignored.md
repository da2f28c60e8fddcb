# A shown certificate of another branch was accepted in silence

**Fixed.** An independent test of the fixes for forks showed it on real processes.

**How it showed.** After a reopening with nobody counted, a player's certificate of the lost branch turned up. Every witness took it from `reopen show`, reported no fork, and signed on.

**Cause.** A shown certificate was only a lower bound for the base. So the ceremony kept the highest one, and the driver dropped any that was not beyond its disks.

**Fix.** Every certificate from the operator joins [the known ones](../known-certificates.md), which are compared with history within 5 s. A contradiction stops the witness and is written to `fork-TICK.json`.

**Cost.** One look at history for each certificate that is shown.

**Test.** `a_shown_certificate_of_another_branch_is_reported_as_a_fork` in `crates/hollowmere/tests/disks/known.rs`.
