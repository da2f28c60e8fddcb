# `reopen show` refused a true certificate from after a lost hand-over

**Fixed.** An independent test of the fixes for forks showed it on real processes.

**How it showed.** All witnesses were put back to before a hand-over. `reopen show` refused a player's later tick, since its epoch was unknown. The only step left was to approve an early base, and the world forked.

**Cause.** The command dropped the hand-overs that `verify --save` encloses, and the witness had no order that takes one.

**Fix.** The command verifies the enclosed chain, and gives the witness each hand-over before the certificate. The witness verifies them again.

**Cost.** The admin port has one more kind of signed order.

**Test.** `a_certificate_from_after_a_forgotten_hand_over_binds_once_that_is_shown_too` in `crates/witness/src/reopening/tests.rs`.
