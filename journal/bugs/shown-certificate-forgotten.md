# A restart forgets the certificate from `reopen show`

**Fixed.** The journal admitted it, and a review showed it on real processes at d66bea8a.

**How it showed.** A player's later certificate blocked the draft. All members restarted, the operators repeated the three steps, and the world forked.

**Cause.** The certificate was only in the ceremony's memory. Nor did it bind a vote, after `reopen cancel` or without a stop.

**Fix.** A witness writes a certificate that is beyond all that it has, whether its operator or a stopped peer showed it, to both its state folder and its log folder. `reopen show` returns only after that.
Until the witness has saved or computed that tick, or has rejoined, it obeys a stop of its own.

**What was rejected.** To call the log old, as for a later state, would uncount a sure witness that had merely missed the last ticks.

**Cost.** A new file in each of the two folders. A certificate whose tick nobody can supply now halts the world for good, where a restart used to allow the fork.

**Test.** `a_shown_certificate_binds_votes_and_statements_after_a_restart_and_the_loss_of_a_folder` in `crates/hollowmere/tests/disks/known.rs`.
