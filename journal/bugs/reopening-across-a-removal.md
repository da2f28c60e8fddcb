# A reopening across a removal takes renumbered witnesses for forgers

**Fixed.** [A second reader of the seats](second-reading-of-seats.md) found it by reading.

**How it showed.** Only in a unit test. The members attested a tick from before a removal, and each attestation was checked against another member's key, so the tick got no certificate.

**Cause.** Notices and forgers were kept by seat number, which means something only with its epoch.

**Fix.** Both are kept by key, and each committee gives a key its own seat.

**Cost.** None. Only a quorum of a tick's own committee can certify it again, so after a large removal those who stay may still be too few.

**Test.** `a_tick_from_before_a_removal_is_certified_again_by_the_seats_that_its_signers_had_then` in `crates/witness/src/reopening/tests.rs`.
